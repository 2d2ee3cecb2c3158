import { bytesToHex } from '@noble/hashes/utils.js';
import { decodeText } from '../document/text.js';
import { type Acceptance, lacksMemberSet, MAX_DOCUMENT_SIZE, type TrustStore, type Verdict, verifyDocument } from '../index.js';
import type { Header } from '../protocol/header.js';
import type { Parameters } from '../protocol/parameters.js';
import type { TrustedSet } from '../protocol/trust-store.js';
import { type ExpectedShape, requireAnswerShape } from './answer-shape.js';
import { PaceMeter } from './clock.js';
import type { Documents } from './documents.js';
import { InconsistentHistoryError, InvalidAnswerError, NodesError, TimeoutError } from './errors.js';
import { type ApiRequest, Deadline, NodeSession, parseUnverified, recordBlockedTime, RemoteNode, sleepFor } from './node.js';
import { VerificationQueue } from './verification-queue.js';

export interface ConnectionOptions {
  /** Limits how long one call waits for one node, over all its requests. The default is 5 s, or more if the current period needs it. */
  readonly requestTimeoutMillis?: number | undefined;
  /** Ends every call in progress, and fails every later one, with its reason. */
  readonly signal?: AbortSignal | undefined;
}

export interface Verified<Type extends keyof Documents> {
  readonly document: Documents[Type];
  /** The document's first certified header. An empty list of handovers has none. */
  readonly header: Header;
}

/** A node ends a page of handovers at this count, or after this number of encoded bytes. */
const [MAX_PAGE_HANDOVER_COUNT, MAX_PAGE_BYTE_COUNT] = [512, 1 << 20];
const PRIVATE_FAILOVER_MILLIS = 30_000;
const HANDOVER_POLL_MILLIS = 50;
const HEX_KEYS = new Set(['header_hash', 'digest', 'nonce', 'data', 'encoded']);

export function requireAnswer<T>(field: string, actual: T, expected: T): void {
  if (actual !== expected) throw new InvalidAnswerError(`${field}=${actual}, expected ${expected}`);
}

function requireAcceptance(verdict: Verdict, type: string): Acceptance {
  if (!verdict.isValid) throw new InvalidAnswerError(verdict.reason);
  requireAnswer('type', verdict.type, type);
  return verdict;
}

/** The verifier has compared every key of content with the signed bytes, and has refused duplicates. */
function parseVerified<Type extends keyof Documents>(type: Type, content: Uint8Array, verdict: Verdict): Verified<Type> {
  const header = requireAcceptance(verdict, type).headers?.[0] as Header;
  return { header, document: JSON.parse(decodeText(content), (key, value) => (HEX_KEYS.has(key) ? value && value.toLowerCase() : value)) };
}

type CertificateReader = (signal: AbortSignal) => Promise<Verified<'certificate'>>;

/** Fails over between nodes, verifies their answers and follows handovers. */
export class NodePool {
  readonly nodes: readonly [RemoteNode, ...RemoteNode[]];
  /** The verified handovers by the number of their new member set. */
  readonly handovers = new Map<number, object>();
  /** The highest batch of any verified certificate, seal or time answer, and the performance.now() at which it rose. */
  seen = { batch: 0, at: 0 };
  readonly pace = new PaceMeter();
  #preferredIndex = 0;
  /** The performance.now() until which askNodesPrivately asks a node last. */
  readonly #demotedUntil = new Map<RemoteNode, number>();
  /** The fetch of handovers in progress at each node. */
  readonly #handoverFetches = new Map<RemoteNode, Promise<unknown>>();
  readonly #verificationQueue = new VerificationQueue();
  readonly #eventQueue = new VerificationQueue();

  constructor(public store: TrustStore, [firstUrl, ...otherUrls]: readonly string[], readonly options: ConnectionOptions) {
    if (firstUrl === undefined) throw new RangeError('nodeUrls is empty, expected at least one URL');
    this.nodes = [new RemoteNode(firstUrl), ...otherUrls.map((url) => new RemoteNode(url))];
  }

  openSession(node: RemoteNode): NodeSession {
    return new NodeSession(node, this.options.signal);
  }

  recordSeenBatch(batch: number): void {
    if (batch > this.seen.batch) this.seen = { batch, at: performance.now() };
  }

  getParameters(): Parameters {
    return (this.store.sets.at(-1) as TrustedSet).parameters;
  }

  /** Returns how long a node may hold a time or stamp request. */
  computeStampTimeout(): number {
    return Math.max(this.getParameters().periodMillis, 500) * 26 / 5;
  }

  /** Returns how long a time request takes if no round fails and no node delays it. */
  computeMaxTimeLatency(): number {
    const { periodMillis, roundLeadMillis } = this.getParameters();
    return roundLeadMillis + periodMillis + Math.max(periodMillis / 2, 500);
  }

  computeStallTimeout(): number {
    return Math.max(4 * this.getParameters().periodMillis, 2000);
  }

  computeRequestTimeout(): number {
    return this.options.requestTimeoutMillis ?? Math.max(5000, this.computeStampTimeout() + 2000);
  }

