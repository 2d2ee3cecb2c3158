import { equalBytes } from '@noble/curves/utils.js';
import type { Header } from './header.js';
import { findTrustedSet, getTrustedSet, type TrustedSet, type TrustStore } from './trust-store.js';

/** Returns false if first and second, in either order, cannot be in one history. */
export function areConsistent(first: Header, second: Header): boolean {
  if (first.batch > second.batch) return areConsistent(second, first);
  if (first.batch === second.batch) return equalBytes(first.hash, second.hash);
  return first.round <= second.parentRound && first.time < second.time && (second.batch > first.batch + 1n || equalBytes(first.hash, second.parentHash));
}

export function computeSlotStart(store: TrustStore, set: TrustedSet, time: bigint): bigint {
  const period = BigInt(set.parameters.periodMillis);
  return time - ((((time - store.startTime) % period) + period) % period);
}

/** Returns whether header, which belongs to set, is that set's last. */
export function isHandover(header: Header, set: TrustedSet): boolean {
  return header.batch + 1n === header.epochStart + BigInt(set.parameters.epochLength) && !equalBytes(header.nextMemberSetHash, header.memberSetHash);
}

/** Returns the earliest time that the child of header can have, which depends on the child's member set. */
export function computeEarliestChildTime(store: TrustStore, header: Header): bigint {
  const set = getTrustedSet(store, header.memberSetHash);
  const childSet = isHandover(header, set) ? findTrustedSet(store, set.number + 1) : set;
  return childSet ? computeSlotStart(store, childSet, header.time) + BigInt(childSet.parameters.periodMillis) : header.time + 1n;
}

/** Returns the number of the first set after setNumber that reinstates the member, if there is one. */
export function findReinstatement(store: TrustStore, memberId: number, setNumber: number): number | undefined {
  return store.sets.find(({ number, reinstated }) => number > setNumber && reinstated.includes(memberId))?.number;
}
