import assert from 'node:assert/strict';
import { once } from 'node:events';
import { readFileSync } from 'node:fs';
import { createServer, type RequestListener } from 'node:http';
import type { AddressInfo } from 'node:net';
import { join } from 'node:path';
import { test, type TestContext } from 'node:test';
import { LocalClock } from '../src/client/clock.js';
import { Client, InconsistentHistoryError, type NodesError, ProblemError } from '../src/client/index.js';
import { LatenessMeter } from '../src/client/lateness.js';
import { NodePool } from '../src/client/node-pool.js';
import { splitDocuments, verifyDocument } from '../src/index.js';
import { loadStores, readSample, requireValid, SAMPLE_DIRECTORY } from './support.js';

const stores = loadStores(SAMPLE_DIRECTORY);
const parseSample = (name: string) => JSON.parse(readSample(name));

async function startNode(context: TestContext, listener: RequestListener): Promise<string> {
  const server = createServer(listener).listen(0, '127.0.0.1');
  context.after(() => server.close().closeAllConnections());
  await once(server, 'listening');
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}

/** Serves the sample handovers, and document on every other route. A stream stays open. */
function serveDocument(document: object): RequestListener {
  return ({ url = '' }, response) => {
    if (url.startsWith('/v1/events')) response.write(`: comment\n\nevent: other\ndata: x\n\nevent: certificate\r\ndata: ${JSON.stringify(document)}\r\n\r\n`);
    else response.end(url.startsWith('/v1/handovers') ? readSample('handovers') : JSON.stringify(document));
  };
}

function serveProblem(status: number, code: string): RequestListener {
  return (_, response) => response.writeHead(status).end(JSON.stringify({ type: `urn:laketon:problem:${code}`, detail: 'test' }));
}

test('a call fails over from each kind of faulty node, and follows handovers', async (context) => {
  const expected = parseSample('certificate-later-set');
  const faultyListeners: [RequestListener, RegExp][] = [
    [serveDocument({ ...expected, leader: expected.leader + 1 }), /leader/],
    [serveDocument(parseSample('certificate')), /batch=1, expected 27/],
    [serveDocument(parseSample('seal-void')), /type=seal, expected certificate/],
    [serveProblem(503, 'catching-up'), /catching-up/],
    [(_, response) => response.writeHead(502).end('<html>'), /status=502/],
    [(_, response) => response.end(' '.repeat(1 << 17)), /exceeds the limit/],
  ];
  const honestUrl = await startNode(context, serveDocument(expected));
  for (const [listener, expectedError] of faultyListeners) {
    const url = await startNode(context, listener);
    await assert.rejects(new Client(stores.handovers, [url]).getBatch(27), expectedError);
    assert.deepEqual(await new Client(stores.handovers, [url, honestUrl]).getBatch(27), expected);
  }
  await assert.rejects(new Client(stores.genesis, [await startNode(context, () => {})], { requestTimeoutMillis: 20 }).getBatch(1), /no answer within 20 ms/);
  assert.deepEqual(await new Client(readFileSync(join(SAMPLE_DIRECTORY, 'genesis.json')), [honestUrl]).getBatch(27), expected);
});

test('an answer to another request is refused, and a provisional one is no result', async (context) => {
  const createClient = async (name: string) => new Client(stores.handovers, [await startNode(context, serveDocument(parseSample(name)))]);
  await assert.rejects((await createClient('receipt-nonce')).getTime(), /nonce=ff, expected/);
  await assert.rejects((await createClient('seal-sealed')).waitForSeal(99), /expected 99/);
  await assert.rejects((await createClient('round-certified')).getRound(99), /expected 99/);
  await assert.rejects((await createClient('certificate-handover')).getBatchAt(new Date(parseSample('certificate').time)), /was not the latest/);
  const digests = parseSample('receipts').receipts.map(() => new Uint8Array(32).fill(7));
  await assert.rejects((await createClient('receipts')).stampDigests(digests), /receipts\[0\]\.digest/);
  assert.equal(await (await createClient('seal-open')).getSeal(2), undefined);
});

test('a node of another network supplies no handovers', async (context) => {
  const [foreignUrl, ownUrl] = await Promise.all([new Uint8Array(32), stores.genesis.networkId].map((networkId) => startNode(context, ({ url }, response) => {
    response.end(JSON.stringify(url === '/v1/status' ? { network_id: Buffer.from(networkId).toString('hex') } : { type: 'handovers', handovers: [], has_more: false }));
  }))) as [string, string];
  await assert.rejects(new Client(stores.genesis, [foreignUrl]).followHandovers(), /another network/);
  await new Client(stores.genesis, [foreignUrl, ownUrl]).followHandovers();
});

