import { decodeText } from '../document/text.js';
import { type Acceptance, lacksMemberSet, MAX_DOCUMENT_SIZE, type TrustStore, type Verdict, verifyDocument } from '../index.js';
import type { Header } from '../protocol/header.js';
import type { Parameters } from '../protocol/member-set.js';
import type { TrustedSet } from '../protocol/trust-store.js';
import type { Documents } from './documents.js';
import { InvalidAnswerError, NodesError, TimeoutError } from './errors.js';
import { type ApiRequest, RemoteNode } from './node.js';

export interface ConnectionOptions {
  /** Limits one request to one node. The default is 5 s, or more if the current period needs it. */
  readonly requestTimeoutMillis?: number | undefined;
  /** Ends every call in progress, and fails every later one, with its reason. */
  readonly signal?: AbortSignal | undefined;
}

export interface Verified<Type extends keyof Documents> {
  readonly document: Documents[Type];
  /** The document's first certified header. An empty list of handovers has none. */
  readonly header: Header;
}

const HEX_KEYS = new Set(['header_hash', 'digest', 'nonce', 'encoded']);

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

/** Fails over between nodes, verifies their answers and follows handovers. */
export class NodePool {
  readonly nodes: readonly [RemoteNode, ...RemoteNode[]];
  /** The verified handovers by the number of their new member set. */
  readonly handovers = new Map<number, object>();
  #preferredIndex = 0;

  constructor(public store: TrustStore, [firstUrl, ...otherUrls]: readonly string[], readonly options: ConnectionOptions) {
    if (firstUrl === undefined) throw new RangeError('nodeUrls is empty, expected at least one URL');
    this.nodes = [new RemoteNode(firstUrl), ...otherUrls.map((url) => new RemoteNode(url))];
  }

  getParameters(): Parameters {
    return (this.store.sets.at(-1) as TrustedSet).parameters;
  }

  /** Returns how long a node may hold a time or stamp request. */
  computeStampTimeout(): number {
    return Math.max(this.getParameters().periodMillis, 500) * 26 / 5;
  }

  computeRequestTimeout(): number {
    return this.options.requestTimeoutMillis ?? Math.max(5000, this.computeStampTimeout() + 2000);
  }

  /** Returns all nodes, starting with the one that gave the last valid answer. */
  listNodes(): RemoteNode[] {
    return [...this.nodes.slice(this.#preferredIndex), ...this.nodes.slice(0, this.#preferredIndex)];
  }

  /** Returns the first successful result of askNode. */
  async askNodes<T>(askNode: (node: RemoteNode) => Promise<T>): Promise<T> {
    const failures = new Map<RemoteNode, unknown>();
    const timeoutMillis = this.computeRequestTimeout();
    for (const node of this.listNodes()) {
      try {
        const answer = await askNode(node);
        this.#preferredIndex = this.nodes.indexOf(node);
        return answer;
      } catch (error) {
        this.options.signal?.throwIfAborted();
        failures.set(node, error);
      }
    }
    if (this.options.requestTimeoutMillis === undefined && [...failures.values()].some((error) => error instanceof TimeoutError)) {
      // The period may have grown. If no node says so, the failures stand.
      await this.followHandovers().catch(() => undefined);
      if (this.computeRequestTimeout() > timeoutMillis) return this.askNodes(askNode);
    }
    throw new NodesError(failures);
  }

  readResponse(node: RemoteNode, path: string, request: ApiRequest = {}): Promise<Uint8Array> {
    return node.readResponse(path, request, this.computeRequestTimeout(), this.options.signal);
  }

  async fetchDocument<Type extends keyof Documents>(node: RemoteNode, type: Type, path: string, request?: ApiRequest): Promise<Verified<Type>> {
    return this.verifyAnswer(type, await this.readResponse(node, path, request), node);
  }

  /** Verifies content. If it needs later handovers, they are fetched from node, or else from all nodes. */
  async verifyAnswer<Type extends keyof Documents>(type: Type, content: Uint8Array, node?: RemoteNode): Promise<Verified<Type>> {
    const verdict = verifyDocument(this.store, content);
    if (!lacksMemberSet(verdict)) return parseVerified(type, content, verdict);
    await (node ? this.fetchHandovers(node) : this.followHandovers());
    return parseVerified(type, content, verifyDocument(this.store, content));
  }

  async followHandovers(): Promise<void> {
    const failures = new Map<RemoteNode, unknown>();
    for (const node of this.listNodes()) await this.fetchHandovers(node).catch((error) => failures.set(node, error));
    this.options.signal?.throwIfAborted();
    if (failures.size === this.nodes.length) throw new NodesError(failures);
  }

  async fetchHandovers(node: RemoteNode, afterNumber = (this.store.sets.at(-1) as TrustedSet).number): Promise<void> {
    const content = await this.readResponse(node, `/v1/handovers?after=${afterNumber}`, { maxResponseSize: MAX_DOCUMENT_SIZE });
    const verdict = requireAcceptance(verifyDocument(this.store, content), 'handovers');
    this.store = verdict.store;
    const page = parseVerified('handovers', content, verdict).document;
    for (const handover of page.handovers ?? []) this.handovers.set(handover.member_set_number, handover);
    const lastNumber = page.handovers?.at(-1)?.member_set_number ?? 0;
    if (page.has_more && lastNumber > afterNumber) await this.fetchHandovers(node, lastNumber);
  }
}
