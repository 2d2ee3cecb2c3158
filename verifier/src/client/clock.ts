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

interface TimeAnswer {
  readonly receipt: Receipt;
  readonly receivedAt: number;
  /** It is a stopwatch that was started before the nonce of receipt was chosen. */
  readonly getMaxAge: () => number;
  /** The latency beyond that of a request which no failed round and no node delays. */
  readonly excessLatencyMillis: number;
}

function computeEarliest({ receipt, receivedAt }: TimeAnswer): number {
  return Math.floor(receipt.time_unix_ms - receipt.max_time_error_ms + (performance.now() - receivedAt) * (1 - MAX_DRIFT));
}

/** Extrapolates the latest receipt of a nonce. */
export class LocalClock {
  latest: TimeAnswer | undefined;
  /** The latest answer without excess latency. */
  #timely: TimeAnswer | undefined;
  #earliestUnixMillis = -Infinity;

  recordAnswer(answer: TimeAnswer): void {
    if (answer.receipt.batch <= (this.latest?.receipt.batch ?? 0)) return;
    this.latest = answer;
    if (answer.excessLatencyMillis === 0) this.#timely = answer;
  }

  /** Returns false if deadlineUnixMillis has certainly passed, and undefined if only expired or delayed answers suggest that it has not. */
  isBefore(deadlineUnixMillis: number, ageLimitMillis: number): boolean | undefined {
    const interval = this.computeInterval(ageLimitMillis);
    const answer = this.#timely && this.#timely.getMaxAge() <= ageLimitMillis ? this.#timely : this.latest;
    if (!interval || !answer) return undefined;
    if (interval.earliestUnixMillis >= deadlineUnixMillis) return false;
    // A node that holds an answer back lowers its earliest time by that delay.
    const isBefore = computeEarliest(answer) + answer.excessLatencyMillis < deadlineUnixMillis;
    return isBefore || answer.excessLatencyMillis === 0 ? isBefore : undefined;
  }

  computeInterval(ageLimitMillis: number): Interval | undefined {
    if (!this.latest || this.latest.getMaxAge() > ageLimitMillis) return undefined;
    const { receipt: { time_unix_ms: time, max_time_error_ms: maxError }, getMaxAge } = this.latest;
    const earliestUnixMillis = Math.max(this.#earliestUnixMillis, computeEarliest(this.latest));
    this.#earliestUnixMillis = earliestUnixMillis;
    // Members round their clocks down to a millisecond.
    return { earliestUnixMillis, latestUnixMillis: Math.max(earliestUnixMillis, Math.ceil(time + maxError + 1 + getMaxAge() * (1 + MAX_DRIFT))) };
  }
}

/** The number of intervals of which a pace is the shortest, so that outages do not lower it. */
const PACE_INTERVAL_COUNT = 3;

/** Measures the certified time between the last consecutive batches of a watch. */
export class PaceMeter {
  #batch = 0;
  #timesUnixMillis: number[] = [];

  recordCertificate(batch: number, timeUnixMillis: number): void {
    this.#timesUnixMillis = [...(batch === this.#batch + 1 ? this.#timesUnixMillis.slice(-PACE_INTERVAL_COUNT) : []), timeUnixMillis];
    this.#batch = batch;
  }

  /** Returns 0 for a batch that no watch has reached. An interval that is not yet known counts as 0. */
  computeInterval(batch: number): number {
    const intervals = this.#timesUnixMillis.slice(1).map((time, index) => time - (this.#timesUnixMillis[index] ?? time));
    return batch <= this.#batch && intervals.length === PACE_INTERVAL_COUNT ? Math.min(...intervals) : 0;
  }
}
