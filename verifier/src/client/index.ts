// A client of the HTTP API that verifies every answer. A node can withhold or delay an answer, which the client
// counters by asking the next node, but it cannot make the client accept a leader or a time that no quorum signed.

import { bytesToHex, randomBytes } from '@noble/hashes/utils.js';
import { verifyInstant } from '../bundle/instant.js';
import { MAX_RECEIPT_COUNT } from '../document/receipt.js';
import { MAX_DOCUMENT_SIZE, type TrustStore, verifyGenesis } from '../index.js';
import { areConsistent, computeEarliestChildTime } from '../protocol/history.js';
import { computeSealDeadline } from '../protocol/parameters.js';
import { RefusalError } from '../refusal.js';
import { type Interval, LocalClock, startStopwatch } from './clock.js';
import type { Certificate, Receipt, Round, Seal } from './documents.js';
import { hasProblemCode, InconsistentHistoryError, InvalidAnswerError, isPermanent, NodesError } from './errors.js';
import { Gateway } from './gateway.js';
import { type ConnectionOptions, NodePool, requireAnswer, type Verified } from './node-pool.js';
import { type NodeSession, parseUnverified, RemoteNode, sleepFor } from './node.js';
import type { LeaderlessClaim, StreamStatus } from './outage.js';
import { type BatchEvent, MIN_RETRY_DELAY_MILLIS, watchBatches, type WatchOptions } from './watch.js';

export { InconsistentHistoryError, InvalidAnswerError, NodesError, ProblemError, StatusError, TimeoutError } from './errors.js';
export type { EntryProof } from './documents.js';
export type { EntryBatch, EntryState, FinalEntry, Gateway, GatewayStatus, PostedEntry, StreamEntry } from './gateway.js';
export { type PendingEntry, Producer, ProducerClosedError, type ProducerOptions } from './producer.js';
export type { BatchEvent, Certificate, Interval, LeaderlessClaim, Receipt, Round, Seal, StreamStatus, WatchOptions };

export interface ClientOptions extends ConnectionOptions {
  /** The bearer token of the first node, which only sealBatch needs. It may be the unmodified text of a token file. */
  readonly token?: string | undefined;
  /** Lets sealBatch and openGateway use http with a host other than loopback. */
  readonly allowsCleartextToken?: boolean | undefined;
}

export interface InstantAnswer {
  /** The last batch whose certified time is at most the instant. */
  readonly certificate: Certificate;
  /** The next batch, if the instant lies after the slot of certificate. */
  readonly next: Certificate | undefined;
  /** Whose slot the instant is in, or that the slot had no batch, as plain text. */
  readonly summary: string;
}

const NONCE_SIZE = 16;
const MAX_WAIT_MILLIS = 60_000;

/** A node has only a provisional answer. */
class NotFinalError extends Error {}

function requireNumber(name: string, value: number): void {
  if (!Number.isSafeInteger(value) || value < 1) throw new RangeError(`${name}=${value}, expected an integer of at least 1`);
}

function formatDigest(digest: Uint8Array): string {
  if (digest.length !== 32) throw new RangeError(`digest.length=${digest.length}, expected the 32 bytes of a SHA-256 hash`);
  return bytesToHex(digest);
}

function formatWait(waitMillis: number, separator = '?'): string {
  return `${separator}wait=${Math.floor(Math.min(waitMillis, MAX_WAIT_MILLIS))}ms`;
}

export class Client {
  readonly #pool: NodePool;
  readonly #options: ClientOptions;
  readonly #clock = new LocalClock();
  /** The highest batch that getLatestBatch or getTime has returned. */
  #latestBatch = 0;

  /** genesis is the bytes of a genesis.json, or the store of a verdict. The firm's own node comes first in nodeUrls. */
  constructor(genesis: Uint8Array | TrustStore, nodeUrls: readonly string[], options: ClientOptions = {}) {
    if (!('sets' in genesis)) {
      const verdict = verifyGenesis(genesis);
      if (!verdict.isValid) throw new Error(`genesis: ${verdict.reason}`);
      genesis = verdict.store;
    }
    this.#pool = new NodePool(genesis, nodeUrls, options);
    this.#options = options;
  }

  /** Returns the genesis with the handovers so far, for verifyDocument. */
  getTrustStore(): TrustStore {
    return this.#pool.store;
  }

