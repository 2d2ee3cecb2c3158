import { concatBytes } from '@noble/hashes/utils.js';
import { decodeBlsSignature, verifyBlsAggregate, VOTE_TAG } from '../crypto/bls.js';
import { verifyEd25519 } from '../crypto/edwards.js';
import { requireCondition, requireEqual } from '../refusal.js';
import { buildMessage, encodeInteger64 } from './encoding.js';
import type { VerifiedMember } from './member.js';
import type { Bitmap, Reader } from './reader.js';
import { getTrustedSet, type TrustStore } from './trust-store.js';

/** In the order of their codes, from 1. */
const STATEMENT_TYPES = ['prepare', 'commit', 'skip', 'proposal', 'seal', 'abstain'] as const;

export interface Statement {
  readonly type: (typeof STATEMENT_TYPES)[number];
  readonly memberSetHash: Uint8Array;
  /** The batch of a seal statement, and the round of any other. */
  readonly position: bigint;
  /** null in a skip or abstain statement. */
  readonly headerHash: Uint8Array | null;
  /** null except in a seal statement. */
  readonly digest: Uint8Array | null;
}

export interface SignedStatement extends Statement {
  readonly signers: Bitmap;
  readonly signature: Uint8Array;
}

function isVote(type: Statement['type']): boolean {
  return type !== 'proposal' && type !== 'seal';
}

export function readSignedStatement(reader: Reader): SignedStatement {
  const code = reader.readU8();
  const type = STATEMENT_TYPES[code - 1];
  requireCondition(type, `statement type=${code}, expected 1 to ${STATEMENT_TYPES.length}`);
  return {
    type,
    memberSetHash: reader.readHash(),
    position: reader.readU64(),
    headerHash: type === 'skip' || type === 'abstain' ? null : reader.readHash(),
    digest: type === 'seal' ? reader.readHash() : null,
    signers: reader.readBitmap(),
    signature: reader.readBytes(isVote(type) ? 48 : 64),
  };
}

export function buildStatementMessage(networkId: Uint8Array, { type, memberSetHash, position, headerHash, digest }: Statement): Uint8Array {
  const fields = [memberSetHash, encodeInteger64(position), headerHash, digest].filter((field) => field !== null);
  return buildMessage('statement', networkId, concatBytes(Uint8Array.of(STATEMENT_TYPES.indexOf(type) + 1), ...fields));
}

/** Verifies statement and returns its signers, in ascending order of id. */
export function verifyStatement(store: TrustStore, statement: SignedStatement): VerifiedMember[] {
  const { members } = getTrustedSet(store, statement.memberSetHash);
  requireEqual('size of signers', statement.signers.size, members.length);
  const signers = statement.signers.indexes.flatMap((index) => members[index] ?? []);
  const message = buildStatementMessage(store.networkId, statement);
  let isAuthentic: boolean;
  if (isVote(statement.type)) {
    const signature = decodeBlsSignature(statement.signature);
    isAuthentic = signature !== undefined && verifyBlsAggregate(signers.map(({ votePoint }) => votePoint), message, signature, VOTE_TAG);
  } else {
    requireEqual(`${statement.type} signer count`, signers.length, 1);
    isAuthentic = signers.every(({ identityKey }) => verifyEd25519(identityKey, message, statement.signature));
  }
  requireCondition(isAuthentic, `the signature of the ${statement.type} statement does not verify`);
  return signers;
}
