import { bytesToHex, randomBytes } from '@noble/hashes/utils.js';
import { InvalidAnswerError, ProblemError } from './errors.js';
import {
  type FinalEntry, type Gateway, type GatewayStatus, isPermanentFailure, MAX_POST_TIMEOUT_MILLIS, type PostedEntry,
} from './gateway.js';
import { Deadline, sleepFor } from './node.js';
import { MIN_RETRY_DELAY_MILLIS } from './watch.js';

// The order of a producer's entries rests on two rules:
//
// - A request without `after` is the first unanswered one, so all earlier entries are final.
// - Any other request names the random id of its predecessor. A key would not do, because another request may have it.
//   A gateway that knows the id has the whole predecessor, and by induction every earlier entry.
//
// After any failure all unanswered requests are sent again, which their keys make idempotent.

const KEY_PATTERN = /^[ -~]{1,64}$/;
const MAX_DATA_SIZE = 16 << 10;
const DEFAULT_MAX_PENDING_SIZE = 64 << 20;
/** It is added to the size of each entry's data, and covers the key, the answer, and the gateway's state for the entry. */
const ENTRY_OVERHEAD_SIZE = 512;
const MAX_REQUEST_ENTRY_COUNT = 4096;
const MAX_REQUEST_DATA_SIZE = 1 << 20;
const REQUEST_ID_SIZE = 16;
const MAX_IN_FLIGHT_COUNT = 64;
/** The least time between a request and a following one that is not full. */
const LINGER_MILLIS = 50;
/** The time without an answer after which the producer checks that its gateway is alive. */
const PROBE_MILLIS = 2000;
const MAX_RETRY_DELAY_MILLIS = 1000;
const USABLE_STATES = ['ready', 'leaving', 'left'];
const OVERLOAD_CODES = ['overloaded', 'not-final', 'predecessor-unknown'];
/** A gateway in the state left repeats these refusals without end. */
const UNDECIDED_CODES = ['not-final', 'catching-up', 'superseded'];

/** The error of every call after Producer.close, and of the entries that were not answered before it. */
export class ProducerClosedError extends Error {}

export interface ProducerOptions {
  /** Bounds the entries that are not final, each of which counts as its data and 512 bytes. The default is 64 MiB. */
  readonly maxPendingSize?: number;
  /** Receives each failure after which the producer tries again. */
  readonly onFailure?: (error: unknown) => void;
}

export interface PendingEntry {
  /** Returns the entry's position in the stream. After an error the entry may or may not become final. */
  waitForFinality(): Promise<FinalEntry>;
}

/** A promise with its resolving functions, whose rejection need not be observed. */
class Deferred<T> {
  resolve!: (value: T) => void;
  reject!: (error: unknown) => void;
  readonly promise = new Promise<T>((resolve, reject) => {
    [this.resolve, this.reject] = [resolve, reject];
  });

  constructor() {
    this.promise.catch(() => {});
  }
}

/** Consecutive entries, which are sent together in every attempt. */
class ProducerRequest {
  readonly entries: PostedEntry[] = [];
  readonly answer = new Deferred<FinalEntry[]>();
  readonly id = bytesToHex(randomBytes(REQUEST_ID_SIZE));
  dataSize = 0;
  firstAttemptBatch = Infinity;
  isClosed = false;
}

/** One transmission of request. */
interface Attempt {
  readonly request: ProducerRequest;
  readonly controller: AbortController;
  result?: PromiseSettledResult<FinalEntry[]>;
}

/**
 * Makes entries final once each, in the order of the calls of sendEntry. It batches and pipelines them, and repeats its
 * requests at whichever of the firm's gateways is ready. A permanent refusal ends it, so that no entry overtakes a refused one.
 */
export class Producer {
  readonly #gateways: readonly Gateway[];
  readonly #maxPendingSize: number;
  readonly #onFailure: ProducerOptions['onFailure'];
  /** Its reason is the error that has ended the producer. */
  readonly #lifetime = new AbortController();
  /** The unanswered requests, in order. Only the last one can be open. */
  readonly #requests: ProducerRequest[] = [];
  #pendingSize = 0;
  #isSending = false;
  /** It settles once the next request is answered. */
  #progress = new Deferred<void>();
  /** Ends the present wait of sendRequests. */
  #wake = () => {};
  /** It halves when a gateway is overloaded, and grows by 1 with each answer. */
  #inFlightLimit = MAX_IN_FLIGHT_COUNT;
  #retryDelayMillis = 0;
  /** That of the first selected gateway. Keys are unique only for one member id, so a retry at another would be final again. */
  #member: number | undefined;

  readonly #handleAbort = (event: Event) => this.#endProducer((event.target as AbortSignal).reason);