  /** Adds the handovers of all nodes that answer, and fails unless one is of the client's network. Other calls fetch them when an answer needs it. */
  followHandovers(): Promise<void> {
    return this.#pool.followHandovers();
  }

  /** Yields every batch in order, exactly once and without gaps. When a stream fails, it resumes on the next node. */
  async *watchBatches(options: WatchOptions = {}): AsyncGenerator<BatchEvent, void> {
    requireNumber('fromBatch', options.fromBatch ?? 1);
    yield* watchBatches(this.#pool, options);
  }

  async getBatch(batch: number): Promise<Certificate> {
    requireNumber('batch', batch);
    return (await this.#pool.askNodes((node) => this.#fetchBatch(node, batch))).document;
  }

  /** Returns a node's latest batch, which is never lower than an earlier result. Nothing proves that no later one exists. */
  getLatestBatch(): Promise<Certificate> {
    const minimumBatch = this.#latestBatch;
    return this.#pool.askNodes(async (node) => {
      const document = await this.#pool.fetchLatestBatch(node);
      if (document.batch < minimumBatch) throw new InvalidAnswerError(`latest batch=${document.batch}, expected at least ${minimumBatch}`);
      this.#latestBatch = Math.max(this.#latestBatch, document.batch);
      return document;
    });
  }