  /** Returns all nodes, starting with the one that gave the last valid answer, or at firstIndex. */
  listNodes(firstIndex = this.#preferredIndex): RemoteNode[] {
    return [...this.nodes.slice(firstIndex), ...this.nodes.slice(0, firstIndex)];
  }

  preferFirstNode(): void {
    this.#preferredIndex = 0;
  }

  /**
   * Is askNodes for a request that other firms should not see. It asks the nodes in their order, except that demoted ones are last, in the order of their
   * latest demotions. Only a timeout demotes a node, until its next valid answer or for PRIVATE_FAILOVER_MILLIS.
   */
  askNodesPrivately<T>(askNode: (node: NodeSession) => Promise<T>): Promise<T> {
    const now = performance.now();
    const getDemotionEnd = (node: RemoteNode) => Math.max(now, this.#demotedUntil.get(node) ?? now);
    return this.askNodes((node) => askNode(node).then((answer) => {
      this.#demotedUntil.delete(node.remote);
      return answer;
    }, (error) => {
      if (error instanceof TimeoutError) this.#demotedUntil.set(node.remote, performance.now() + PRIVATE_FAILOVER_MILLIS);
      throw error;
    }), undefined, [...this.nodes].sort((first, second) => getDemotionEnd(first) - getDemotionEnd(second)));
  }

  /** Returns the first successful result of askNode. Once a node has taken maxDelayMillis, it also asks the next, and accepts the answer of either. */
  async askNodes<T>(askNode: (node: NodeSession) => Promise<T>, maxDelayMillis?: number, orderedNodes?: readonly RemoteNode[]): Promise<T> {
    const failures = new Map<RemoteNode, unknown>();
    const timeoutMillis = this.computeRequestTimeout();
    const [remainingNodes, deadline] = [orderedNodes?.slice() ?? this.listNodes(), new Deadline(this.options.signal)];
    const pending = new Map<RemoteNode, Promise<{ node: RemoteNode; answer: T } | { node: RemoteNode; error: unknown }>>();
    try {
      for (let next; (next = remainingNodes.shift()) || pending.size > 0;) {
        const node = next;
        if (node) pending.set(node, askNode(new NodeSession(node, deadline.signal)).then((answer) => ({ node, answer }), (error) => ({ node, error })));
        let timer: ReturnType<typeof setTimeout> | undefined;
        const result = await Promise.race([...pending.values(), new Promise<undefined>((resolve) => {
          if (maxDelayMillis !== undefined) timer = setTimeout(() => resolve(undefined), maxDelayMillis);
        })]);
        clearTimeout(timer);
        if (!result) continue;
        if ('answer' in result) {
          this.#preferredIndex = this.nodes.indexOf(result.node);
          return result.answer;
        }
        this.options.signal?.throwIfAborted();
        if (result.error instanceof InconsistentHistoryError) throw result.error;
        pending.delete(result.node);
        failures.set(result.node, result.error);
      }
    } finally {
      deadline.releaseResources();
    }
    if (this.options.requestTimeoutMillis === undefined && [...failures.values()].some((error) => error instanceof TimeoutError)) {
      // The period may have grown. If no node says so, the failures stand.
      await this.followHandovers().catch(() => undefined);
      if (this.computeRequestTimeout() > timeoutMillis) return this.askNodes(askNode, maxDelayMillis, orderedNodes);
    }
    throw new NodesError(failures);
  }

  readResponse(node: NodeSession, path: string, request: ApiRequest = {}): Promise<Uint8Array> {
    return node.readResponse(path, request, this.computeRequestTimeout());
  }

  async fetchDocument<Type extends keyof Documents>(node: NodeSession, type: Type, path: string, request?: ApiRequest, shape?: ExpectedShape): Promise<Verified<Type>> {
    return this.verifyAnswer(type, await this.readResponse(node, path, request), node, shape);
  }

  async fetchLatestBatch(node: NodeSession, query = '', request?: ApiRequest): Promise<Documents['certificate']> {
    const { document } = await this.fetchDocument(node, 'certificate', `/v1/batches/latest${query}`, request);
    this.recordSeenBatch(document.batch);
    return document;
  }

  /** Verifies content. If it needs later handovers, they are fetched from node, or else from all nodes. */
  async verifyAnswer<Type extends keyof Documents>(type: Type, content: Uint8Array, node?: NodeSession, shape?: ExpectedShape): Promise<Verified<Type>> {
    const verdict = await this.#queueVerification(type, content, shape);
    if (!lacksMemberSet(verdict)) return parseVerified(type, content, verdict);
    await (node ? this.fetchHandovers(node, undefined, () => lacksMemberSet(verifyDocument(this.store, content))) : this.followHandovers());
    return parseVerified(type, content, await this.#queueVerification(type, content, shape));
  }

  /**
   * Is verifyAnswer for a watch. It has its own queue, because the answers of other calls would delay the wins of the caller's member.
   * It returns the result of readReplacement instead, if that arrives while another firm's node has not supplied the member set of content.
   */
  async verifyEvent(content: Uint8Array, node: NodeSession, readReplacement?: CertificateReader): Promise<Verified<'certificate'>> {
    const verdict = await this.#queueVerification('certificate', content, {}, this.#eventQueue);
    if (!lacksMemberSet(verdict)) return parseVerified('certificate', content, verdict);
    const isNeeded = () => lacksMemberSet(verifyDocument(this.store, content));
    const replacement = await this.#fetchWatchHandovers(node, isNeeded, readReplacement);
    return replacement && isNeeded() ? replacement : parseVerified('certificate', content, verifyDocument(this.store, content));
  }

  /** A watch reads no stream meanwhile. So while it waits for another firm's node, it polls the first node until isNeeded returns false. */
  async #fetchWatchHandovers(node: NodeSession, isNeeded: () => boolean, readReplacement?: CertificateReader): Promise<Verified<'certificate'> | void> {
    if (node.remote === this.nodes[0]) return this.fetchHandovers(node, undefined, isNeeded);
    const deadline = new Deadline(node.signal);
    const session = new NodeSession(node.remote, deadline.signal);
    const pollFirstNode = async () => {
      do {
        await sleepFor(HANDOVER_POLL_MILLIS, deadline.signal);
        await this.fetchHandovers(new NodeSession(this.nodes[0], deadline.signal), undefined, isNeeded).catch(() => undefined);
      } while (isNeeded());
    };
    try {
      return await Promise.race([this.fetchHandovers(session, undefined, isNeeded), pollFirstNode(), ...(readReplacement ? [readReplacement(deadline.signal)] : [])]);
    } finally {
      deadline.releaseResources();
      node.waitedMillis += session.waitedMillis;
    }
  }

  #queueVerification(type: keyof Documents, content: Uint8Array, shape?: ExpectedShape, queue = this.#verificationQueue): Promise<Verdict> {
    return queue.runVerification(() => {
      this.options.signal?.throwIfAborted();
      requireAnswerShape(content, type, shape);
      return verifyDocument(this.store, content);
    });
  }