  /** gateways holds the gateways of one firm. The signal of their client ends the producer. */
  constructor(gateways: readonly Gateway[], { maxPendingSize = DEFAULT_MAX_PENDING_SIZE, onFailure }: ProducerOptions = {}) {
    if (gateways.length === 0) throw new TypeError('gateways is empty, expected at least one gateway');
    if (!(maxPendingSize > 0)) throw new RangeError(`maxPendingSize=${maxPendingSize}, expected a positive number of bytes`);
    [this.#gateways, this.#maxPendingSize, this.#onFailure] = [[...gateways], maxPendingSize, onFailure];
    for (const { signal } of gateways) signal?.throwIfAborted();
    for (const { signal } of gateways) signal?.addEventListener('abort', this.#handleAbort);
  }

  /**
   * Appends a copy of entry at once, and resolves when the pending entries are within maxPendingSize. Await it before the next call.
   * firstAttemptBatch is a batch before which entry cannot be final, such as waitForNextBatch before its first attempt.
   */
  async sendEntry({ key, data }: PostedEntry, firstAttemptBatch: number): Promise<PendingEntry> {
    this.#lifetime.signal.throwIfAborted();
    if (typeof key !== 'string' || !KEY_PATTERN.test(key)) {
      throw new TypeError(`key=${JSON.stringify(key)}, expected 1 to 64 printable ASCII characters`);
    } else if (!(data instanceof Uint8Array) || data.length > MAX_DATA_SIZE) {
      throw new TypeError(`data of key=${JSON.stringify(key)}: expected a Uint8Array of at most ${MAX_DATA_SIZE} bytes`);
    } else if (!Number.isSafeInteger(firstAttemptBatch) || firstAttemptBatch < 0) {
      throw new TypeError(`firstAttemptBatch=${firstAttemptBatch}, expected a batch number`);
    }
    let request = this.#requests.at(-1);
    if (!request || request.isClosed) this.#requests.push(request = new ProducerRequest());
    const { entries, answer } = request;
    const index = entries.push({ key, data: new Uint8Array(data) }) - 1;
    request.dataSize += data.length;
    request.firstAttemptBatch = Math.min(request.firstAttemptBatch, firstAttemptBatch);
    request.isClosed = entries.length === MAX_REQUEST_ENTRY_COUNT || request.dataSize >= MAX_REQUEST_DATA_SIZE;
    this.#pendingSize += data.length + ENTRY_OVERHEAD_SIZE;
    if (!this.#isSending) this.#runPipelines().catch((error) => this.#endProducer(error));
    else if (request.isClosed || index === 0) this.#wake();
    while (this.#pendingSize > this.#maxPendingSize) await this.#progress.promise;
    return { waitForFinality: async () => (await answer.promise)[index] as FinalEntry };
  }

  /** Resolves once every entry that was sent before the call is final. After the producer has ended, it throws the cause. */
  async flushEntries(): Promise<void> {
    this.#lifetime.signal.throwIfAborted();
    await this.#requests.at(-1)?.answer.promise;
  }

  /** Returns the firstAttemptBatch for entries that have never been posted, once a gateway is ready. Store it with them first. */
  async waitForNextBatch(): Promise<number> {
    for (;;) {
      try {
        return (await this.#selectGateway()).status.applied_batch + 1;
      } catch (error) {
        await this.#waitBeforeRetry(error);
      }
    }
  }

  /** Ends the producer without waiting for finality. Entries that a gateway has queued may still become final. */
  close(): void {
    this.#endProducer(new ProducerClosedError('the producer is closed'));
  }

  #endProducer(error: unknown): void {
    this.#lifetime.abort(error);
    for (const { signal } of this.#gateways) signal?.removeEventListener('abort', this.#handleAbort);
    for (const { answer } of this.#requests.splice(0)) answer.reject(this.#lifetime.signal.reason);
    this.#progress.reject(this.#lifetime.signal.reason);
    this.#wake();
  }

  /** Runs while requests are unanswered, so that an idle producer holds no timer. It throws what ends the producer. */
  async #runPipelines(): Promise<void> {
    this.#isSending = true;
    while (this.#requests.length > 0) {
      let hasLeft = false;
      try {
        const { gateway, status } = await this.#selectGateway();
        hasLeft = status.state === 'left';
        await this.#sendRequests(gateway);
      } catch (error) {
        if (hasLeft && error instanceof ProblemError && UNDECIDED_CODES.includes(error.code)) {
          throw new Error("the member has left, and only another member's stream shows the outcome of the unanswered entries", {
            cause: error,
          });
        }
        const isOverloaded = error instanceof ProblemError && OVERLOAD_CODES.includes(error.code);
        if (isOverloaded) this.#inFlightLimit = Math.max(1, this.#inFlightLimit >> 1);
        await this.#waitBeforeRetry(error);
      }
    }
    this.#isSending = false;
  }

  /** Throws unless a retry after error can succeed. */
  async #waitBeforeRetry(error: unknown): Promise<void> {
    this.#lifetime.signal.throwIfAborted();
    if (isPermanentFailure(error)) throw error;
    this.#onFailure?.(error);
    this.#retryDelayMillis = Math.min(Math.max(2 * this.#retryDelayMillis, MIN_RETRY_DELAY_MILLIS), MAX_RETRY_DELAY_MILLIS);
    await sleepFor(this.#retryDelayMillis, this.#lifetime.signal);
  }

  /** Asks all gateways at once, and returns the first that passes checkGateway. Its error is permanent only if each one's is. */
  async #selectGateway(): Promise<{ gateway: Gateway; status: GatewayStatus }> {
    const selection = new Deadline(this.#lifetime.signal);
    try {
      const checks = this.#gateways.map(async (gateway) => ({ gateway, status: await this.#checkGateway(gateway, selection.signal) }));
      return await Promise.any(checks);
    } catch (error) {
      const { errors } = error as AggregateError;
      throw errors.every(isPermanentFailure) ? errors[0] : new AggregateError(errors, `no gateway is ready: ${errors.join('; ')}`);
    } finally {
      selection.releaseResources();
    }
  }

  /** Returns the status of gateway, unless that is of another member or would answer a post with 503. */
  async #checkGateway(gateway: Gateway, signal: AbortSignal): Promise<GatewayStatus> {
    const status = await gateway.getStatus(signal);
    if (!USABLE_STATES.includes(status.state)) throw new Error(`gateway has state=${status.state} reason=${status.reason}, expected ready`);
    this.#member ??= status.member;
    if (status.member !== this.#member) {
      throw new InvalidAnswerError(`gateway has member=${status.member}, expected ${this.#member}, that of the producer's first gateway`);
    }
    return status;
  }

  /** Sends requests to gateway until all are answered, or throws the first failure in their order. */
  async #sendRequests(gateway: Gateway): Promise<void> {
    const inFlight: Attempt[] = [];
    let [lingerEnd, probeDue] = [0, performance.now() + PROBE_MILLIS];
    try {
      while (this.#requests.length > 0) {
        const [result, next, now] = [inFlight[0]?.result, this.#findNextRequest(inFlight), performance.now()];
        if (result?.status === 'rejected') {
          throw result.reason;
        } else if (result) {
          inFlight.shift();
          this.#recordAnswer(result.value);
          probeDue = now + PROBE_MILLIS;
        } else if (next && (next.isClosed || now >= lingerEnd)) {
          inFlight.push(this.#startAttempt(gateway, next, inFlight));
          lingerEnd = performance.now() + LINGER_MILLIS;
        } else if (now >= probeDue) {
          await this.#checkGateway(gateway, this.#lifetime.signal).catch((cause) => {
            throw new Error(`status during a wait: ${cause}`, { cause }); // This gateway's refusal does not rule out the others.
          });
          probeDue = performance.now() + PROBE_MILLIS;
        } else {
          await this.#waitForEvent(Math.min(probeDue, next ? lingerEnd : Infinity) - now);
        }
      }
    } finally {
      for (const { controller } of inFlight) controller.abort();
    }
  }

  /** Returns the request that follows inFlight, unless that must wait for an answer. */
  #findNextRequest(inFlight: readonly Attempt[]): ProducerRequest | undefined {
    return inFlight.length >= this.#inFlightLimit ? undefined : this.#requests[inFlight.length];
  }

  #startAttempt(gateway: Gateway, request: ProducerRequest, inFlight: readonly Attempt[]): Attempt {
    request.isClosed = true;
    const attempt: Attempt = { request, controller: new AbortController() };
    const post = gateway.postOnce(request.entries, {
      firstAttemptBatch: request.firstAttemptBatch, id: request.id, after: inFlight.at(-1)?.request.id,
      transferMillis: MAX_POST_TIMEOUT_MILLIS, signal: attempt.controller.signal,
    });
    void Promise.allSettled([post]).then(([result]) => {
      attempt.result = result as PromiseSettledResult<FinalEntry[]>;
      this.#wake();
    });
    return attempt;
  }

  #recordAnswer(states: FinalEntry[]): void {
    const request = this.#requests.shift() as ProducerRequest;
    this.#pendingSize -= request.dataSize + request.entries.length * ENTRY_OVERHEAD_SIZE;
    [this.#inFlightLimit, this.#retryDelayMillis] = [Math.min(MAX_IN_FLIGHT_COUNT, this.#inFlightLimit + 1), 0];
    request.entries.length = 0; // A PendingEntry must not retain the data.
    request.answer.resolve(states);
    this.#progress.resolve();
    this.#progress = new Deferred();
  }

  async #waitForEvent(timeoutMillis: number): Promise<void> {
    const event = new Deferred<void>();
    const timer = setTimeout(this.#wake = event.resolve, timeoutMillis);
    await event.promise;
    clearTimeout(timer);
  }
}