test('time and stamp requests pass a long request timeout to the node', async (context) => {
  const actual: (string | null)[] = [];
  const url = await startNode(context, (request, response) => {
    actual.push(new URL(request.url ?? '', url).searchParams.get('wait'));
    serveProblem(503, 'not-included')(request, response);
  });
  for (const [requestTimeoutMillis, expected] of [[undefined, null], [3000, null], [20_000, '19500ms'], [100_000, '60000ms']] as const) {
    const client = new Client(stores.genesis, [url], { requestTimeoutMillis });
    await assert.rejects(client.getTime(), /not-included/);
    await assert.rejects(client.stampDigests([new Uint8Array(32)]), /not-included/);
    assert.deepEqual(actual.splice(0), [expected, expected]);
  }
});

test('a watch leaves a silent node, refuses a gap, and ends when every node fails permanently', async (context) => {
  const urls = await Promise.all(['certificate', 'certificate-handover'].map((name) => startNode(context, serveDocument(parseSample(name)))));
  const [batches, causes]: [number[], string[]] = [[], []];
  await assert.rejects(async () => {
    const client = new Client(stores.genesis, [...urls, await startNode(context, serveProblem(410, 'batch-pruned'))]);
    for await (const { certificate } of client.watchBatches({ fromBatch: 1, onRetry: ({ message }) => causes.push(message) })) batches.push(certificate.batch);
  }, /batch=8, expected 2\n.*batch-pruned.*\n.*batch=1, expected 2/);
  assert.deepEqual(batches, [1]);
  assert.match(causes[0] ?? '', /no timely certificate/);
});

test('the seal of an event, saved with its handovers, verifies from the genesis alone', async (context) => {
  const client = new Client(stores.handovers, [await startNode(context, serveDocument(parseSample('certificate-later-set')))]);
  for await (const { seal } of client.watchBatches()) {
    assert.ok(seal);
    const documents = splitDocuments(Buffer.from(await client.encodeWithHandovers([seal])));
    assert.equal(documents.length, stores.handovers.sets.length);
    documents.reduce((store, content) => requireValid(verifyDocument(store, content)).store, stores.genesis);
    break;
  }
});

test('the signal ends a watch and the refreshes', async (context) => {
  const controller = new AbortController();
  const client = new Client(stores.genesis, [await startNode(context, () => controller.abort(new Error('stopped')))], { signal: controller.signal });
  await Promise.all([client.refreshTime(() => assert.fail('onError was called')), assert.rejects(client.watchBatches().next(), /^Error: stopped$/)]);
});

test('only the first node gets the token, and no error has a secret', async (context) => {
  const authorizations: unknown[] = [];
  const url = await startNode(context, (request, response) => {
    authorizations.push(request.headers.authorization);
    serveProblem(403, 'not-leader')(request, response);
  });
  const digest = new Uint8Array(32);
  await assert.rejects(new Client(stores.genesis, [url, url], { token: '\ufeffsecret\r\n' }).sealBatch(1, digest), ProblemError);
  await assert.rejects(new Client(stores.genesis, [url.replace('//', '//user:secret@')]).getBatch(1), ({ message }: NodesError) => !message.includes('secret'));
  await assert.rejects(new Client(stores.genesis, [url], { token: 'secret\nsecret' }).sealBatch(1, digest), /^RangeError: options.token/);
  // The client does not count this spelling of the test's own address as loopback.
  await assert.rejects(new Client(stores.genesis, [url.replace('127.0.0.1', '[::ffff:127.0.0.1]')], { token: 'secret' }).sealBatch(1, digest), /clear text/);
  assert.deepEqual(authorizations, ['Bearer secret', `Basic ${btoa('user:secret')}`]);
});

test('a body whose read never settles ends at the timeout', { timeout: 60_000 }, async (context) => {
  context.mock.method(globalThis, 'fetch', async () => new Response(new ReadableStream()));
  const client = new Client(stores.genesis, ['http://node.invalid'], { requestTimeoutMillis: 20 });
  await assert.rejects(client.getBatch(1), /no answer within 20 ms/);
  await assert.rejects(client.watchBatches({ stallTimeoutMillis: 20, onRetry: assert.ifError }).next(), /no timely certificate/);
});

test('the requests of one call to one node share its timeout', async (context) => {
  const serveCertificate = serveDocument(parseSample('certificate-later-set'));
  const url = await startNode(context, (request, response) => setTimeout(serveCertificate, 600, request, response));
  await assert.rejects(new Client(stores.genesis, [url], { requestTimeoutMillis: 1000 }).getBatch(27), /no answer within 1000 ms/);
});

test('concurrent calls share one fetch of handovers', async (context) => {
  const listener = context.mock.fn(serveDocument(parseSample('certificate-later-set')));
  const client = new Client(stores.genesis, [await startNode(context, listener)], { requestTimeoutMillis: 60_000 });
  await Promise.all([1, 2, 3, 4].map(() => client.getBatch(27)));
  assert.equal(listener.mock.calls.filter(({ arguments: [{ url }] }) => url?.startsWith('/v1/handovers')).length, 1);
});

