import assert from 'node:assert/strict';
import { test } from 'node:test';
import { setImmediate } from 'node:timers/promises';
import { InvalidAnswerError } from '../src/client/errors.js';
import { Client } from '../src/client/index.js';
import { NodePool } from '../src/client/node-pool.js';
import { VerificationQueue } from '../src/client/verification-queue.js';
import { watchBatches } from '../src/client/watch.js';
import { type TrustStore, verifyDocument } from '../src/index.js';
import { loadStores, readSample, SAMPLE_DIRECTORY } from './support.js';

const stores = loadStores(SAMPLE_DIRECTORY);

/** Returns a copy of a store that calls onSignatureCheck at each read of networkId, which is part of every signed message. */
function observeStore(onSignatureCheck: () => void): TrustStore {
  return {
    ...stores.handovers,
    get networkId() {
      onSignatureCheck();
      return stores.handovers.networkId;
    },
  };
}

test('receipt lists share the signature checks of a certificate, which changes no verdict', () => {
  let checkCount = 0;
  const [store, content] = [observeStore(() => checkCount++), Buffer.from(readSample('receipts'))];
  const first = verifyDocument(store, content);
  assert.ok(first.isValid && checkCount > 0);
  const expectedHeaders = structuredClone(first.headers);
  first.headers?.forEach(({ hash }) => hash.fill(0));
  checkCount = 0;
  const second = verifyDocument(store, content);
  assert.equal(checkCount, 0);
  assert.ok(second.isValid);
  assert.deepEqual(structuredClone(second.headers), expectedHeaders);

  assert.equal(verifyDocument({ ...store, networkId: new Uint8Array(32) }, content).isValid, false);
  const altered = JSON.parse(readSample('receipts'));
  altered.receipts[0].encoded = altered.receipts[0].encoded.replace(/.$/, (digit: string) => (digit === '0' ? '1' : '0'));
  assert.equal(verifyDocument(store, Buffer.from(JSON.stringify(altered))).isValid, false);
});

test('the event loop runs between the verifications of concurrent calls', async () => {
  const events: string[] = [];
  const pool = new NodePool(observeStore(() => {
    events.push('check');
    // The timer is due before the check ends.
    setTimeout(() => events.push('timer'));
    Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 15);
  }), ['http://node.invalid'], {});
  await Promise.all([1, 2, 3].map(() => pool.verifyAnswer('certificate', Buffer.from(readSample('certificate')))));
  assert.deepEqual(events.filter((event, index) => event !== events[index - 1]), ['check', 'timer', 'check', 'timer', 'check']);
});

test('a watch does not wait for the queued verifications of calls', async (context) => {
  const content = JSON.stringify(JSON.parse(readSample('certificate')));
  context.mock.method(globalThis, 'fetch', async () => new Response(`event: certificate\ndata: ${content}\n\n`));
  const pool = new NodePool(observeStore(() => Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 15)), ['http://node.invalid'], {});
  let verifiedCount = 0;
  const calls = Array.from({ length: 8 }, () => pool.verifyAnswer('certificate', Buffer.from(content)).then(() => verifiedCount++));
  for await (const _ of watchBatches(pool, { stallTimeoutMillis: 60_000 })) break;
  assert.ok(verifiedCount < calls.length, `verifiedCount=${verifiedCount}`);
  await Promise.all(calls);
});

test('a slow callback does not use up the pause between verifications', async () => {
  const [queue, events] = [new VerificationQueue(), new Array<string>()];
  const blockThread = () => Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 160);
  void queue.runVerification(blockThread).then(async () => {
    await setImmediate();
    blockThread();
    for (let iterationCount = 0; iterationCount < 4; iterationCount++) await setImmediate();
    events.push('request');
  });
  await queue.runVerification(() => events.push('verification'));
  assert.deepEqual(events, ['request', 'verification']);
});

test('the event loop runs between the certificates of a replaying watch', async () => {
  const pool = new NodePool(observeStore(() => Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 25)), ['http://node.invalid'], {});
  let hasIterated = false;
  void setImmediate().then(() => (hasIterated = true));
  for (let count = 0; count < 3; count++) await pool.verifyEvent(Buffer.from(readSample('certificate')), pool.openSession(pool.nodes[0]));
  assert.ok(hasIterated);
});

for (const name of ['genesis', 'handovers'] as const) {
  test(`verifying new handovers does not use up another call's timeout, from the store ${name}`, async (context) => {
    let [now, isBlocking] = [0, true];
    context.mock.timers.enable({ apis: ['setTimeout'] });
    context.mock.method(performance, 'now', () => now);
    context.mock.method(globalThis, 'fetch', async (url: string) => new Response(url.includes('/v1/handovers') ? readSample('handovers') : new ReadableStream()));
    const pool = new NodePool({
      ...stores[name],
      get networkId() {
        if (isBlocking) now = 8000;
        return stores[name].networkId;
      },
    }, ['http://node.invalid'], { requestTimeoutMillis: 5000 });
    const timedOutAt = pool.readResponse(pool.openSession(pool.nodes[0]), '/v1/stamps').catch(() => now);
    await pool.fetchHandovers(pool.openSession(pool.nodes[0]), 0);
    isBlocking = false;
    context.mock.timers.tick(now);
    for (await setImmediate(); now < 20_000; await setImmediate()) {
      now += 1000;
      context.mock.timers.tick(1000);
    }
    assert.ok([13_000, 14_000].includes(Number(await timedOutAt)), `timedOutAt=${await timedOutAt}`);
  });
}

