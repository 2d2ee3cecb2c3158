import { concatBytes, utf8ToBytes } from '@noble/hashes/utils.js';
import { InvalidAnswerError, ProblemError, StatusError, TimeoutError } from './errors.js';

export const MAX_RESPONSE_SIZE = 64 << 10;

export interface ApiRequest {
  readonly method?: 'GET' | 'PUT' | 'POST';
  /** A Uint8Array holds JSON that is already encoded. */
  readonly body?: object;
  readonly token?: string;
  readonly maxResponseSize?: number;
  /** Asks a gateway for 202 instead of a wait for finality. */
  readonly isAsync?: boolean;
  /** Keeps later requests off this one's connection, so that a load balancer selects their node again. Browsers ignore it. */
  readonly closesConnection?: boolean;
}

/** An abort signal that follows parent, and a timeout that can be restarted. */
export class Deadline {
  readonly #controller = new AbortController();
  readonly signal: AbortSignal = this.#controller.signal;
  #timer: ReturnType<typeof setTimeout> | undefined;

  constructor(parent: AbortSignal | undefined) {
    parent?.throwIfAborted();
    const followParent = () => this.#controller.abort(parent?.reason);
    parent?.addEventListener('abort', followParent);
    // Node 20 holds the signal option of addEventListener only weakly, so a collection would leave the listener in place.
    this.signal.addEventListener('abort', () => parent?.removeEventListener('abort', followParent));
  }

  startTimer(timeoutMillis: number, message = `no answer within ${timeoutMillis} ms`): void {
    this.#timer = setTimeout(() => this.#controller.abort(new TimeoutError(message)), timeoutMillis);
  }

  abortWithReason(reason: Error): void {
    this.#controller.abort(reason);
  }

  stopTimer(): void {
    clearTimeout(this.#timer);
  }

  /** Ends the request that uses signal, if it is still in progress. */
  releaseResources(): void {
    this.stopTimer();
    this.#controller.abort();
  }
}

export async function sleepFor(durationMillis: number, signal: AbortSignal | undefined): Promise<void> {
  const deadline = new Deadline(signal);
  deadline.startTimer(durationMillis);
  await new Promise((resolve) => deadline.signal.addEventListener('abort', resolve));
  deadline.releaseResources();
  signal?.throwIfAborted();
}

/** Settles like promise, or rejects once signal is aborted. */
function raceWithSignal<T>(promise: Promise<T>, signal: AbortSignal): Promise<T> {
  return new Promise((resolve, reject) => {
    const rejectWithReason = () => reject(signal.reason);
    if (signal.aborted) rejectWithReason();
    signal.addEventListener('abort', rejectWithReason);
    void promise.then(resolve, reject).finally(() => signal.removeEventListener('abort', rejectWithReason));
  });
}

/** In Node 20, the read of a body with a wrong Content-Encoding never settles, even after signal has aborted the request. */
export async function* readChunks(response: Response, signal: AbortSignal): AsyncGenerator<Uint8Array> {
  const reader = response.body?.getReader();
  for (let chunk; (chunk = reader && (await raceWithSignal(reader.read(), signal)).value);) yield chunk;
}

async function readLimited(response: Response, maxSize: number, signal: AbortSignal): Promise<Uint8Array> {
  const chunks: Uint8Array[] = [];
  let size = 0;
  for await (const chunk of readChunks(response, signal)) {
    if ((size += chunk.length) > maxSize) throw new InvalidAnswerError(`the response exceeds the limit of ${maxSize} bytes`);
    if (chunks.push(chunk) === 1024) chunks.push(concatBytes(...chunks.splice(0)));
  }
  return concatBytes(...chunks);
}

/** Returns the keys of an unverified JSON object, or none if content is not one. */
export function parseUnverified(content: Uint8Array): Record<string, unknown> {
  try {
    return Object(JSON.parse(new TextDecoder().decode(content)));
  } catch {
    return {};
  }
}

/** The HTTP API of one node. It verifies nothing. */
export class RemoteNode {
  /** It has no user name or password, so errors may contain it. */
  readonly url: string;
  /** Whether a request is encrypted or stays on this machine. */
  readonly isConfidential: boolean;
  readonly #basicAuthorization: string | undefined;
  /** Whether the last request with a token got 503. Behind a load balancer, its connection may lead to a standby. */
  #isTokenCallRefused = false;