test('waitForSeal asks the next node while the first is silent', async (context) => {
  let isFirstPending = false;
  const silentUrl = await startNode(context, (_, response) => {
    isFirstPending = true;
    response.on('close', () => (isFirstPending = false));
  });
  const seal = parseSample('seal-sealed');
  const honestUrl = await startNode(context, (_, response) => setTimeout(() => response.end(JSON.stringify(seal)), 100));
  await new Client(stores.handovers, [silentUrl, ...Array(15).fill(honestUrl)], { requestTimeoutMillis: 16_000 }).waitForSeal(seal.batch);
  assert.ok(isFirstPending);
});

test('no other node is asked after a contradiction', async (context) => {
  const askNode = context.mock.fn(() => Promise.reject(new InconsistentHistoryError()));
  await assert.rejects(new NodePool(stores.genesis, ['http://a.invalid', 'http://b.invalid'], {}).askNodes(askNode), InconsistentHistoryError);
  assert.equal(askNode.mock.callCount(), 1);
});

test('a delayed time answer does not show that a deadline is ahead, and does not displace a timely one', (context) => {
  context.mock.method(performance, 'now', () => 0);
  const [clock, receipt] = [new LocalClock(), parseSample('receipt-nonce')];
  const actual = [2500, 0, 2500].map((excessLatencyMillis, index) => {
    clock.recordAnswer({ receipt: { ...receipt, batch: index + 1 }, receivedAt: 0, getMaxAge: () => 3500, excessLatencyMillis });
    return clock.isBefore(receipt.time_unix_ms + 1000, 10_000);
  });
  assert.deepEqual(actual, [undefined, true, true]);
});

test('only the wait for a batch that is known to exist is lateness', (context) => {
  let now = 0;
  context.mock.method(performance, 'now', () => now);
  const actual = [[0, 500], [100, 500], [100, 10]].map(([seenBatch = 0, intervalMillis = 0]) => {
    const pool = new NodePool(stores.genesis, ['http://node.invalid'], {});
    const meter = new LatenessMeter(pool);
    pool.recordSeenBatch(seenBatch);
    for (let batch = 1; batch <= 8; batch++) {
      meter.startWait();
      now += intervalMillis;
      meter.endWait(batch);
    }
    return meter.latenessMillis;
  });
  assert.deepEqual(actual, [0, 3000, 0]);
});

test('digests go to the first node although another answered the last lookup', async (context) => {
  const expected = { type: 'receipts', receipts: parseSample('receipts').receipts.filter(({ digest }: { digest?: string }) => digest) };
  const ownUrl = await startNode(context, (request, response) => (request.url === '/v1/stamps' ? serveDocument(expected) : serveProblem(404, 'batch-not-found'))(request, response));
  const partnerPaths: unknown[] = [];
  const client = new Client(stores.handovers, [ownUrl, await startNode(context, (request, response) => {
    partnerPaths.push(request.url);
    serveDocument(parseSample('certificate'))(request, response);
  })]);
  await client.getBatch(1);
  await client.stampDigests(expected.receipts.map(({ digest }: { digest: string }) => Buffer.from(digest, 'hex')));
  assert.deepEqual(partnerPaths, ['/v1/batches/1']);
});

test('a watch derives both seals of a header of version 2', async (context) => {
  const parseVersion2Sample = (name: string) => JSON.parse(readFileSync(join(SAMPLE_DIRECTORY, '../../version-2', `${name}.json`), 'utf8'));
  const serveCertificate = serveDocument(parseVersion2Sample('certificate-parent-seal'));
  const url = await startNode(context, (request, response) => {
    if (request.url?.startsWith('/v1/handovers')) response.end(JSON.stringify(parseVersion2Sample('handovers')));
    else serveCertificate(request, response);
  });
  const actual = [];
  for await (const { seal, earlySeal } of new Client(stores.genesis, [url]).watchBatches()) {
    actual.push(seal, earlySeal);
    break;
  }
  assert.deepEqual(actual, ['seal-beside-early', 'seal-early'].map(parseVersion2Sample));
});

test('a watch derives the ordered seals of version 3, and none from the header that raises the seal lag', async (context) => {
  const parseSample = (name: string) => JSON.parse(readFileSync(join(SAMPLE_DIRECTORY, '../../version-3', `${name}.json`), 'utf8'));
  const watchOnce = async (name: string) => {
    const serveCertificate = serveDocument(parseSample(name));
    const url = await startNode(context, (request, response) => {
      if (request.url?.startsWith('/v1/handovers')) response.end(JSON.stringify(parseSample('handovers')));
      else serveCertificate(request, response);
    });
    for await (const event of new Client(stores.genesis, [url]).watchBatches()) return event;
    return assert.fail('the watch ended without an event');
  };
  const { seal, earlySeal, earlySeals } = await watchOnce('certificate-early-seals');
  const expected = parseSample('seal-early-distance-2');
  assert.deepEqual([seal?.batch, earlySeal, earlySeals], [49, expected, [expected]]);
  const raising = await watchOnce('certificate-raised-lag');
  assert.deepEqual([raising.seal, raising.earlySeals], [undefined, []]);
});
