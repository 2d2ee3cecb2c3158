import type { Receipt } from './documents.js';

/** The local clock and the members' may differ in rate by this fraction. */
const MAX_DRIFT = 0.001;

/** It contains the honest members' median clock. */
export interface Interval {
  readonly earliestUnixMillis: number;
  readonly latestUnixMillis: number;
}

/** Starts a stopwatch for an upper bound. It also consults the wall clock, because the monotonic one may stop during a suspend. */
export function startStopwatch(): () => number {
  const [monotonicStart, wallStart] = [performance.now(), Date.now()];
  return () => Math.max(performance.now() - monotonicStart, Date.now() - wallStart);
}

/** Extrapolates the latest receipt of a nonce. */
export class LocalClock {
  latest: { readonly receipt: Receipt; readonly receivedAt: number; readonly getMaxAge: () => number } | undefined;
  #earliestUnixMillis = -Infinity;

  /** getMaxAge is a stopwatch that was started before the nonce of receipt was chosen. */
  recordReceipt(receipt: Receipt, getMaxAge: () => number): void {
    if (receipt.batch > (this.latest?.receipt.batch ?? 0)) this.latest = { receipt, receivedAt: performance.now(), getMaxAge };
  }

  computeInterval(ageLimitMillis: number): Interval | undefined {
    if (!this.latest || this.latest.getMaxAge() > ageLimitMillis) return undefined;
    const { receipt: { time_unix_ms: time, max_time_error_ms: maxError }, receivedAt, getMaxAge } = this.latest;
    const earliestUnixMillis = Math.max(this.#earliestUnixMillis, Math.floor(time - maxError + (performance.now() - receivedAt) * (1 - MAX_DRIFT)));
    this.#earliestUnixMillis = earliestUnixMillis;
    // Members round their clocks down to a millisecond.
    return { earliestUnixMillis, latestUnixMillis: Math.max(earliestUnixMillis, Math.ceil(time + maxError + 1 + getMaxAge() * (1 + MAX_DRIFT))) };
  }
}