  constructor(text: string) {
    const url = URL.canParse(text) ? new URL(text) : undefined;
    if (!url || !/^https?:$/.test(url.protocol) || /[?#]/.test(text) || url.pathname.includes('@')) {
      throw new TypeError('node URL: expected an http or https URL without a query, such as http://127.0.0.1:7001, with any password percent-encoded');
    }
    this.url = url.origin + url.pathname.replace(/\/+$/, '');
    this.isConfidential = url.protocol === 'https:' || /^(localhost|127(\.\d+){3}|\[::1\])$/.test(url.hostname);
    const credentials = utf8ToBytes(decodeURIComponent(`${url.username}:${url.password}`));
    this.#basicAuthorization = credentials.length > 1 ? `Basic ${btoa(String.fromCharCode(...credentials))}` : undefined;
  }

  /** Returns a response with status 200, or with 202 if isAsync. */
  async sendRequest(path: string, { method = 'GET', body, token, closesConnection, isAsync }: ApiRequest, signal: AbortSignal): Promise<Response> {
    const authorization = token ? `Bearer ${token}` : this.#basicAuthorization;
    const headers = {
      prefer: isAsync ? 'respond-async' : 'omit-seals', ...(authorization && { authorization }), ...(body && { 'content-type': 'application/json' }),
      ...((closesConnection || (token && this.#isTokenCallRefused)) && { connection: 'close' }),
    };
    const encodedBody = body instanceof Uint8Array ? body as Uint8Array<ArrayBuffer> : body && JSON.stringify(body);
    const response = await fetch(this.url + path, { method, headers, body: encodedBody ?? null, redirect: 'manual', signal });
    if (token) this.#isTokenCallRefused = response.status === 503;
    if (response.status === 200 || (isAsync && response.status === 202)) return response;
    const { type, detail } = parseUnverified(await readLimited(response, MAX_RESPONSE_SIZE, signal).catch(() => new Uint8Array()));
    if (typeof type !== 'string') throw new StatusError(response.status);
    throw new ProblemError(response.status, type.replace('urn:laketon:problem:', ''), typeof detail === 'string' ? detail : '');
  }
}

/** The total time for which verifying new handovers has blocked this thread. */
let totalBlockedMillis = 0;

/** Extends the timeout of each request in progress by durationMillis, in which it could not proceed. */
export function recordBlockedTime(durationMillis: number): void {
  totalBlockedMillis += durationMillis;
}

/** The requests of one call to one node, which share one timeout. */
export class NodeSession {
  /** The time between requests does not count, because verifying an old network's handovers takes longer than any timeout. */
  waitedMillis = 0;
  /** The part of waitedMillis that recordBlockedTime has excluded from the timeout. */
  #blockedMillis = 0;

  constructor(readonly remote: RemoteNode, readonly signal: AbortSignal | undefined) {}

  async readResponse(path: string, request: ApiRequest, timeoutMillis: number): Promise<Uint8Array> {
    return this.waitForResult(timeoutMillis, async (signal) => readLimited(await this.remote.sendRequest(path, request, signal), request.maxResponseSize ?? MAX_RESPONSE_SIZE, signal));
  }

  /** Gives getResult the part of timeoutMillis that the session has not used. */
  async waitForResult<T>(timeoutMillis: number, getResult: (signal: AbortSignal) => Promise<T>): Promise<T> {
    const [deadline, startedAt] = [new Deadline(this.signal), performance.now()];
    const initialBlockedMillis = totalBlockedMillis;
    let timer: ReturnType<typeof setTimeout> | undefined;
    const startTimer = (durationMillis: number, blockedMillis = totalBlockedMillis) => {
      timer = setTimeout(() => {
        if (totalBlockedMillis === blockedMillis) deadline.abortWithReason(new TimeoutError(`no answer within ${timeoutMillis} ms`));
        else startTimer(Math.min(totalBlockedMillis - blockedMillis, durationMillis));
      }, durationMillis);
    };
    startTimer(Math.max(0, timeoutMillis - Math.max(0, this.waitedMillis - this.#blockedMillis)));
    try {
      return await raceWithSignal(getResult(deadline.signal), deadline.signal);
    } finally {
      this.waitedMillis += performance.now() - startedAt;
      this.#blockedMillis += totalBlockedMillis - initialBlockedMillis;
      clearTimeout(timer);
      deadline.releaseResources();
    }
  }
}
