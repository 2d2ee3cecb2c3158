import assert from 'node:assert/strict';
import { readFileSync } from 'node:fs';
import { join } from 'node:path';
import { test, type TestContext } from 'node:test';
import { setTimeout as sleepFor } from 'node:timers/promises';
import { Client, Producer, ProducerClosedError, type ProducerOptions } from '../src/client/index.js';
import { verifyGenesis } from '../src/index.js';
import { REPOSITORY_DIRECTORY, requireValid } from './support.js';

const { store } = requireValid(verifyGenesis(readFileSync(join(REPOSITORY_DIRECTORY, 'testdata/entry-proofs/genesis.json'))));
const TIMEOUT = { timeout: 60_000 };

interface PostBody {
  entries: { key: string; data: string }[];
  first_attempt_batch: number;
  id: string;
  after?: string;
}

const buildProblem = (status: number, code: string) => Response.json({ type: `urn:laketon:problem:${code}` }, { status });

async function waitUntil(condition: () => boolean, signal?: AbortSignal): Promise<void> {
  while (!condition()) await sleepFor(2, undefined, signal && { signal });
}

/** Stands for the gateways a and b of a firm, with a queue in memory. The one that is not active is superseded. */
class GatewayModel {
  pending: string[] = [];
  readonly final: string[] = [];
  readonly posts: PostBody[] = [];
  readonly queuedIds = new Set<string>();
  activeHost = 'a';
  silentHost = '';
  hasLeft = false;
  members: Record<string, number> = { a: 1, b: 1 };
  conflictingKey = '';
  getArrivalMillis = (_: PostBody) => 0;

  finalizeKeys(count = Infinity): void {
    this.final.push(...this.pending.splice(0, count));
  }

  hasKey(key: string): boolean {
    return this.final.includes(key) || this.pending.includes(key);
  }

  hasPredecessor(after: string | undefined): boolean {
    return after === undefined || this.hasKey(after) || this.queuedIds.has(after);
  }

  discardPending(activeHost: string): void {
    [this.pending, this.activeHost] = [[], activeHost];
    this.queuedIds.clear();
  }

  async answerRequest({ host, pathname }: URL, body: unknown, signal: AbortSignal): Promise<Response> {
    const waitAtHost = (condition: () => boolean) => waitUntil(() => host !== this.silentHost && condition(), signal);
    await waitAtHost(() => true);
    const isActive = host === this.activeHost;
    const state = isActive ? 'ready' : 'superseded';
    const status = { state: this.hasLeft ? 'left' : state, member: this.members[host], applied_batch: 6 };
    if (pathname === '/v1/status') return Response.json(status);
    if (!isActive) return buildProblem(503, 'superseded');
    const posted: PostBody = JSON.parse(new TextDecoder().decode(body as Uint8Array));
    const keys = posted.entries.map(({ key }) => key);
    this.posts.push(posted);
    await sleepFor(this.getArrivalMillis(posted));
    await waitAtHost(() => this.hasPredecessor(posted.after));
    if (!this.hasPredecessor(posted.after)) return buildProblem(503, 'predecessor-unknown');
    if (keys.includes(this.conflictingKey)) return buildProblem(409, 'key-conflict');
    for (const key of keys) if (!this.hasKey(key)) this.pending.push(key);
    this.queuedIds.add(posted.id);
    await waitAtHost(() => !keys.some((key) => this.pending.includes(key)));
    if (!keys.every((key) => this.final.includes(key))) return buildProblem(503, 'not-final');
    return Response.json({ entries: keys.map((key) => ({ key, status: 'final', batch: 7, index: 0, sequence: this.final.indexOf(key) })) });
  }
}

function startProducer(context: TestContext, options: ProducerOptions = {}, signal?: AbortSignal) {
  const model = new GatewayModel();
  context.mock.method(globalThis, 'fetch', (url: string, init: RequestInit) =>
    model.answerRequest(new URL(url), init.body, init.signal as AbortSignal));
  const client = new Client(store, ['https://node.invalid'], { requestTimeoutMillis: 1000, ...(signal && { signal }) });
  const producer = new Producer(['a', 'b'].map((host) => client.openGateway(`https://${host}`, 'secret')), options);
  context.after(() => producer.close());
  const startFinality = () => {
    const timer = setInterval(() => model.finalizeKeys(), 5);
    context.after(() => clearInterval(timer));
  };
  const sendKey = (key: string, dataSize = 0) => producer.sendEntry({ key, data: new Uint8Array(dataSize) }, 1);
  return { model, producer, startFinality, sendKey };
}

test('a producer keeps the order with repeated keys, reordered requests and emptied queues', TIMEOUT, async (context) => {
  const { model, producer, sendKey, startFinality } = startProducer(context);
  let state = 1;
  const drawNumber = (limit: number) => (state = (state * 48271) % 0x7fffffff) % limit;
  model.getArrivalMillis = () => (model.posts.length * 61) % 150;
  const [expected, finals] = [new Array<string>(), new Array<Promise<{ sequence: number }>>()];
  while (expected.length < 80) {
    const key = `${expected.length}`;
    expected.push(key);
    finals.push((await sendKey(key)).waitForFinality());
    const action = drawNumber(16);
    if (action < 3) await sendKey(`${drawNumber(expected.length)}`);
    else if (action === 3) model.discardPending(drawNumber(2) ? 'a' : 'b');
    else if (action < 9) model.finalizeKeys(drawNumber(20));
    await sleepFor(30);
  }
  startFinality();
  await producer.flushEntries();
  assert.deepEqual(model.final, expected);
  assert.deepEqual((await Promise.all(finals)).map(({ sequence }) => `${sequence}`), expected);
});

