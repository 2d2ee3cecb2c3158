import { bytesToHex, utf8ToBytes } from '@noble/hashes/utils.js';
import { createParser } from 'eventsource-parser';
import type { Header } from '../protocol/header.js';
import { areConsistent } from '../protocol/history.js';
import { getTrustedSet, type TrustStore } from '../protocol/trust-store.js';
import type { Certificate, Seal } from './documents.js';
import { InconsistentHistoryError, InvalidAnswerError, isPermanent, NodesError, TimeoutError } from './errors.js';
import { Failback, FailbackError } from './failback.js';
import { LatenessMeter, pollOtherNodes } from './lateness.js';
import { type NodePool, requireAnswer, type Verified } from './node-pool.js';
import { Deadline, MAX_RESPONSE_SIZE, NodeSession, readChunks, type RemoteNode, sleepFor } from './node.js';

export interface WatchOptions {
  /** The first batch. Without it, the first node that delivers a certificate chooses it. */
  readonly fromBatch?: number | undefined;
  /** How far a stream may fall behind the rate of certified time, and its total delay of batches that are known to exist. The default is four periods, and at least 2 s. */
  readonly stallTimeoutMillis?: number | undefined;
  /** Receives the cause of each reconnection. */
  readonly onRetry?: ((error: NodesError) => void) | undefined;
}

export interface BatchEvent {
  /** It extends the previous one. */
  readonly certificate: Certificate;
  /** The final seal of the earlier batch that certificate records. It comes from that header, so a node cannot omit it. */
  readonly seal: Seal | undefined;
  /** The number of leaderless rounds directly before the certificate's. */
  readonly leaderlessRoundCount: number;
}

export const MIN_RETRY_DELAY_MILLIS = 50;
const MAX_RETRY_DELAY_MILLIS = 1000;
/** It admits an evidence event that names thousands of members. */
const MAX_EVENT_SIZE = 64 * MAX_RESPONSE_SIZE;
/** The document kind, the version and is_final, which the certificate follows. */
const FINAL_SEAL_PREFIX = '040101';

function deriveSeal(store: TrustStore, { header, document }: Verified<'certificate'>): Seal | undefined {
  const batch = document.batch - getTrustedSet(store, header.memberSetHash).parameters.sealLag;
  const outcome = header.hasSeal ? { status: 'sealed' as const, digest: bytesToHex(header.sealDigest) } : { status: 'void' as const, digest: null };
  return batch < 1 ? undefined : { type: 'seal', batch, ...outcome, final: true, certificate_batch: document.batch, encoded: FINAL_SEAL_PREFIX + document.encoded };
}

async function* readCertificateEvents(response: Response, signal: AbortSignal): AsyncGenerator<Uint8Array> {
  const events: Uint8Array[] = [];
  const decoder = new TextDecoder();
  const parser = createParser({
    maxBufferSize: MAX_EVENT_SIZE,
    onEvent: ({ event, data }) => event === 'certificate' && events.push(utf8ToBytes(data)),
    onError: ({ type }) => {
      if (type === 'max-buffer-size-exceeded') throw new InvalidAnswerError(`an event exceeds the limit of ${MAX_EVENT_SIZE} characters`);
    },
  });
  for await (const chunk of readChunks(response, signal)) {
    parser.feed(decoder.decode(chunk, { stream: true }));
    yield* events.splice(0);
  }
}

/** Reports whether the first node's stream from nextBatch delivers a certificate at most half a period after any other answer. */
async function probeFirstStream(pool: NodePool, nextBatch: number, timeoutMillis: number, signal: AbortSignal): Promise<boolean> {
  const [[node], deadline, startedAt] = [pool.nodes, new Deadline(signal), performance.now()];
  try {
    deadline.startTimer(timeoutMillis, `no timely certificate: stallTimeoutMillis=${timeoutMillis}`);
    for await (const content of readCertificateEvents(await node.sendRequest(`/v1/events?from_batch=${nextBatch}`, {}, deadline.signal), deadline.signal)) {
      const { seen } = pool;
      const isLate = performance.now() - Math.max(seen.at, startedAt) > pool.getParameters().periodMillis / 2;
      const { batch } = (await pool.verifyAnswer('certificate', content, new NodeSession(node, deadline.signal))).document;
      return batch > seen.batch || (batch === seen.batch && !isLate);
    }
    return false;
  } finally {
    deadline.releaseResources();
  }
}

