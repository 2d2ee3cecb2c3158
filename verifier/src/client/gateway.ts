import { abytes, hexToBytes } from '@noble/hashes/utils.js';
import type { EntryProof } from './documents.js';
import { encodeEntriesBody } from './entries-body.js';
import { InvalidAnswerError, ProblemError, StatusError, TimeoutError } from './errors.js';
import { type NodePool, requireAnswer } from './node-pool.js';
import { type ApiRequest, Deadline, MAX_RESPONSE_SIZE, NodeSession, readChunks, type RemoteNode, sleepFor } from './node.js';
import { MIN_RETRY_DELAY_MILLIS } from './watch.js';

const MAX_ENTRIES_RESPONSE_SIZE = 8 << 20;
/** It limits the time for the transfer of a POST. A gateway reads a request for at most this long. */
export const MAX_POST_TIMEOUT_MILLIS = 30_000;
/** The gateway's longest waits for `after`, and for finality. */
const PREDECESSOR_TIMEOUT_MILLIS = 5000;
const FINALITY_TIMEOUT_MILLIS = 20_000;
/** A proxy's statuses for a timeout and a rate limit. */
const TRANSIENT_STATUSES = [408, 429];

export interface PostedEntry {
  /** 1 to 64 printable ASCII characters that identify the entry within its firm. */
  readonly key: string;
  readonly data: Uint8Array;
}

/** The position of an entry in the stream. sequence counts the firm's earlier entries. */
export interface FinalEntry {
  readonly key: string;
  readonly status: 'final';
  readonly batch: number;
  readonly index: number;
  readonly sequence: number;
}

export type EntryState = FinalEntry | {
  readonly key: string; readonly status: 'pending' | 'undecided' | 'dropped';
  readonly batch: null; readonly index: null; readonly sequence: null;
};

interface PostOptions {
  readonly firstAttemptBatch: number | undefined;
  readonly id?: string;
  /** The id of the request behind which the gateway queues the entries. */
  readonly after?: string | undefined;
  readonly isAsync?: boolean;
  /** The timeout beyond the gateway's own waits. */
  readonly transferMillis: number;
  readonly signal?: AbortSignal;
}

export interface StreamEntry extends PostedEntry {
  readonly batch: number;
  readonly index: number;
  readonly member: number;
  readonly sequence: number;
}

export interface EntryBatch {
  readonly batch: number;
  readonly time: string;
  readonly status: 'sealed' | 'void' | 'invalid';
  readonly stream_hash: string;
  readonly entries: readonly StreamEntry[];
}

export interface GatewayStatus {
  readonly state: string;
  readonly reason?: string;
  readonly member: number;
  readonly applied_batch: number;
  readonly first_batch: number;
  readonly key_floor_batch: number;
  readonly pending_count: number;
  readonly peer_count: number;
}

function parseAnswer(text: string) {
  try {
    const answer = Object(JSON.parse(text));
    return answer.type === 'entry' ? { ...answer, data: hexToBytes(answer.data) } : answer;
  } catch (cause) {
    throw new InvalidAnswerError("the gateway's answer is malformed", { cause });
  }
}

/** Reports whether a repetition of the gateway call that has failed with error cannot succeed. */
export function isPermanentFailure(error: unknown): boolean {
  const isRefusal = error instanceof ProblemError || (error instanceof StatusError && !TRANSIENT_STATUSES.includes(error.status));
  return error instanceof InvalidAnswerError || (isRefusal && error.status < 500);
}

/** Calls the firm's own gateway. Of its answers, only a proof is verified. Client.openGateway creates one. */
export class Gateway {
  readonly #pool: NodePool;
  readonly #remote: RemoteNode;
  readonly #token: string;

  constructor(pool: NodePool, remote: RemoteNode, token: string) {
    this.#pool = pool;
    this.#remote = remote;
    this.#token = token;
  }

  /** The signal of the client, which ends every call that has no signal of its own. */
  get signal(): AbortSignal | undefined {
    return this.#pool.options.signal;
  }