  async followHandovers(): Promise<void> {
    const failures = new Map<RemoteNode, unknown>();
    for (const node of this.listNodes()) await this.#followNodeHandovers(this.openSession(node)).catch((error) => failures.set(node, error));
    this.options.signal?.throwIfAborted();
    if (failures.size === this.nodes.length) throw new NodesError(failures);
  }

  async #followNodeHandovers(node: NodeSession): Promise<void> {
    const setCount = this.store.sets.length;
    await this.fetchHandovers(node);
    if (this.store.sets.length > setCount) return;
    // The status names the node's network, which an empty list of handovers does not.
    const expected = bytesToHex(this.store.networkId);
    if (parseUnverified(await this.readResponse(node, '/v1/status')).network_id !== expected) {
      throw new InvalidAnswerError(`the node runs another network's genesis, expected network_id=${expected}`);
    }
  }

  /** One fetch at a time runs at a node, which limits the memory for its pages. isNeeded is called after another has extended the store. */
  async fetchHandovers(node: NodeSession, afterNumber?: number, isNeeded = () => true): Promise<void> {
    while (this.#handoverFetches.has(node.remote)) {
      const [setCount, { waitedMillis }] = [this.store.sets.length, node];
      const hasGrown = () => this.store.sets.length > setCount;
      await node.waitForResult(this.computeRequestTimeout(), async () => this.#handoverFetches.get(node.remote)).catch((error) => {
        if (!hasGrown()) throw error;
      });
      if (!hasGrown()) continue;
      node.waitedMillis = waitedMillis;
      if (!isNeeded()) return;
    }
    const fetching = this.#fetchHandoverPages(node, afterNumber).finally(() => this.#handoverFetches.delete(node.remote));
    this.#handoverFetches.set(node.remote, fetching.catch(() => undefined));
    await fetching;
  }

  async #fetchHandoverPages(node: NodeSession, afterNumber = (this.store.sets.at(-1) as TrustedSet).number): Promise<void> {
    const content = await this.readResponse(node, `/v1/handovers?after=${afterNumber}`, { maxResponseSize: MAX_DOCUMENT_SIZE });
    const startedAt = performance.now();
    requireAnswerShape(content, 'handovers', { afterNumber });
    const verdict = requireAcceptance(verifyDocument(this.store, content), 'handovers');
    this.store = verdict.store;
    const page = parseVerified('handovers', content, verdict).document;
    let [lastNumber, byteCount] = [afterNumber, 0];
    for (const handover of page.handovers ?? []) {
      this.handovers.set(handover.member_set_number, handover);
      lastNumber = handover.member_set_number;
      byteCount += handover.encoded.length / 2 + 32 * (handover.left.length + handover.reinstated.length);
    }
    // A node cannot extend timeouts with pages that hold nothing requested.
    if (lastNumber > afterNumber) recordBlockedTime(performance.now() - startedAt);
    // An old network needs several pages, and a node cannot add to the number of full ones.
    if (lastNumber - afterNumber >= MAX_PAGE_HANDOVER_COUNT || byteCount > MAX_PAGE_BYTE_COUNT) node.waitedMillis = 0;
    if (page.has_more && lastNumber > afterNumber) await this.#fetchHandoverPages(node, lastNumber);
  }
}
