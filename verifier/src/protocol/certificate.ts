import { equalBytes } from '@noble/curves/utils.js';
import { verifyTicketProof } from '../crypto/vrf.js';
import { requireCondition, requireEqual, requireRange } from '../refusal.js';
import { buildMessage, encodeInteger64 } from './encoding.js';
import { type Header, MAX_TIME, MIN_TIME, readHeader } from './header.js';
import { computeQuorum } from './member-set.js';
import type { VerifiedMember } from './member.js';
import { countEarlySeals } from './parameters.js';
import { type Bitmap, decodeExactly, type Reader } from './reader.js';
import { verifyStatement } from './statement.js';
import { getTrustedSet, type TrustedSet, type TrustStore } from './trust-store.js';

export interface Certificate {
  readonly header: Header;
  readonly voteRound: bigint;
  readonly signers: Bitmap;
  readonly signature: Uint8Array;
}

export interface VerifiedCertificate {
  readonly header: Header;
  readonly set: TrustedSet;
  readonly leader: VerifiedMember;
  readonly signerCount: number;
}

export function readCertificate(reader: Reader): Certificate {
  reader.readPrefix('certificate');
  return { header: readHeader(reader), voteRound: reader.readU64(), signers: reader.readBitmap(), signature: reader.readBytes(48) };
}

export function decodeCertificate(encoded: Uint8Array): Certificate {
  return decodeExactly(encoded, readCertificate);
}

function isBefore(earlier: Header, later: Header): boolean {
  return earlier.batch < later.batch && earlier.round < later.round && earlier.time < later.time;
}

export function requireTerm(header: Header, { number, namedBy, retiredBy }: Pick<TrustedSet, 'number' | 'namedBy' | 'retiredBy'>): void {
  requireCondition(header.batch >= 1n, 'batch=0, expected at least 1');
  const reason = `the header of batch=${header.batch} is outside the term of member set ${number}`;
  requireCondition(!namedBy || isBefore(namedBy, header), `${reason}, which starts after batch ${namedBy?.batch}`);
  requireCondition(!retiredBy || isBefore(header, retiredBy) || equalBytes(header.hash, retiredBy.hash), `${reason}, which ends with batch ${retiredBy?.batch}`);
}

/** Checks the rules about header that need no curve arithmetic, and returns its set and leader. */
export function checkHeader(store: TrustStore, header: Header): { set: TrustedSet; leader: VerifiedMember } {
  const set = getTrustedSet(store, header.memberSetHash);
  requireEqual('header version', header.version, set.parameters.version);
  if (header.version >= 3) requireEqual('header seal_lag', header.sealLag, set.parameters.sealLag);
  for (const [index, digest] of header.earlySeals.entries()) {
    requireCondition(
      !digest || (header.batch > index + 1 && index < countEarlySeals(set.parameters)),
      `early seal at distance=${index + 1} with batch=${header.batch} seal_lag=${set.parameters.sealLag}, expected none`,
    );
  }
  requireEqual('size of convicted', header.convicted.size, set.members.length);
  requireEqual('size of excluded', header.excluded.size, set.members.length);
  requireRange('time', header.time, MIN_TIME, MAX_TIME);
  requireTerm(header, set);
  const leader = set.members.find(({ id }) => id === header.leader);
  requireCondition(leader, `leader=${header.leader} is not in member set ${set.number}`);
  return { set, leader };
}

export function verifyCertificate(store: TrustStore, { header, voteRound, signers, signature }: Certificate): VerifiedCertificate {
  const { set, leader } = checkHeader(store, header);
  const signerCount = signers.indexes.length;
  const quorum = computeQuorum(set.members.length);
  requireCondition(signerCount >= quorum, `signer_count=${signerCount}, expected at least ${quorum}`);

  const ticketInput = buildMessage('round-seed', store.networkId, header.seed, encodeInteger64(header.batch));
  requireCondition(verifyTicketProof(leader.ticketKey, ticketInput, header.ticketProof), `the ticket_proof of leader=${leader.id} does not verify`);

  verifyStatement(store, { type: 'commit', memberSetHash: set.hash, position: voteRound, headerHash: header.hash, digest: null, signers, signature });
  return { header, set, leader, signerCount };
}