  /**
   * Returns the batch after the last one in the stream, once the gateway has caught up.
   * Store it with a new entry before the first post, and pass it as the firstAttemptBatch of every attempt.
   */
  async waitForNextBatch(): Promise<number> {
    for (let failure; ;) {
      try {
        const { state, applied_batch: appliedBatch } = await this.getStatus();
        if (state === 'catching-up') throw new Error(`gateway has state=${state} applied_batch=${appliedBatch}`);
        return appliedBatch + 1;
      } catch (error) {
        failure = await this.#waitBeforeRetry(error, failure);
      }
    }
  }

  /**
   * Returns the position of each entry once all are final. It repeats the request, which the keys make idempotent, while the gateway is
   * unreachable or refuses temporarily. firstAttemptBatch is from before any of entries was first posted.
   * For a flow of entries, use a Producer.
   */
  async postEntries(entries: readonly PostedEntry[], firstAttemptBatch?: number): Promise<FinalEntry[]> {
    return await this.#retryPost(entries, firstAttemptBatch, false) as FinalEntry[];
  }

  /** Is like postEntries, but returns once the gateway has queued the entries. Those that are not final can still be lost. */
  queueEntries(entries: readonly PostedEntry[], firstAttemptBatch?: number): Promise<EntryState[]> {
    return this.#retryPost(entries, firstAttemptBatch, true);
  }

