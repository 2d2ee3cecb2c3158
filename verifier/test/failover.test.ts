import assert from 'node:assert/strict';
import { createHash } from 'node:crypto';
import { getEventListeners } from 'node:events';
import { type Mock, test, type TestContext } from 'node:test';
import { setFlagsFromString } from 'node:v8';
import { runInNewContext } from 'node:vm';
import { PaceMeter } from '../src/client/clock.js';
import { ProblemError, TimeoutError } from '../src/client/errors.js';
import { NodePool } from '../src/client/node-pool.js';
import { Deadline, type NodeSession } from '../src/client/node.js';
import { watchBatches } from '../src/client/watch.js';
import { loadStores, readSample, SAMPLE_DIRECTORY } from './support.js';

const store = loadStores(SAMPLE_DIRECTORY).genesis;
const [OWN_URL, PERIOD_MILLIS, TICK_MILLIS] = ['http://own.invalid', 500, 10];

/** Returns a function that draws integers from 0 to limit - 1. */
function createRandom(seed: number): (limit: number) => number {
  let drawCount = 0;
  return (limit) => createHash('sha256').update(`${seed} ${drawCount++}`).digest().readUInt32BE() % limit;
}

/** Replaces the clock, fetch and the signature checks. Batch n is certified after n - 1 periods, and pool learns of it at once, as through refreshTime. */
function simulateNetwork(context: TestContext, pool: NodePool, downtimeMillis: number, computeDueTime: (isOwn: boolean, batch: number) => number) {
  const network = { now: 0, streams: new Set<{ isOwn: boolean; nextBatch: number; controller: ReadableStreamDefaultController<Uint8Array> }>() };
  context.mock.timers.enable({ apis: ['setTimeout'] });
  context.mock.method(performance, 'now', () => network.now);
  context.mock.method(pool, 'verifyEvent', async (content: Uint8Array) => {
    const batch = Number(Buffer.from(content).toString());
    const links = { round: BigInt(batch), parentRound: BigInt(batch - 1), hash: Uint8Array.of(batch), parentHash: Uint8Array.of(batch - 1) };
    return { document: { batch }, header: { ...links, version: 1, earlySeals: [], batch: BigInt(batch), time: BigInt(batch * PERIOD_MILLIS), memberSetHash: store.sets[0]?.hash } };
  });
  context.mock.method(globalThis, 'fetch', async (url: string, { signal }: RequestInit) => {
    const [isOwn, nextBatch] = [url.startsWith(OWN_URL), Number(new URL(url).searchParams.get('from_batch'))];
    if (nextBatch === 0 || (isOwn && network.now < downtimeMillis / 2)) throw new Error('connection refused');
    if (isOwn && network.now < downtimeMillis) return new Response('event: certificate\ndata: 99\n\n');
    return new Response(new ReadableStream({
      start(controller) {
        const stream = { isOwn, nextBatch, controller };
        network.streams.add(stream);
        signal?.addEventListener('abort', () => network.streams.delete(stream));
      },
    }));
  });
  let immediate = setImmediate(function advanceClock() {
    network.now += TICK_MILLIS;
    context.mock.timers.tick(TICK_MILLIS);
    pool.recordSeenBatch(Math.floor(network.now / PERIOD_MILLIS) + 1);
    for (const stream of network.streams) {
      while (computeDueTime(stream.isOwn, stream.nextBatch) <= network.now) stream.controller.enqueue(Buffer.from(`event: certificate\ndata: ${stream.nextBatch++}\n\n`));
    }
    immediate = setImmediate(advanceClock);
  });
  context.after(() => clearImmediate(immediate));
  return network;
}

