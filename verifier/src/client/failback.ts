import { computeToleratedDelay } from './lateness.js';
import type { NodePool } from './node-pool.js';

/** Ends the stream of a node other than the first, which the watch no longer needs. */
export class FailbackError extends Error {}

/** A failback needs MIN_TIMELY_COUNT timely deliveries in succession. Each failback doubles that number, because a stream may fail again and a late failback delays no certificate. */
const [MIN_TIMELY_COUNT, MAX_DOUBLING_COUNT] = [4, 5];

/** Decides when the first node's stream suffices again. */
export class FailbackCounter {
  timelyCount = 0;
  #failbackCount = 0;

  /** Notes that the first node's stream reached batch at receivedAt, and reports whether the watch fails back. */
  recordDelivery(pool: NodePool, batch: number, receivedAt: number): boolean {
    this.timelyCount = batch < pool.seen.batch || receivedAt - pool.seen.at > computeToleratedDelay(pool) ? 0 : this.timelyCount + 1;
    if (this.timelyCount < MIN_TIMELY_COUNT << Math.min(this.#failbackCount, MAX_DOUBLING_COUNT)) return false;
    this.#failbackCount++;
    return true;
  }
}
