import { describeMember } from '../document/conclusion.js';
import { formatTime } from '../document/time.js';
import { checkHeader } from '../protocol/certificate.js';
import type { Header } from '../protocol/header.js';
import { computeEarliestChildTime, computeSlotStart } from '../protocol/history.js';
import { getTrustedSet, type TrustStore } from '../protocol/trust-store.js';
import { requireCondition } from '../refusal.js';

/** Requires latest to be the last header with a time of at most instant, and describes that slot. next is the bundle's second header. */
export function verifyInstant(store: TrustStore, instant: bigint, latest: Header, next: Header | undefined): string {
  const time = formatTime(instant);
  const refusal = `batch ${latest.batch} was not the latest batch at ${time}`;
  const answer = `Batch ${latest.batch}, led by ${describeMember(checkHeader(store, latest).leader)}, was the latest at ${time}`;
  requireCondition(latest.time <= instant, refusal);
  if (instant < computeEarliestChildTime(store, latest)) return `${answer}.`;
  requireCondition(next?.batch === latest.batch + 1n, `batch ${latest.batch + 1n} is missing, so it could be the latest batch at ${time}`);
  requireCondition(instant < next.time, refusal);
  const rounds = next.round > next.parentRound + 1n ? ` Rounds ${next.parentRound + 1n} to ${next.round - 1n} are leaderless.` : '';
  if (computeSlotStart(store, getTrustedSet(store, next.memberSetHash), next.time) <= instant) {
    return `${answer}, but that slot belongs to batch ${next.batch}, which followed at ${formatTime(next.time)}.${rounds}`;
  }
  return `The slot of ${time} had no batch and no leader: it lies between batch ${latest.batch} at ${formatTime(latest.time)} and batch ${next.batch} at ${formatTime(next.time)}.${rounds}`;
}