// The first node's stream has a constant delay, and may be down and then invalid at the start. The partners delay random certificates.
for (let seed = 0; seed < 15; seed++) {
  test(`a watch takes each certificate from the earlier stream, and returns to a timely first node: seed=${seed}`, async (context) => {
    const [drawInteger, batchCount, settledBatch] = [createRandom(seed), 40, 24];
    const [ownDelayMillis, downtimeMillis] = [100 * seed + TICK_MILLIS * (1 + drawInteger(9)), ((seed + 1) % 3) * 1000];
    const partnerDueTimes = Array.from({ length: batchCount }, (_, index) => index * PERIOD_MILLIS);
    for (let index = 0; index < batchCount; index += 8 + drawInteger(8)) partnerDueTimes[index] = index * PERIOD_MILLIS + 600 + TICK_MILLIS * drawInteger(60);
    const computeDueTime = (isOwn: boolean, batch: number) => Math.max((batch - 1) * PERIOD_MILLIS + (isOwn ? ownDelayMillis : 0), ...partnerDueTimes.slice(0, isOwn ? 0 : batch));
    const pool = new NodePool(store, [OWN_URL, 'http://second.invalid', 'http://third.invalid', 'http://fourth.invalid'], {});
    const [network, causes] = [simulateNetwork(context, pool, downtimeMillis, computeDueTime), new Array<string>()];
    let batch = 0;
    for await (const { certificate } of watchBatches(pool, { fromBatch: 1, onRetry: ({ message }) => causes.push(message) })) {
      assert.equal(certificate.batch, ++batch);
      if ((batch - 1) * PERIOD_MILLIS > downtimeMillis + 1000) assert.ok(network.now <= computeDueTime(true, batch), `batch=${batch} is later than on the first node's stream`);
      if (batch >= settledBatch && ownDelayMillis >= 300) assert.ok(network.now <= computeDueTime(false, batch), `batch=${batch} is later than on the partner's stream`);
      if (batch >= settledBatch && ownDelayMillis <= PERIOD_MILLIS / 4) assert.deepEqual([...network.streams].map(({ isOwn }) => isOwn), [true]);
      if (batch === batchCount) break;
    }
    const streamCount = (fetch as Mock<typeof fetch>).mock.calls.filter((call) => String(call.arguments[0]).startsWith(`${OWN_URL}/v1/events`)).length;
    // The first attempt, one each second from the failover to the end of the downtime, and one for the failback.
    assert.equal(streamCount, downtimeMillis > 0 ? 2 + downtimeMillis / 1000 + Number(ownDelayMillis <= PERIOD_MILLIS / 4) : 1 + causes.length);
    assert.equal(causes.filter((cause) => cause.includes('returning to the first node')).length, Number(ownDelayMillis <= PERIOD_MILLIS / 4 && downtimeMillis > 0));
  });
}

/** The first node delivers batch 1 and then reports that it is stale until silentAt. The third node presents batch 2 from availableAt on. */
async function traceOutage(context: TestContext, silentAt: number, availableAt: number): Promise<string[]> {
  const pool = new NodePool(store, [OWN_URL, 'http://second.invalid', 'http://third.invalid'], {});
  const network = simulateNetwork(context, pool, 0, (isOwn, batch) => (isOwn && batch > 1) || batch > 2 ? Infinity : 0);
  context.mock.method(pool, 'recordSeenBatch', () => {});
  context.mock.method(pool, 'fetchLatestBatch', async ({ remote }: NodeSession) => ({ batch: remote === pool.nodes[2] && network.now >= availableAt ? 2 : 1 }));
  const events = 'event: status\ndata: {"current":false,"batch":1}\n\nevent: leaderless\ndata: {"round":2,"final":false,"reason":"no_quorum"}\n\n';
  for (let sentAt = 1000; sentAt < silentAt; sentAt += 5000) {
    setTimeout(() => network.streams.forEach(({ isOwn, controller }) => isOwn && controller.enqueue(Buffer.from(events))), sentAt);
  }
  const trace: string[] = [];
  const appendLine = (text: string) => trace.push(`${Math.floor(network.now / 1000)}s ${text}`);
  for await (const { certificate } of watchBatches(pool, {
    fromBatch: 1, onRetry: () => appendLine('retry'), onStatus: ({ current }) => appendLine(`current=${current}`), onLeaderless: ({ round }) => appendLine(`leaderless=${round}`),
  })) {
    appendLine(`batch=${certificate.batch}`);
    if (certificate.batch === 2) break;
  }
  return [...trace, new URL(String((fetch as Mock<typeof fetch>).mock.calls[1]?.arguments[0])).host];
}

test('a watch keeps a stale stream until another node has a later batch', async (context) => {
  assert.deepEqual(await traceOutage(context, 30_000, 20_000), ['0s batch=1', '1s current=false', '1s leaderless=2', '20s retry', '20s current=true', '20s batch=2', 'third.invalid']);
});

