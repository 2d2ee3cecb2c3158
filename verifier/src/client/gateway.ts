import { bytesToHex, hexToBytes } from '@noble/hashes/utils.js';
import type { EntryProof } from './documents.js';
import { InvalidAnswerError, ProblemError } from './errors.js';
import { type NodePool, requireAnswer } from './node-pool.js';
import { type ApiRequest, Deadline, MAX_RESPONSE_SIZE, readChunks, type RemoteNode, sleepFor } from './node.js';
import { MIN_RETRY_DELAY_MILLIS } from './watch.js';

const MAX_ENTRIES_RESPONSE_SIZE = 8 << 20;

export interface PostedEntry {
  /** 1 to 64 printable ASCII characters that identify the entry within its firm. */
  readonly key: string;
  readonly data: Uint8Array;
}

export type EntryState = { readonly key: string } & (
  { readonly status: 'pending' | 'dropped'; readonly batch: null; readonly index: null } | { readonly status: 'final'; readonly batch: number; readonly index: number });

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

  /**
   * Returns the state of each entry once all are on the gateway's disk. It repeats the request, which the keys make idempotent,
   * while the gateway is unreachable or overloaded. firstAttemptBatch is applied_batch from before any of entries was first posted.
   */
  async postEntries(entries: readonly PostedEntry[], firstAttemptBatch?: number): Promise<EntryState[]> {
    const body = { entries: entries.map(({ key, data }) => ({ key, data: bytesToHex(data) })), first_attempt_batch: firstAttemptBatch };
    for (;;) {
      try {
        const answer = await this.#fetchReport<{ entries?: EntryState[] }>('/v1/entries', { method: 'POST', body });
        requireAnswer('entries.length', answer.entries?.length, entries.length);
        entries.forEach(({ key }, index) => requireAnswer(`entries[${index}].key`, answer.entries?.[index]?.key, key));
        return answer.entries ?? [];
      } catch (error) {
        await this.#waitBeforeRetry(error);
      }
    }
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
  getEntry(key: string): Promise<EntryState> {
    return this.#fetchReport(`/v1/entries?key=${encodeURIComponent(key)}`);
  }

  getStatus(): Promise<GatewayStatus> {
    return this.#fetchReport('/v1/status');
  }

  /** Returns a verified proof. It exists about four periods after its entry is final, and the gateway waits for up to waitMillis. */
  async getProof(batch: number, index: number, waitMillis = 5000): Promise<EntryProof> {
    const path = `/v1/batches/${batch}/entries/${index}/proof?wait=${Math.floor(waitMillis)}ms`;
    const { document } = await this.#pool.verifyAnswer('entry_proof', await this.#readResponse(path, {}, waitMillis));
    requireAnswer('batch', document.batch, batch);
    requireAnswer('index', document.index, index);
    return document;
  }

  #readResponse(path: string, request: ApiRequest, waitMillis = 0): Promise<Uint8Array> {
    const timeoutMillis = this.#pool.computeRequestTimeout() + waitMillis;
    return this.#pool.openSession(this.#remote).readResponse(path, { ...request, token: this.#token, maxResponseSize: MAX_ENTRIES_RESPONSE_SIZE }, timeoutMillis);
  }

  async #fetchReport<T>(path: string, request: ApiRequest = {}): Promise<T> {
    return parseAnswer(new TextDecoder().decode(await this.#readResponse(path, request)));
  }

  /** Throws error unless a retry can succeed. */
  async #waitBeforeRetry(error: unknown): Promise<void> {
    if (error instanceof InvalidAnswerError || (error instanceof ProblemError && error.status < 500)) throw error;
    await sleepFor(MIN_RETRY_DELAY_MILLIS, this.#pool.options.signal);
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
