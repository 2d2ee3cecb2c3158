// An outage of a watch begins when the selected stream reports that its node is stale. The stream then stays open beyond the
// stall timeout, and the nodes are polled. The report is unsigned, so it never reduces the lag:
// only certificates that bring the lag below the stall timeout end the outage.

import { InvalidAnswerError, ProblemError, TimeoutError } from './errors.js';
import type { NodePool } from './node-pool.js';
import { Deadline, NodeSession, parseUnverified, type RemoteNode, sleepFor } from './node.js';

/** A node's unsigned report of whether its stream is current, with its latest batch. */
export interface StreamStatus {
  readonly current: boolean;
  readonly batch: number;
}

/** A node's unsigned report that a round has no quorum so far. The round can still be certified. */
export interface LeaderlessClaim {
  readonly round: number;
  readonly reason: string;
}

/** The longest interval between the status events of a stale node. */
export const STATUS_INTERVAL_MILLIS = 5000;
/** The number of requests that another node gets in each stall timeout of an outage. */
const POLL_COUNT = 4;

/** Ends a stale stream in favor of node, which has presented a later certificate. */
export class LaterBatchError extends TimeoutError {
  constructor(readonly node: RemoteNode, batch: number) {
    super(`no timely certificate: the node is stale, and another has batch ${batch}`);
  }
}

export function parseStreamStatus(content: Uint8Array): StreamStatus {
  const { current, batch } = parseUnverified(content);
  if (typeof current !== 'boolean' || typeof batch !== 'number') throw new InvalidAnswerError('status event: expected the boolean current and the number batch');
  return { current, batch };
}

/** Returns undefined for a final round, which the next certificate proves. */
export function parseLeaderlessClaim(content: Uint8Array): LeaderlessClaim | undefined {
  const { final, round, reason } = parseUnverified(content);
  if (final !== false) return undefined;
  if (typeof round !== 'number' || typeof reason !== 'string' || !/^\w{1,64}$/.test(reason)) throw new InvalidAnswerError('leaderless event: expected the number round and a reason code');
  return { round, reason };
}

/** Polls every node until the result is released, and aborts attempt once one has the batch that getNextBatch returns, or a later one. */
export function startOutagePolls(pool: NodePool, staleNode: RemoteNode, stallTimeoutMillis: number, getNextBatch: () => number | undefined, attempt: Deadline): Deadline {
  const polls = new Deadline(attempt.signal);
  const pollNode = async (node: RemoteNode) => {
    while (!polls.signal.aborted) {
      // Another node may be stale too, and still have later batches. For staleNode, a load balancer may route
      // a new connection to another node. If it is the same one, its stream is about to deliver the latest batch.
      const [session, isSelected] = [new NodeSession(node, polls.signal), node === staleNode];
      const batch = await pool.fetchLatestBatch(session, isSelected ? '' : '?allow_stale=true', { closesConnection: isSelected })
        .then((latest) => latest.batch - Number(isSelected), async (error) => {
          // A node that has restarted in the outage names no latest batch, but serves those that it holds.
          if (isSelected || !(error instanceof ProblemError) || getNextBatch() === undefined) return undefined;
          return (await pool.fetchDocument(session, 'certificate', `/v1/batches/${getNextBatch()}`)).document.batch;
        }).catch(() => undefined);
      if (batch !== undefined && !polls.signal.aborted && batch >= (getNextBatch() ?? 0)) attempt.abortWithReason(new LaterBatchError(node, batch));
      await sleepFor(stallTimeoutMillis / POLL_COUNT, polls.signal).catch(() => undefined);
    }
  };
  for (const node of pool.nodes) void pollNode(node);
  return polls;
}