test('a lying node cannot start a watch at an old batch', async (context) => {
  const pool = new NodePool(store, [OWN_URL, 'http://second.invalid', 'http://third.invalid'], {});
  const buildCertificate = (batch: number) => ({ batch, time_unix_ms: batch * PERIOD_MILLIS });
  context.mock.method(globalThis, 'fetch', async (url: string) => new Response(`event: certificate\ndata: ${url.startsWith(OWN_URL) ? 1 : 199}\n\n`));
  context.mock.method(pool, 'fetchLatestBatch', async ({ remote }: NodeSession, query: string) => buildCertificate(remote === pool.nodes[2] && query === '?allow_stale=true' ? 200 : 1));
  context.mock.method(pool, 'verifyEvent', async (content: Uint8Array) => ({
    document: buildCertificate(Number(Buffer.from(content).toString())), header: { round: 1n, parentRound: 0n, time: 0n, version: 1, earlySeals: [], memberSetHash: store.sets[0]?.hash },
  }));
  for await (const { certificate } of watchBatches(pool, {})) {
    assert.equal(certificate.batch, 199);
    break;
  }
});

test('a watch leaves a stale stream that falls silent', async (context) => {
  assert.deepEqual(await traceOutage(context, 2000, Infinity), ['0s batch=1', '1s current=false', '1s leaderless=2', '8s retry', '8s current=true', '8s batch=2', 'second.invalid']);
});

test('private calls wait for a silent node at most once while another answers, and reach no partner before the first node fails', async (context) => {
  let now = 0;
  context.mock.method(performance, 'now', () => now++);
  for (let seed = 0; seed < 40; seed++) {
    const [drawInteger, pool] = [createRandom(seed), new NodePool(store, [OWN_URL, 'http://second.invalid', 'http://third.invalid'], {})];
    for (let [phase, wasFirstSilent] = [0, false]; phase < 8; phase++) {
      const [silentMask, timedOutIndexes] = [drawInteger(2 ** pool.nodes.length - 1), new Array<number>()];
      wasFirstSilent ||= silentMask % 2 === 1;
      for (let callIndex = 0; callIndex < 3; callIndex++) {
        const answeringIndex = await pool.askNodesPrivately(async ({ remote }) => {
          const index = pool.nodes.indexOf(remote);
          if ((silentMask >> index) % 2 === 0) return index;
          timedOutIndexes.push(index);
          throw new TimeoutError('no answer');
        });
        assert.ok(wasFirstSilent || answeringIndex === 0, `seed=${seed} phase=${phase}`);
      }
      assert.deepEqual(timedOutIndexes, [...new Set(timedOutIndexes)], `seed=${seed} phase=${phase}`);
    }
  }
});

test('a watch retains no delivered certificate while the first node is down', async (context) => {
  setFlagsFromString('--expose-gc');
  const pool = new NodePool(store, [OWN_URL, 'http://second.invalid'], {});
  simulateNetwork(context, pool, Infinity, (_, batch) => (batch - 1) * PERIOD_MILLIS);
  const [{ mock }, watch] = [pool.verifyEvent as Mock<typeof pool.verifyEvent>, watchBatches(pool, { fromBatch: 1 })];
  for (let count = 0; count < 10; count++) await watch.next();
  const references = mock.calls.map((call) => new WeakRef(call.arguments[0]));
  mock.resetCalls();
  for (let count = 0; count < 3; count++) await watch.next();
  runInNewContext('gc')();
  assert.deepEqual(references.map((reference) => reference.deref()), Array(10).fill(undefined));
  await watch.return(undefined as never);
});

for (const isOwnSilent of [false, true]) {
  test(`a watch takes a handover from the first node or the partner, whichever has it: isOwnSilent=${isOwnSilent}`, async (context) => {
    const expected = JSON.parse(readSample('certificate-later-set'));
    let ownRequestCount = 0;
    context.mock.method(globalThis, 'fetch', async (url: string) => {
      const [isOwn, isStream] = [url.startsWith(OWN_URL), url.includes('/v1/events')];
      if (isOwn && (isStream || ownRequestCount++ === 0)) throw new Error('connection refused');
      if (isStream) return new Response(`event: certificate\ndata: ${JSON.stringify(expected)}\n\n`);
      if (isOwn === isOwnSilent) return new Response(new ReadableStream());
      await new Promise((resolve) => setTimeout(resolve, 200));
      return new Response(readSample('handovers'));
    });
    const pool = new NodePool(store, [OWN_URL, 'http://second.invalid'], {});
    for await (const { certificate } of watchBatches(pool, { onRetry: ({ message }) => assert.match(message, /connection refused/) })) {
      assert.deepEqual(certificate, expected);
      break;
    }
  });
}