/** The part of a watch that outlives a connection. */
interface Position {
  nextBatch: number | undefined;
  parent?: Header;
  readonly failback: Failback;
}

/** Yields the batches of one node's stream, and throws when it ends. */
async function* readStream(pool: NodePool, node: RemoteNode, position: Position, options: WatchOptions): AsyncGenerator<BatchEvent> {
  const deadline = new Deadline(pool.options.signal);
  let lagMillis = 0;
  const computeTimeout = () => options.stallTimeoutMillis ?? pool.computeStallTimeout();
  const meter = new LatenessMeter(pool);
  const resumeTimer = () => {
    const timeoutMillis = computeTimeout();
    deadline.startTimer(Math.max(0, timeoutMillis - lagMillis), `no timely certificate: stallTimeoutMillis=${timeoutMillis}`);
    return performance.now();
  };
  try {
    if (node !== pool.nodes[0]) {
      void pollOtherNodes(pool, node, computeTimeout, deadline.signal);
      void position.failback.pollFirstNode(computeTimeout, deadline, (nextBatch) => probeFirstStream(pool, nextBatch, computeTimeout(), deadline.signal));
    }
    let resumedAt = resumeTimer();
    const query = position.nextBatch === undefined ? '' : `?from_batch=${position.nextBatch}`;
    for await (const content of readCertificateEvents(await node.sendRequest(`/v1/events${query}`, {}, deadline.signal), deadline.signal)) {
      // The time that verification and the consumer take is no lag.
      deadline.stopTimer();
      deadline.signal.throwIfAborted();
      lagMillis += performance.now() - resumedAt;
      meter.endWait(position.nextBatch ?? Infinity);
      const session = pool.openSession(node);
      const verified = await pool.verifyAnswer('certificate', content, session);
      const { header, document: certificate } = verified;
      const { parent, nextBatch = certificate.batch } = position;
      requireAnswer('batch', certificate.batch, nextBatch);
      if (parent && !areConsistent(parent, header)) throw new InconsistentHistoryError(`batch ${header.batch} does not extend batch ${parent.batch}`);
      lagMillis = parent ? Math.max(0, lagMillis + session.waitedMillis - Number(header.time - parent.time)) : 0;
      [position.parent, position.nextBatch] = [header, nextBatch + 1];
      pool.recordSeenBatch(certificate.batch);
      yield { certificate, seal: deriveSeal(pool.store, verified), leaderlessRoundCount: Number(header.round - header.parentRound) - 1 };
      if (meter.latenessMillis > computeTimeout() && pool.nodes.length > 1) throw new TimeoutError(`the stream trails other answers: stallTimeoutMillis=${computeTimeout()}`);
      meter.startWait();
      resumedAt = resumeTimer();
    }
    throw new Error('the event stream ended');
  } finally {
    deadline.releaseResources();
  }
}

export async function* watchBatches(pool: NodePool, options: WatchOptions): AsyncGenerator<BatchEvent, never> {
  const position: Position = { nextBatch: options.fromBatch, failback: new Failback(pool) };
  const permanentFailures = new Map<RemoteNode, unknown>();
  for (let delayMillis = MIN_RETRY_DELAY_MILLIS; ; delayMillis = Math.min(2 * delayMillis, MAX_RETRY_DELAY_MILLIS)) {
    for (let remainingNodes = pool.listNodes(), node; (node = remainingNodes.shift());) {
      try {
        for await (const event of readStream(pool, node, position, options)) {
          permanentFailures.clear();
          delayMillis = MIN_RETRY_DELAY_MILLIS;
          yield event;
        }
      } catch (error) {
        pool.options.signal?.throwIfAborted();
        if (error instanceof InconsistentHistoryError) throw error;
        if (!isPermanent(error)) permanentFailures.clear();
        else if (permanentFailures.set(node, error).size === pool.nodes.length) throw new NodesError(permanentFailures);
        options.onRetry?.(new NodesError(new Map([[node, error]])));
        if (error instanceof FailbackError) {
          position.failback.recordFailback();
          remainingNodes = [...pool.nodes];
        }
      }
    }
    await sleepFor(delayMillis * (0.5 + Math.random()), pool.options.signal);
  }
}
