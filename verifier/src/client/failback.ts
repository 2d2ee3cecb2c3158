import type { NodePool } from './node-pool.js';
import { type Deadline, NodeSession, sleepFor } from './node.js';

/** Ends the stream of a node other than the first, which could delay just the certificates that the caller's member leads. */
export class FailbackError extends Error {}

/** The interval between failbacks doubles between these limits, because a node that answers lookups may still have a faulty stream. */
const [MIN_INTERVAL_MILLIS, MAX_INTERVAL_MILLIS] = [8000, 60_000];

/** Returns one watch to the first node. */
export class Failback {
  #intervalMillis = 0;
  #allowedAt = -Infinity;

  constructor(private readonly pool: NodePool) {}

  /** Requests the first node's latest batch after each interval, and aborts deadline once that is at least the highest batch seen before the request and probeStream succeeds. */
  async pollFirstNode(computeIntervalMillis: () => number, deadline: Deadline, probeStream: (nextBatch: number) => Promise<boolean>): Promise<void> {
    const [{ pool }, { signal }] = [this, deadline];
    while (!signal.aborted) {
      await sleepFor(computeIntervalMillis(), signal).then(async () => {
        const seenBatch = pool.seen.batch;
        const { document } = await pool.fetchDocument(new NodeSession(pool.nodes[0], signal), 'certificate', '/v1/batches/latest');
        pool.recordSeenBatch(document.batch);
        if (document.batch >= seenBatch && performance.now() >= this.#allowedAt && await probeStream(document.batch + 1)) deadline.abortWithReason(new FailbackError('returning to the first node, which is current again'));
      }).catch(() => undefined);
    }
  }

  recordFailback(): void {
    if (performance.now() - this.#allowedAt > MAX_INTERVAL_MILLIS) this.#intervalMillis = 0;
    this.#intervalMillis = Math.min(Math.max(2 * this.#intervalMillis, MIN_INTERVAL_MILLIS), MAX_INTERVAL_MILLIS);
    this.#allowedAt = performance.now() + this.#intervalMillis;
    this.pool.preferFirstNode();
  }
}