  async getBatchAt(instant: Date): Promise<InstantAnswer> {
    const [path, time] = [`/v1/batches?at=${instant.toISOString()}`, BigInt(instant.getTime())];
    return this.#pool.askNodes(async (node) => {
      const { header, document: certificate } = await this.#pool.fetchDocument(node, 'certificate', path);
      const next = time < computeEarliestChildTime(this.#pool.store, header) ? undefined : await this.#fetchBatch(node, certificate.batch + 1);
      if (next && !areConsistent(header, next.header)) throw new InconsistentHistoryError(`batch ${next.header.batch} does not extend batch ${header.batch}`);
      try {
        return { certificate, next: next?.document, summary: verifyInstant(this.#pool.store, time, header, next?.header) };
      } catch (error) {
        throw error instanceof RefusalError ? new InvalidAnswerError(error.message) : error;
      }
    });
  }

  /** Returns the final outcome of round, or undefined if no node presents one. */
  async getRound(round: number): Promise<Round | undefined> {
    requireNumber('round', round);
    return this.#askForFinal(async (node) => {
      const answer = await this.#fetchFinal(node, 'round', `/v1/rounds/${round}`);
      requireAnswer('round', answer.round, round);
      return answer;
    });
  }

  /** Returns the final seal of batch, or undefined if no node presents one. */
  async getSeal(batch: number): Promise<Seal | undefined> {
    requireNumber('batch', batch);
    return this.#askForFinal((node) => this.#fetchSeal(node, batch, 0));
  }

  /** Returns the final seal of batch. It retries until every node fails permanently, as for a pruned batch. */
  async waitForSeal(batch: number): Promise<Seal> {
    requireNumber('batch', batch);
    for (; ; await sleepFor(MIN_RETRY_DELAY_MILLIS, this.#options.signal)) {
      try {
        const waitMillis = this.#pool.computeRequestTimeout() / 2;
        // options.signal has no deadline to share, and may end the call before a silent node's timeout.
        return await this.#pool.askNodes((node) => this.#fetchSeal(node, batch, waitMillis), 2 * waitMillis / this.#pool.nodes.length);
      } catch (error) {
        if (!(error instanceof NodesError) || error.errors.every(isPermanent)) throw error;
      }
    }
  }

  /**
   * Asks the first node to seal batch with digest, which may be repeated. Neither success nor failure proves
   * the outcome: settle only on the final seal, from watchBatches or waitForSeal.
   */
  async sealBatch(batch: number, digest: Uint8Array): Promise<void> {
    requireNumber('batch', batch);
    const [node] = this.#pool.nodes;
    const token = this.#checkToken(node, this.#options.token ?? '', "options.token: expected the text of the first node's token file");
    const session = this.#pool.openSession(node);
    const sendSeal = () => this.#pool.readResponse(session, `/v1/batches/${batch}/seal`, { method: 'PUT', token, body: { digest: formatDigest(digest) } });
    await sendSeal().catch(async (error) => {
      if (!hasProblemCode(error, 'batch-not-found')) throw error;
      // The certificate may have reached the caller through another node first.
      await this.#pool.readResponse(session, `/v1/batches/${batch}${formatWait(this.#pool.getParameters().periodMillis)}`);
      await sendSeal();
    });
  }

  /** Returns a receipt for each of 1 to 1,024 SHA-256 digests, in their order. */
  async stampDigests(digests: readonly Uint8Array[]): Promise<readonly Receipt[]> {
    if (digests.length < 1 || digests.length > MAX_RECEIPT_COUNT) throw new RangeError(`digests.length=${digests.length}, expected 1 to ${MAX_RECEIPT_COUNT}`);
    const body = { digests: digests.map(formatDigest) };
    return this.#pool.askNodesPrivately(async (node) => {
      const request = { method: 'POST', body, maxResponseSize: MAX_DOCUMENT_SIZE } as const;
      const { receipts } = (await this.#pool.fetchDocument(node, 'receipts', `/v1/stamps${this.#formatStampWait('?')}`, request, { receiptCount: body.digests.length })).document;
      receipts.forEach(({ digest }, index) => requireAnswer(`receipts[${index}].digest`, digest, body.digests[index]));
      return receipts;
    });
  }

  /** Returns a time that was certified after the call began. */
  async getTime(): Promise<Receipt> {
    const previous = this.#clock.latest?.receipt;
    const answer = await this.#pool.askNodes(async (node) => {
      const [getMaxAge, nonce] = [startStopwatch(), bytesToHex(randomBytes(NONCE_SIZE))];
      const content = await this.#pool.readResponse(node, `/v1/time?nonce=${nonce}${this.#formatStampWait('&')}`);
      // Fetching handovers must not widen the interval.
      const [receivedAt, latencyMillis] = [performance.now(), node.waitedMillis];
      const { document } = await this.#pool.verifyAnswer('receipt', content, node);
      requireAnswer('nonce', document.nonce, nonce);
      return { receipt: document, receivedAt, getMaxAge, excessLatencyMillis: Math.max(0, latencyMillis - this.#pool.computeMaxTimeLatency()) };
    }, this.#pool.computeMaxTimeLatency());
    const { receipt } = answer;
    if (previous && receipt.time_unix_ms <= previous.time_unix_ms) {
      throw new InconsistentHistoryError(`batch=${receipt.batch} has time=${receipt.time}, expected later than ${previous.time} of batch ${previous.batch}`);
    }
    this.#clock.recordAnswer(answer);
    this.#pool.recordSeenBatch(receipt.batch);
    this.#latestBatch = Math.max(this.#latestBatch, receipt.batch);
    return receipt;
  }

  /** Returns bounds on the present time without a request, or undefined without a recent result of getTime. */
  getInterval(): Interval | undefined {
    return this.#clock.computeInterval(this.#computeTimeAgeLimit());
  }

  /** Calls getTime for about every second batch, and returns once options.signal is aborted. */
  async refreshTime(onError?: (error: unknown) => void): Promise<void> {
    const { signal } = this.#options;
    while (!signal?.aborted) {
      await this.getTime().catch((error) => signal?.aborted || onError?.(error));
      await sleepFor(this.#pool.getParameters().periodMillis / 2, signal).catch(() => undefined);
    }
  }

  /**
   * Tells a current certificate from a replayed one. It returns false if the client has seen the batch that records
   * its seal, if that batch has certainly opened (its slot less the lead), or if only delayed time answers suggest that it has not.
   * Without a recent time that decides this, it requests one.
   * While a watch shows that batches take well over a period, that batch is expected at their pace, by the local clock.
   */
  async confirmCurrent(certificate: Certificate): Promise<boolean> {
    if (this.#isCurrentAtSlowPace(certificate)) return true;
    return this.#checkCurrent(certificate) ?? this.getTime().then(() => this.#checkCurrent(certificate) ?? false);
  }

  /** Verifies the bytes of a saved final seal. It sends a request only if that needs later handovers. */
  async verifySeal(content: Uint8Array): Promise<Seal> {
    return (await this.#pool.verifyAnswer('seal', content)).document;
  }

  /** Returns the text of a file that verifies from the client's genesis or checkpoint alone: the handovers and then documents, one on each line. */
  async encodeWithHandovers(documents: readonly (Certificate | Receipt | Round | Seal)[]): Promise<string> {
    const pool = this.#pool;
    const handovers = [];
    for (const { number } of pool.store.sets.slice(1)) {
      handovers.push(pool.handovers.get(number) ?? await pool.askNodes(async (node) => {
        await pool.fetchHandovers(node, number - 1);
        if (!pool.handovers.has(number)) throw new InvalidAnswerError(`the handover to member set ${number} is missing`);
        return pool.handovers.get(number);
      }));
    }
    return [...handovers, ...documents].map((document) => `${JSON.stringify(document)}\n`).join('');
  }

  /** Returns a client of the firm's gateway at url. token may be the unmodified text of the gateway's token file. */
  openGateway(url: string, token: string): Gateway {
    const remote = new RemoteNode(url);
    return new Gateway(this.#pool, remote, this.#checkToken(remote, token, "token: expected the text of the gateway's token file"));
  }

  /** Returns the token in text, if node may receive it. */
  #checkToken(node: RemoteNode, text: string, syntaxMessage: string): string {
    // fetch would quote a token that is no valid header value.
    if (!/^[!-~]+$/.test(text.trim())) throw new RangeError(syntaxMessage);
    if (!node.isConfidential && !this.#options.allowsCleartextToken) {
      throw new RangeError(`node ${node.url} would receive the token in clear text, expected https or a loopback host`);
    }
    return text.trim();
  }

  /** Passes options.requestTimeoutMillis to a node, less one period for the response, unless the node's default is longer. */
  #formatStampWait(separator: string): string {
    const waitMillis = Math.min((this.#options.requestTimeoutMillis ?? 0) - this.#pool.getParameters().periodMillis, MAX_WAIT_MILLIS);
    return waitMillis > this.#pool.computeStampTimeout() ? formatWait(waitMillis, separator) : '';
  }

  #computeTimeAgeLimit(): number {
    return 4 * this.#pool.computeStampTimeout();
  }

  /** At a slow pace, a time answer would take longer than the seal window, so the present is the local clock's, which no node controls. */
  #isCurrentAtSlowPace({ batch, time_unix_ms: timeUnixMillis }: Certificate): boolean {
    const [{ sealLag, periodMillis }, intervalMillis] = [this.#pool.getParameters(), this.#pool.pace.computeInterval(batch)];
    const ageMillis = Math.max(Date.now(), this.#clock.computeInterval(this.#computeTimeAgeLimit())?.earliestUnixMillis ?? 0) - timeUnixMillis;
    const maxAgeMillis = Math.min((sealLag + 1) * intervalMillis, 2 * this.#pool.computeStampTimeout());
    return intervalMillis > 1.5 * periodMillis && this.#pool.seen.batch < batch + sealLag && ageMillis >= 0 && ageMillis < maxAgeMillis;
  }

  /** Returns undefined if a new time answer could show that certificate is current. */
  #checkCurrent(certificate: Certificate): boolean | undefined {
    const parameters = this.#pool.getParameters();
    const deadlineUnixMillis = certificate.slot_start_unix_ms + computeSealDeadline(parameters);
    return this.#pool.seen.batch < certificate.batch + parameters.sealLag && this.#clock.isBefore(deadlineUnixMillis, this.#computeTimeAgeLimit());
  }

  async #fetchBatch(node: NodeSession, batch: number): Promise<Verified<'certificate'>> {
    const verified = await this.#pool.fetchDocument(node, 'certificate', `/v1/batches/${batch}`);
    requireAnswer('batch', verified.document.batch, batch);
    this.#pool.recordSeenBatch(batch);
    return verified;
  }

  async #fetchSeal(node: NodeSession, batch: number, waitMillis: number): Promise<Seal> {
    const seal = await this.#fetchFinal(node, 'seal', `/v1/batches/${batch}/seal${formatWait(waitMillis)}`);
    requireAnswer('batch', seal.batch, batch);
    this.#pool.recordSeenBatch(seal.certificate_batch);
    return seal;
  }

  async #fetchFinal<Type extends 'round' | 'seal'>(node: NodeSession, type: Type, path: string): Promise<Verified<Type>['document']> {
    const content = await this.#pool.readResponse(node, path);
    if (parseUnverified(content).final === false) throw new NotFinalError(`the ${type} is not final`);
    return (await this.#pool.verifyAnswer(type, content, node)).document;
  }

  #askForFinal<T>(askNode: (node: NodeSession) => Promise<T>): Promise<T | undefined> {
    return this.#pool.askNodes(askNode).catch((error) => {
      if (error instanceof NodesError && error.errors.some((failure) => failure instanceof NotFinalError)) return undefined;
      throw error;
    });
  }
}