for (const [name, isFinal] of [['final', true], ['in flight', false]] as const) {
  test(`a repeated key that is ${name} lets no request overtake`, TIMEOUT, async (context) => {
    const { model, producer, sendKey, startFinality } = startProducer(context);
    model.getArrivalMillis = ({ entries }) => ({ repeated: isFinal ? 0 : 300, slow: 600 })[entries[0]?.key ?? ''] ?? 0;
    startFinality();
    await sendKey('repeated');
    await (isFinal ? producer.flushEntries() : waitUntil(() => model.posts.length === 1));
    await Promise.all([sendKey('slow'), sendKey('repeated')]);
    await waitUntil(() => model.posts.length === 2);
    await sendKey('last');
    await producer.flushEntries();
    assert.deepEqual(model.final, ['repeated', 'slow', 'last']);
  });
}

test('a key that another producer posts meanwhile lets no request overtake', TIMEOUT, async (context) => {
  const { model, producer, sendKey, startFinality } = startProducer(context);
  model.getArrivalMillis = ({ entries }) => (entries[0]?.key === 'slow' ? 600 : 0);
  await Promise.all([sendKey('slow'), sendKey('shared')]);
  await waitUntil(() => model.posts.length === 1);
  model.pending.push('shared');
  startFinality();
  await sendKey('last');
  await producer.flushEntries();
  assert.deepEqual(model.final.filter((key) => key !== 'shared'), ['slow', 'last']);
});

test('a producer batches and pipelines up to its pending size', TIMEOUT, async (context) => {
  const [dataSize, maxPendingCount] = [16 << 10, 200];
  const { model, sendKey, startFinality } = startProducer(context, { maxPendingSize: maxPendingCount * (dataSize + 512) });
  for (let index = 0; index < maxPendingCount; index++) await sendKey(`${index}`, dataSize);
  const blocked = sendKey('blocked');
  await waitUntil(() => model.pending.length > maxPendingCount);
  assert.equal(await Promise.race([blocked, sleepFor(1, 'is blocked')]), 'is blocked');
  assert.ok(model.posts.length <= 6, `postCount=${model.posts.length}, expected at most 6`);
  startFinality();
  assert.equal((await (await blocked).waitForFinality()).sequence, maxPendingCount);
});

test('a producer leaves a silent gateway, and repeats the earliest firstAttemptBatch', TIMEOUT, async (context) => {
  const { model, producer, startFinality } = startProducer(context);
  assert.equal(await producer.waitForNextBatch(), 7);
  const data = Buffer.of(1);
  await Promise.all([7, 3, 5].map((batch) => producer.sendEntry({ key: `${batch}`, data }, batch)));
  data[0] = 2;
  await waitUntil(() => model.pending.length === 3);
  Object.assign(model, { pending: [], silentHost: 'a', activeHost: 'b' });
  startFinality();
  await producer.flushEntries();
  const entries = ['7', '3', '5'].map((key) => ({ key, data: '01' }));
  assert.deepEqual(model.posts.at(-1), { entries, first_attempt_batch: 3, id: model.posts[0]?.id });
});

test('a producer never posts at a gateway of another member', TIMEOUT, async (context) => {
  const failures: string[] = [];
  const { model, sendKey } = startProducer(context, { onFailure: (error) => failures.push(`${error}`) });
  await sendKey('first');
  await waitUntil(() => model.pending.length === 1);
  Object.assign(model, { pending: [], activeHost: 'b', members: { a: 1, b: 2 } });
  await waitUntil(() => failures.some((failure) => failure.includes('member=2, expected 1')));
  assert.deepEqual(model.pending, []);
});

test('a producer ends if its member has left with undecided entries', TIMEOUT, async (context) => {
  const { model, sendKey } = startProducer(context);
  const pending = await sendKey('undecided');
  await waitUntil(() => model.pending.length === 1);
  Object.assign(model, { pending: [], activeHost: '', hasLeft: true });
  await assert.rejects(pending.waitForFinality(), /the member has left/);
});

test('a permanent refusal ends a producer before later entries', TIMEOUT, async (context) => {
  const { model, producer, sendKey, startFinality } = startProducer(context);
  model.conflictingKey = 'refused';
  for (const invalid of [sendKey('é'), sendKey('large', 16385), producer.sendEntry({ key: 'a', data: Uint8Array.of() }, NaN)]) {
    await assert.rejects(invalid, TypeError);
  }
  const finals = [];
  for (const key of ['earlier', 'refused', 'later']) {
    finals.push(await sendKey(key));
    await waitUntil(() => model.posts.length >= finals.length);
  }
  startFinality();
  assert.equal((await finals[0]?.waitForFinality())?.sequence, 0);
  for (const pending of finals.slice(1)) await assert.rejects(pending.waitForFinality(), { code: 'key-conflict' });
  await assert.rejects(sendKey('new'), { code: 'key-conflict' });
  await assert.rejects(producer.flushEntries(), { code: 'key-conflict' });
  assert.deepEqual(model.final, ['earlier']);
});

for (const [name, expected] of [['close', ProducerClosedError], ["the client's signal", { name: 'AbortError' }]] as const) {
  test(`${name} fails unanswered entries and blocked senders`, TIMEOUT, async (context) => {
    const controller = new AbortController();
    const { model, producer, sendKey } = startProducer(context, { maxPendingSize: 600 }, controller.signal);
    const waits = [(await sendKey('unanswered')).waitForFinality(), sendKey('blocked')].map((wait) => assert.rejects(wait, expected));
    await waitUntil(() => model.pending.length === 2);
    if (name === 'close') producer.close();
    else controller.abort();
    await Promise.all(waits);
  });
}
