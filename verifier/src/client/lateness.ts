import type { Certificate } from './documents.js';
import { TimeoutError } from './errors.js';
import type { NodePool } from './node-pool.js';
import { Deadline, NodeSession, type RemoteNode, sleepFor } from './node.js';

/** Returns the wait for one certificate that adds no lateness: a quarter of a period, and at least 125 ms. */
export function computeToleratedDelay(pool: NodePool): number {
  return pool.computeStallTimeout() / 16;
}

/** Sums how long a watch has waited for certificates that the client knew to exist. That detects a stream with a constant delay. */
export class LatenessMeter {
  latenessMillis = 0;
  #start: { readonly at: number; readonly seenBatch: number } | undefined;

  constructor(private readonly pool: NodePool) {}

  startWait(): void {
    this.#start = { at: performance.now(), seenBatch: this.pool.seen.batch };
  }

  /** It precedes the verification of the certificate of batch. */
  endWait(batch: number): void {
    if (!this.#start) return;
    const [{ seen }, now] = [this.pool, performance.now()];
    const knownAt = this.#start.seenBatch >= batch ? this.#start.at : seen.batch >= batch ? seen.at : now;
    this.latenessMillis = Math.max(0, this.latenessMillis + now - knownAt - computeToleratedDelay(this.pool));
  }
}

/** Records the latest batch of one node other than the first and streamNode after each interval, until signal is aborted. */
export async function pollOtherNodes(pool: NodePool, streamNode: RemoteNode, computeIntervalMillis: () => number, signal: AbortSignal): Promise<void> {
  const otherNodes = pool.nodes.slice(1).filter((other) => other !== streamNode);
  while (otherNodes.length > 0 && !signal.aborted) {
    for (const node of otherNodes) {
      await sleepFor(computeIntervalMillis(), signal)
        .then(() => pool.fetchLatestBatch(new NodeSession(node, signal)))
        .catch(() => undefined);
    }
  }
}

/**
 * Throws if another node shows that first, from streamNode, was older than the default stall timeout.
 * The local clock can be wrong, so it only spares the requests for a recent certificate.
 */
export async function checkFirstCertificate(pool: NodePool, streamNode: RemoteNode, first: Certificate, signal: AbortSignal): Promise<void> {
  const [receivedAt, maxAgeMillis] = [performance.now(), pool.computeStallTimeout()];
  if (Date.now() - first.time_unix_ms <= maxAgeMillis) return;
  const requests = new Deadline(signal);
  try {
    await Promise.all(pool.nodes.filter((node) => node !== streamNode).map(async (node) => {
      const latest = await pool.fetchLatestBatch(new NodeSession(node, requests.signal), '?allow_stale=true').catch(() => undefined);
      if (latest && latest.time_unix_ms - first.time_unix_ms > maxAgeMillis + performance.now() - receivedAt) {
        throw new TimeoutError(`the stream starts at batch=${first.batch}, and another node has batch ${latest.batch}`);
      }
    }));
    signal.throwIfAborted();
  } finally {
    requests.releaseResources();
  }
}