test('a partner that names an unknown member set does not delay the first node', async (context) => {
  const [unknown, expected] = ['certificate-later-set', 'certificate'].map((name) => JSON.parse(readSample(name)));
  let [ownStreamCount, hasFetchTimedOut] = [0, false];
  context.mock.method(globalThis, 'fetch', async (url: string) => {
    const [isOwn, isStream] = [url.startsWith(OWN_URL), url.includes('/v1/events')];
    if (isOwn && (!isStream || ownStreamCount++ === 0)) throw new Error('connection refused');
    return new Response(isStream ? `event: certificate\ndata: ${JSON.stringify(isOwn ? expected : unknown)}\n\n` : new ReadableStream());
  });
  const pool = new NodePool(store, [OWN_URL, 'http://second.invalid'], {});
  for await (const { certificate } of watchBatches(pool, { onRetry: ({ message }) => (hasFetchTimedOut ||= message.includes('no answer within')) })) {
    assert.deepEqual(certificate, expected);
    break;
  }
  assert.equal(hasFetchTimedOut, false);
});

/** Returns once a watch delivers batch 1, which only the streams that hasBatch selects carry. The first node's others report that it is stale. */
async function watchStaleNode(context: TestContext, urls: [string, ...string[]], hasBatch: (url: string) => boolean, presentsBatch: (url: string, query: string) => boolean) {
  const pool = new NodePool(store, urls, {});
  const network = simulateNetwork(context, pool, 0, () => Infinity);
  context.mock.method(pool, 'recordSeenBatch', () => {});
  context.mock.method(pool, 'fetchLatestBatch', async ({ remote }: NodeSession, query = '') => {
    if (!presentsBatch(remote.url, query)) throw new ProblemError(503, 'catching-up', '');
    return { batch: 2 };
  });
  context.mock.method(pool, 'fetchDocument', async ({ remote }: NodeSession, _: string, path: string) => ({ document: { batch: Number(presentsBatch(remote.url, path)) } }));
  (fetch as Mock<typeof fetch>).mock.mockImplementation(async (input) => new Response(new ReadableStream({
    start(controller) {
      const url = String(input);
      if (hasBatch(url)) return controller.enqueue(Buffer.from('event: certificate\ndata: 1\n\n'));
      for (let delayMillis = 0; url.startsWith(OWN_URL) && delayMillis < 30_000; delayMillis += 1000) {
        setTimeout(() => controller.enqueue(Buffer.from('event: status\ndata: {"current":false,"batch":0}\n\n')), delayMillis);
      }
    },
  })));
  const events = watchBatches(pool, { fromBatch: 1, onRetry: () => assert.ok(network.now < 20_000, 'the watch has not reached the node with the batch') });
  await events.next();
  await events.return(undefined as never);
}

test('a watch reaches the node between a stale and a silent one', (context) =>
  watchStaleNode(context, [OWN_URL, 'http://second.invalid', 'http://third.invalid'], (url) => url.includes('second'), (url) => url.includes('third')));

test('a watch takes a later batch from a stale partner', (context) =>
  watchStaleNode(context, [OWN_URL, 'http://second.invalid'], (url) => url.includes('second'), (_, query) => query === '?allow_stale=true'));

test('a watch takes the next batch from a partner that names no latest one', (context) =>
  watchStaleNode(context, [OWN_URL, 'http://second.invalid'], (url) => url.includes('second'), (_, path) => path === '/v1/batches/1'));

test('a watch follows a load balancer from a stale node', (context) => {
  let streamCount = 0;
  return watchStaleNode(context, [OWN_URL], () => ++streamCount > 1, () => true);
});

test('a pace is the shortest of three intervals, so outages do not lower it', () => {
  const meter = new PaceMeter();
  const intervals = [0, 500, 60_000, 60_500, 62_000, 63_500, 65_000].map((time, index) => (meter.recordCertificate(index + 1, time), meter.computeInterval(index + 1)));
  assert.deepEqual(intervals, [0, 0, 0, 500, 500, 500, 1500]);
  assert.equal(meter.computeInterval(8), 0);
});

test('a released deadline leaves no listener on its parent, also after a collection', async () => {
  setFlagsFromString('--expose-gc');
  const { signal } = new AbortController();
  const deadlines = Array.from({ length: 5 }, () => new Deadline(signal));
  await new Promise(setImmediate);
  runInNewContext('gc')();
  for (const deadline of deadlines) deadline.releaseResources();
  assert.equal(getEventListeners(signal, 'abort').length, 0);
});
