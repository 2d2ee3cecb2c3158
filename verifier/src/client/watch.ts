import { bytesToHex, utf8ToBytes } from '@noble/hashes/utils.js';
import { createParser } from 'eventsource-parser';
import { type Header, listOrderedDistances, repeatsSeals } from '../protocol/header.js';
import { areConsistent } from '../protocol/history.js';
import { getTrustedSet, type TrustStore } from '../protocol/trust-store.js';
import type { Certificate, Seal } from './documents.js';
import { InconsistentHistoryError, InvalidAnswerError, isPermanent, NodesError, TimeoutError } from './errors.js';
import { FailbackCounter, FailbackError } from './failback.js';
import { checkFirstCertificate, LatenessMeter, pollOtherNodes } from './lateness.js';
import { type NodePool, requireAnswer, type Verified } from './node-pool.js';
import { Deadline, MAX_RESPONSE_SIZE, NodeSession, readChunks, type RemoteNode, sleepFor } from './node.js';
import { LaterBatchError, type LeaderlessClaim, parseLeaderlessClaim, parseStreamStatus, startOutagePolls, STATUS_INTERVAL_MILLIS, type StreamStatus } from './outage.js';

export interface WatchOptions {
  /** The first batch. Without it, it is that of the first certificate that no other node shows to be outdated. */
  readonly fromBatch?: number | undefined;
  /** How far a stream may fall behind the rate of certified time, and its total delay of batches that are known to exist. The default is four periods, and at least 2 s. */
  readonly stallTimeoutMillis?: number | undefined;
  /** Receives the cause of each reconnection. */
  readonly onRetry?: ((error: NodesError) => void) | undefined;
  /** Is called when the watched node reports that it is stale, and when the watch is current again. */
  readonly onStatus?: ((status: StreamStatus) => void) | undefined;
  /** Receives the watched node's reports of undecided rounds without a quorum. */
  readonly onLeaderless?: ((claim: LeaderlessClaim) => void) | undefined;
}

export interface BatchEvent {
  /** It extends the previous one. */
  readonly certificate: Certificate;
  /** The final seal of the earlier batch that certificate records. It comes from that header, so a node cannot omit it. */
  readonly seal: Seal | undefined;
  /** The final seal of the batch after that of seal, if its header has one. Apply it after seal. The next event's seal repeats that outcome. */
  readonly earlySeal?: Seal;
  /**
   * The final seals of later batches than that of seal, each in the first event at which all earlier batches are final too.
   * Apply them in order after seal, instead of earlySeal, which is later with a seal lag above 2.
   */
  readonly earlySeals: readonly Seal[];
  /** The number of leaderless rounds directly before the certificate's. */
  readonly leaderlessRoundCount: number;
}

export const MIN_RETRY_DELAY_MILLIS = 50;
const MAX_RETRY_DELAY_MILLIS = 1000;
/** It admits an evidence event that names thousands of members. */
const MAX_EVENT_SIZE = 64 * MAX_RESPONSE_SIZE;
/** The document kind and the version, which the form and the certificate follow. */
const SEAL_PREFIX = '0401';

function deriveSeals(store: TrustStore, { header, document }: Verified<'certificate'>): Pick<BatchEvent, 'seal' | 'earlySeal' | 'earlySeals'> {
  const buildSeal = (form: number, distance: number, digest: Uint8Array | null | undefined): Seal => {
    const outcome = digest ? { status: 'sealed' as const, digest: bytesToHex(digest) } : { status: 'void' as const, digest: null };
    const encoded = SEAL_PREFIX + bytesToHex(Uint8Array.of(form)) + document.encoded;
    return { type: 'seal', batch: document.batch - distance, ...outcome, final: true, certificate_batch: document.batch, encoded };
  };
  const buildEarlySeal = (distance: number) => buildSeal(1 + distance, distance, header.earlySeals[distance - 1]);
  const { sealLag } = getTrustedSet(store, header.memberSetHash).parameters;
  return {
    // A header that raises the seal lag only repeats its parent's outcome.
    seal: document.batch <= sealLag || header.raisesSealLag ? undefined : buildSeal(1, sealLag, header.sealDigest),
    ...(header.earlySeals[sealLag - 2] && { earlySeal: buildEarlySeal(sealLag - 1) }),
    earlySeals: listOrderedDistances(header).map(buildEarlySeal),
  };
}