  async #retryPost(entries: readonly PostedEntry[], firstAttemptBatch: number | undefined, isAsync: boolean): Promise<EntryState[]> {
    const copies = entries.map(({ key, data }) => ({ key, data: new Uint8Array(abytes(data)) }));
    for (let failure, transferMillis = this.#pool.computeRequestTimeout(); ;) {
      try {
        return await this.postOnce(copies, { firstAttemptBatch, isAsync, transferMillis });
      } catch (error) {
        // On a slow link, the upload itself can exceed the timeout.
        if (error instanceof TimeoutError) transferMillis = Math.max(transferMillis, Math.min(2 * transferMillis, MAX_POST_TIMEOUT_MILLIS));
        failure = await this.#waitBeforeRetry(error, failure);
      }
    }
  }

  /** @internal Sends one request. Unless isAsync, every returned state is final. */
  async postOnce(entries: readonly PostedEntry[], options: PostOptions): Promise<EntryState[]> {
    const { firstAttemptBatch, id, after, isAsync = false, transferMillis, signal } = options;
    const body = encodeEntriesBody(entries, { first_attempt_batch: firstAttemptBatch, id, after });
    const timeoutMillis = transferMillis + (isAsync ? 0 : FINALITY_TIMEOUT_MILLIS) + (after ? PREDECESSOR_TIMEOUT_MILLIS : 0);
    const request = { method: 'POST', body, isAsync } as const;
    const answer = await this.#fetchReport<{ entries?: EntryState[] }>('/v1/entries', signal, request, timeoutMillis);
    requireAnswer('entries.length', answer.entries?.length, entries.length);
    entries.forEach(({ key }, index) => {
      const state = answer.entries?.[index];
      requireAnswer(`entries[${index}].key`, state?.key, key);
      if (!isAsync && (state?.status !== 'final' || typeof state.sequence !== 'number')) {
        throw new InvalidAnswerError(
          `key=${key} has status=${state?.status}, expected final with a sequence; the gateway may be of an earlier release`);
      }
    });
    return answer.entries ?? [];
  }

  /** Yields every batch from fromBatch on, in order, exactly once and without gaps. It reconnects when the stream fails. */
  async *readStream(fromBatch: number): AsyncGenerator<EntryBatch, void> {
    for (let batch = fromBatch; ;) {
      let entries: StreamEntry[] = [];
      try {
        for await (const text of this.#readLines(`/v1/stream?from_batch=${batch}`)) {
          const line = parseAnswer(text);
          if (line.type !== 'entry' && line.type !== 'batch') continue;
          requireAnswer('batch', line.batch, batch);
          if (line.type === 'entry') {
            requireAnswer('index', line.index, entries.length);
            entries.push(line);
          } else {
            requireAnswer('entry_count', line.entry_count, entries.length);
            yield { ...line, entries };
            [batch, entries] = [batch + 1, []];
          }
        }
        throw new Error('the stream has ended');
      } catch (error) {
        await this.#waitBeforeRetry(error);
      }
    }
  }

  /** Returns the state of the firm's own entry with key. */
  getEntry(key: string, signal?: AbortSignal): Promise<EntryState> {
    return this.#fetchReport(`/v1/entries?key=${encodeURIComponent(key)}`, signal);
  }

  getStatus(signal?: AbortSignal): Promise<GatewayStatus> {
    return this.#fetchReport('/v1/status', signal);
  }

  /** Returns a verified proof. It exists about four periods after its entry is final, and the gateway waits for up to waitMillis. */
  async getProof(batch: number, index: number, waitMillis = 5000): Promise<EntryProof> {
    const path = `/v1/batches/${batch}/entries/${index}/proof?wait=${Math.floor(waitMillis)}ms`;
    const content = await this.#readResponse(path, undefined, {}, this.#pool.computeRequestTimeout() + waitMillis);
    const { document } = await this.#pool.verifyAnswer('entry_proof', content);
    requireAnswer('batch', document.batch, batch);
    requireAnswer('index', document.index, index);
    return document;
  }

  /** signal replaces the client's. */
  #readResponse(path: string, signal: AbortSignal | undefined, request: ApiRequest, timeoutMillis: number): Promise<Uint8Array> {
    const session = new NodeSession(this.#remote, signal ?? this.signal);
    return session.readResponse(path, { ...request, token: this.#token, maxResponseSize: MAX_ENTRIES_RESPONSE_SIZE }, timeoutMillis);
  }

  async #fetchReport<T>(
    path: string, signal?: AbortSignal, request: ApiRequest = {}, timeoutMillis = this.#pool.computeRequestTimeout(),
  ): Promise<T> {
    return parseAnswer(new TextDecoder().decode(await this.#readResponse(path, signal, request, timeoutMillis)));
  }

  /**
   * Throws error unless a retry can succeed, and otherwise returns it. If the signal ends a call
   * after a failure, the thrown error has the name of the signal's reason, and that failure as its cause.
   */
  async #waitBeforeRetry(error: unknown, previousFailure?: unknown): Promise<unknown> {
    const { signal } = this.#pool.options;
    if (isPermanentFailure(error)) throw error;
    await sleepFor(MIN_RETRY_DELAY_MILLIS, signal).catch((reason) => {
      const cause = error === reason ? previousFailure : error;
      throw cause === undefined || !(reason instanceof Error) ? reason : Object.assign(new Error(reason.message, { cause }), { name: reason.name });
    });
    return error;
  }

  /** Fails if the gateway sends nothing for the request timeout. */
  async *#readLines(path: string): AsyncGenerator<string> {
    const [deadline, decoder, timeoutMillis] = [new Deadline(this.#pool.options.signal), new TextDecoder(), this.#pool.computeRequestTimeout()];
    try {
      let partialLine = '';
      deadline.startTimer(timeoutMillis);
      for await (const chunk of readChunks(await this.#remote.sendRequest(path, { token: this.#token }, deadline.signal), deadline.signal)) {
        deadline.stopTimer();
        const lines = (partialLine + decoder.decode(chunk, { stream: true })).split('\n');
        partialLine = lines.pop() ?? '';
        yield* lines;
        if (partialLine.length > MAX_RESPONSE_SIZE) throw new InvalidAnswerError(`a line exceeds the limit of ${MAX_RESPONSE_SIZE} bytes`);
        deadline.startTimer(timeoutMillis);
      }
    } finally {
      deadline.releaseResources();
    }
  }
}