test('an answer that differs from the request in its type or numbering costs no signature check', async (context) => {
  const [page, receipts] = [JSON.parse(readSample('handovers')), JSON.parse(readSample('receipts'))];
  const [first] = page.handovers;
  let [checkCount, answer] = [0, {}];
  context.mock.method(globalThis, 'fetch', async () => new Response(JSON.stringify(answer)));
  const pool = new NodePool(observeStore(() => checkCount++), ['http://node.invalid'], {});
  const openSession = () => pool.openSession(pool.nodes[0]);
  const cases: [object, () => Promise<unknown>, RegExp][] = [
    [{ ...page, handovers: [first, first] }, () => pool.fetchHandovers(openSession(), 0), /handovers\[1\]: member_set_number=1, expected 2/],
    [page, () => pool.fetchHandovers(openSession()), /handovers\[0\]: member_set_number=1, expected/],
    [receipts, () => pool.fetchHandovers(openSession()), /type=receipts, expected handovers/],
    [page, () => pool.fetchDocument(openSession(), 'certificate', '/v1/batches/1'), /type=handovers, expected certificate/],
    [page, () => pool.verifyEvent(Buffer.from(JSON.stringify(answer)), openSession()), /type=handovers, expected certificate/],
    [{ ...receipts, receipts: [...receipts.receipts, { ...receipts.receipts[0], batch: 6 }] }, () => pool.fetchDocument(openSession(), 'receipts', '/v1/stamps'), /receipts\[3\]: batch=6, expected 5/],
  ];
  for (const [document, askNode, expectedError] of cases) {
    answer = document;
    const error = await askNode().catch((error) => error);
    assert.equal(checkCount, 0, String(expectedError));
    assert.ok(error instanceof InvalidAnswerError);
    assert.match(error.message, expectedError);
  }
});

test('a list with another receipt count or a second certificate costs no signature check', async (context) => {
  const receipt = JSON.parse(readSample('receipt-digest'));
  const variant = { ...receipt, encoded: receipt.encoded.replace(/.$/, (digit: string) => (digit === '0' ? '1' : '0')) };
  let [checkCount, receipts] = [0, [receipt]];
  context.mock.method(globalThis, 'fetch', async () => new Response(JSON.stringify({ type: 'receipts', receipts })));
  const client = new Client(observeStore(() => checkCount++), ['http://node.invalid']);
  const stampDigests = () => client.stampDigests([receipt, receipt].map(({ digest }) => Buffer.from(digest, 'hex')));
  const cases: [object[], RegExp][] = [
    [[receipt], /receipt count=1, expected 2/],
    [[receipt, receipt, receipt], /receipt count=3, expected 2/],
    [[receipt, variant], /receipts\[1\]: the certificate differs from that of receipts\[0\]/],
  ];
  for (const [answer, expectedError] of cases) {
    receipts = answer;
    const error = await stampDigests().catch((error) => error);
    assert.equal(checkCount, 0, String(expectedError));
    assert.match(error.message, expectedError);
  }
  receipts = [receipt, { ...receipt, encoded: receipt.encoded.toUpperCase() }];
  assert.deepEqual(await stampDigests(), [receipt, receipt]);
});

test("a page without a requested handover neither extends another call's timeout nor causes another request", async (context) => {
  let [now, pageCount] = [0, 0];
  const page = JSON.stringify({ type: 'handovers', handovers: [], has_more: true });
  context.mock.timers.enable({ apis: ['setTimeout'] });
  context.mock.method(performance, 'now', () => now);
  context.mock.method(globalThis, 'fetch', async (url: string) => new Response(url.includes('/v1/handovers') && pageCount++ === 0 ? page : new ReadableStream()));
  const pool = new NodePool(stores.handovers, ['http://node.invalid'], { requestTimeoutMillis: 5000 });
  // Processing the page takes 3000 ms, which pass when the pool assigns the verdict's store.
  Object.defineProperty(pool, 'store', { get: () => stores.handovers, set: () => (now = 3000) });
  const timedOutAt = pool.readResponse(pool.openSession(pool.nodes[0]), '/v1/stamps').catch(() => now);
  const fetching = pool.fetchHandovers(pool.openSession(pool.nodes[0])).catch((error) => error);
  while (now === 0) await setImmediate();
  context.mock.timers.tick(now);
  for (await setImmediate(); now < 20_000; await setImmediate()) {
    now += 1000;
    context.mock.timers.tick(1000);
  }
  assert.ok([5000, 6000].includes(Number(await timedOutAt)), `timedOutAt=${await timedOutAt}`);
  assert.deepEqual([await fetching, pageCount], [undefined, 1]);
});