/** An unverified server-sent event. */
interface StreamEvent {
  readonly name: 'certificate' | 'status' | 'leaderless';
  readonly content: Uint8Array;
}

async function* readEvents(response: Response, signal: AbortSignal): AsyncGenerator<StreamEvent> {
  const events: StreamEvent[] = [];
  const decoder = new TextDecoder();
  const parser = createParser({
    maxBufferSize: MAX_EVENT_SIZE,
    onEvent: ({ event: name, data }) => (name === 'certificate' || name === 'status' || name === 'leaderless') && events.push({ name, content: utf8ToBytes(data) }),
    onError: ({ type }) => {
      if (type === 'max-buffer-size-exceeded') throw new InvalidAnswerError(`an event exceeds the limit of ${MAX_EVENT_SIZE} characters`);
    },
  });
  for await (const chunk of readChunks(response, signal)) {
    parser.feed(decoder.decode(chunk, { stream: true }));
    yield* events.splice(0);
  }
}

/** The part of a watch that outlives a connection. */
interface Position {
  nextBatch: number | undefined;
  parent?: Header;
  /** The last values that onStatus and onLeaderless received. */
  status?: StreamStatus;
  claim?: LeaderlessClaim;
  readonly failback: FailbackCounter;
}

function reportStatus(position: Position, options: WatchOptions, status: StreamStatus): void {
  if (status.current !== (position.status?.current ?? true)) options.onStatus?.(status);
  position.status = status;
}

/** Omits a claim that is repeated or already decided. */
function reportClaim(position: Position, options: WatchOptions, claim: LeaderlessClaim | undefined): void {
  if (!claim || claim.round <= (position.parent?.round ?? 0) || (claim.round === position.claim?.round && claim.reason === position.claim.reason)) return;
  position.claim = claim;
  options.onLeaderless?.(claim);
}

interface Delivery extends StreamEvent {
  readonly node: RemoteNode;
  /** The batch that the event's index in its stream implies. */
  readonly batch: number | undefined;
  readonly receivedAt: number;
}

/** Holds at most one read for each node. Promise.race would retain the result of every race for as long as one read stays pending. */
class PendingReads {
  readonly nodes = new Set<RemoteNode>();
  readonly #settledReads: Promise<IteratorResult<Delivery, never>>[] = [];
  #onSettled: (() => void) | undefined;

  addRead(node: RemoteNode, read: Promise<IteratorResult<Delivery, never>>): void {
    const enqueueRead = () => {
      this.#settledReads.push(read);
      this.#onSettled?.();
    };
    this.nodes.add(node);
    void read.then(enqueueRead, enqueueRead);
  }

