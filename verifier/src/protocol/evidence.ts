import { equalBytes } from '@noble/curves/utils.js';
import { requireCondition, runInContext } from '../refusal.js';
import type { VerifiedMember } from './member.js';
import { computeQuorum } from './member-set.js';
import { decodeExactly } from './reader.js';
import { readSignedStatement, type SignedStatement, verifyStatement } from './statement.js';
import { getTrustedSet, type TrustedSet, type TrustStore } from './trust-store.js';

export interface VerifiedEvidence {
  readonly first: SignedStatement;
  readonly second: SignedStatement;
  readonly set: TrustedSet;
  /** In ascending order of id. */
  readonly accused: readonly VerifiedMember[];
}

function areDifferent(first: Uint8Array | null, second: Uint8Array | null): boolean {
  return first !== null && second !== null && !equalBytes(first, second);
}

/** verifyStatement checks that signers.size is the member count. */
function isCertificate({ type, signers }: SignedStatement): boolean {
  return signers.indexes.length >= computeQuorum(signers.size) + (type === 'abstain' ? 1 : 0);
}

function areConflicting(first: SignedStatement, second: SignedStatement): boolean {
  if (!equalBytes(first.memberSetHash, second.memberSetHash) || first.position !== second.position) return false;
  switch ([first.type, second.type].sort().join(' ')) {
    case 'prepare prepare':
    case 'commit prepare':
    case 'commit commit':
    case 'proposal proposal':
      return areDifferent(first.headerHash, second.headerHash);
    case 'commit skip':
      return true;
    case 'abstain commit':
      return isCertificate(first) && isCertificate(second);
    case 'seal seal':
      return areDifferent(first.digest, second.digest);
    default:
      return false;
  }
}

export function decodeEvidence(encoded: Uint8Array): Pick<VerifiedEvidence, 'first' | 'second'> {
  return decodeExactly(encoded, (reader) => {
    reader.readPrefix('evidence');
    return { first: readSignedStatement(reader), second: readSignedStatement(reader) };
  });
}

export function verifyEvidence(store: TrustStore, encoded: Uint8Array): VerifiedEvidence {
  const { first, second } = decodeEvidence(encoded);
  requireCondition(areConflicting(first, second), `the ${first.type} and ${second.type} statements do not conflict`);
  const firstSigners = new Set(runInContext('first', () => verifyStatement(store, first)));
  const accused = runInContext('second', () => verifyStatement(store, second)).filter((member) => firstSigners.has(member));
  requireCondition(accused.length > 0, 'no member signed both statements');
  return { first, second, set: getTrustedSet(store, first.memberSetHash), accused };
}