  /** Removes the read that settles first, and returns its delivery or throws its error. */
  async takeDelivery(): Promise<Delivery> {
    let read;
    while (!(read = this.#settledReads.shift())) await new Promise<void>((resolve) => (this.#onSettled = resolve));
    const { value: delivery } = await read;
    this.nodes.delete(delivery.node);
    return delivery;
  }
}

/** Yields the events of one connection from position.nextBatch on, and throws when it ends. */
async function* readDeliveries(node: RemoteNode, position: Position, signal: AbortSignal): AsyncGenerator<Delivery, never> {
  let batch = position.nextBatch;
  for await (const event of readEvents(await node.sendRequest(`/v1/events${batch === undefined ? '' : `?from_batch=${batch}`}`, {}, signal), signal)) {
    yield { ...event, node, batch, receivedAt: performance.now() };
    if (event.name === 'certificate') batch = batch === undefined ? position.nextBatch : batch + 1;
  }
  throw new Error('the event stream ended');
}

/** Is readDeliveries for the first node's certificates. Until signal is aborted, it reconnects after a failure, a timeout, or a delivery that next(true) reports as invalid. */
async function* readFirstNode(pool: NodePool, position: Position, computeTimeout: () => number, signal: AbortSignal): AsyncGenerator<Delivery, never, boolean> {
  for (;;) {
    const [deadline, retryAt] = [new Deadline(signal), performance.now() + MAX_RETRY_DELAY_MILLIS];
    position.failback.timelyCount = 0;
    try {
      deadline.startTimer(computeTimeout());
      for await (const delivery of readDeliveries(pool.nodes[0], position, deadline.signal)) {
        if (delivery.name === 'leaderless') continue;
        deadline.stopTimer();
        if (delivery.name === 'certificate' && (yield delivery)) break;
        deadline.startTimer(computeTimeout() + (delivery.name === 'status' ? STATUS_INTERVAL_MILLIS : 0));
      }
    } catch {
      // The stream of the selected node goes on.
    }
    deadline.releaseResources();
    await sleepFor(Math.max(0, retryAt - performance.now()), signal);
  }
}

/** Returns the next certificate once a new stream of the first node begins with it. It throws only if signal is aborted. */
async function readFirstNodeCertificate(pool: NodePool, position: Position, signal: AbortSignal): Promise<Verified<'certificate'>> {
  for (let delayMillis = MIN_RETRY_DELAY_MILLIS; ; delayMillis = Math.min(2 * delayMillis, MAX_RETRY_DELAY_MILLIS)) {
    await sleepFor(delayMillis, signal);
    const deadline = new Deadline(signal);
    try {
      for await (const delivery of readDeliveries(pool.nodes[0], position, deadline.signal)) {
        if (delivery.name !== 'certificate') continue;
        const verified = await pool.verifyEvent(delivery.content, new NodeSession(delivery.node, deadline.signal));
        requireAnswer('batch', verified.document.batch, delivery.batch ?? verified.document.batch);
        return verified;
      }
    } catch {
      // The selected node may still supply its handovers.
    } finally {
      deadline.releaseResources();
    }
  }
}

/**
 * Yields batches while node is selected, and throws once the watch has to select another. It keeps these invariants:
 * 1. The first node's stream is always read, if necessary beside that of node, and each certificate comes from
 *    whichever has it earlier. So another firm's node cannot delay the wins of the caller's member.
 * 2. The next node is selected if the stream of node fails, or if the certificates of both together stall or keep arriving late.
 * 3. The stream of node is closed for a failback only after the first node's has had a delay that rule 2 tolerates.
 * 4. During an outage, a stall selects another node only if that has a later batch.
 */
async function* readStream(pool: NodePool, node: RemoteNode, position: Position, options: WatchOptions): AsyncGenerator<BatchEvent> {
  const deadline = new Deadline(pool.options.signal);
  const computeTimeout = () => options.stallTimeoutMillis ?? pool.computeStallTimeout();
  const [meter, hasFailedOver] = [new LatenessMeter(pool), node !== pool.nodes[0]];
  const [selectedStream, firstStream] = [readDeliveries(node, position, deadline.signal), readFirstNode(pool, position, computeTimeout, deadline.signal)];
  const pendingReads = new PendingReads();
  let [lagMillis, isFirstStreamInvalid, areHandoversLate] = [0, false, false];
  let isSelectedStale = false;
  let outagePolls: Deadline | undefined;

  const acceptStatus = (status: StreamStatus): void => {
    isSelectedStale = !status.current;
    if (isSelectedStale) outagePolls ??= startOutagePolls(pool, node, computeTimeout(), () => position.nextBatch, deadline);
    reportStatus(position, options, status);
  };

  const acceptDelivery = async ({ node: sender, content }: Delivery): Promise<BatchEvent> => {
    const session = pool.openSession(sender);
    let replacement: Verified<'certificate'> | undefined;
    const verified = await pool.verifyEvent(content, session, async (signal) => (replacement = await readFirstNodeCertificate(pool, position, signal)));
    areHandoversLate = verified === replacement;
    const { header, document: certificate } = verified;
    if (position.nextBatch === undefined) await checkFirstCertificate(pool, sender, certificate, deadline.signal);
    const { parent, nextBatch = certificate.batch } = position;
    requireAnswer('batch', certificate.batch, nextBatch);
    if (parent && !(areConsistent(parent, header) && repeatsSeals(header, parent))) throw new InconsistentHistoryError(`batch ${header.batch} does not extend batch ${parent.batch}`);
    lagMillis = parent ? Math.max(0, lagMillis + session.waitedMillis - Number(header.time - parent.time)) : 0;
    [position.parent, position.nextBatch] = [header, nextBatch + 1];
    pool.recordSeenBatch(certificate.batch);
    pool.pace.recordCertificate(certificate.batch, Number(header.time));
    if (!isSelectedStale) reportStatus(position, options, { current: true, batch: certificate.batch });
    if (!isSelectedStale && lagMillis < computeTimeout()) {
      outagePolls?.releaseResources();
      outagePolls = undefined;
    }
    return { certificate, ...deriveSeals(pool.store, verified), leaderlessRoundCount: Number(header.round - header.parentRound) - 1 };
  };

  try {
    if (hasFailedOver) void pollOtherNodes(pool, node, computeTimeout, deadline.signal);
    for (;;) {
      if (!pendingReads.nodes.has(node)) pendingReads.addRead(node, selectedStream.next());
      if (!pendingReads.nodes.has(pool.nodes[0]) && position.nextBatch !== undefined) pendingReads.addRead(pool.nodes[0], firstStream.next(isFirstStreamInvalid));
      // The time that verification and the consumer take is no lag.
      const [timeoutMillis, resumedAt] = [computeTimeout(), performance.now()];
      const stallMessage = `no timely certificate: stallTimeoutMillis=${timeoutMillis}`;
      deadline.startTimer(outagePolls ? timeoutMillis + STATUS_INTERVAL_MILLIS : Math.max(0, timeoutMillis - lagMillis), stallMessage);
      const delivery = await pendingReads.takeDelivery();
      deadline.stopTimer();
      deadline.signal.throwIfAborted();
      [lagMillis, isFirstStreamInvalid] = [lagMillis + performance.now() - resumedAt, false];
      if (delivery.name !== 'certificate') {
        if (delivery.name === 'status') acceptStatus(parseStreamStatus(delivery.content));
        else reportClaim(position, options, parseLeaderlessClaim(delivery.content));
        // Each event restarts the timer, so a flood of them would keep it from expiring.
        if (!outagePolls && lagMillis > timeoutMillis) throw new TimeoutError(stallMessage);
        continue;
      }
      if (delivery.batch === position.nextBatch) {
        meter.endWait(position.nextBatch ?? Infinity);
        const event = await acceptDelivery(delivery).catch((error) => {
          if (delivery.node === node || error instanceof InconsistentHistoryError) throw error;
        });
        if (event) yield event;
        if (areHandoversLate) throw new TimeoutError('the first node delivered the next batch before this node supplied the member set of its event');
        isFirstStreamInvalid = !event;
        if (meter.latenessMillis > computeTimeout() && pool.nodes.length > 1) throw new TimeoutError(`the stream trails other answers: stallTimeoutMillis=${computeTimeout()}`);
        meter.startWait();
      }
      if (delivery.node !== node && !isFirstStreamInvalid && position.failback.recordDelivery(pool, delivery.batch ?? 0, delivery.receivedAt)) {
        throw new FailbackError('returning to the first node, which is current again');
      }
    }
  } finally {
    deadline.releaseResources();
  }
}

export async function* watchBatches(pool: NodePool, options: WatchOptions): AsyncGenerator<BatchEvent, never> {
  const position: Position = { nextBatch: options.fromBatch, failback: new FailbackCounter() };
  const permanentFailures = new Map<RemoteNode, unknown>();
  /** The nodes whose streams have ended since the last delivery. */
  const failedNodes = new Set<RemoteNode>();
  for (let delayMillis = MIN_RETRY_DELAY_MILLIS; ; delayMillis = Math.min(2 * delayMillis, MAX_RETRY_DELAY_MILLIS)) {
    for (let remainingNodes = pool.listNodes(), node; (node = remainingNodes.shift());) {
      try {
        for await (const event of readStream(pool, node, position, options)) {
          permanentFailures.clear();
          failedNodes.clear();
          delayMillis = MIN_RETRY_DELAY_MILLIS;
          yield event;
        }
      } catch (error) {
        pool.options.signal?.throwIfAborted();
        if (error instanceof InconsistentHistoryError) throw error;
        if (!isPermanent(error)) permanentFailures.clear();
        else if (permanentFailures.set(node, error).size === pool.nodes.length) throw new NodesError(permanentFailures);
        options.onRetry?.(new NodesError(new Map([[node, error]])));
        failedNodes.add(node);
        // A node can present a batch and withhold its stream. Another jump to it would skip the nodes in between without end.
        if (error instanceof LaterBatchError && !failedNodes.has(error.node)) remainingNodes = pool.listNodes(pool.nodes.indexOf(error.node));
        if (error instanceof FailbackError) {
          pool.preferFirstNode();
          remainingNodes = [...pool.nodes];
        }
      }
    }
    await sleepFor(delayMillis * (0.5 + Math.random()), pool.options.signal);
  }
}
