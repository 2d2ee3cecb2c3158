import assert from 'node:assert/strict';
import { createHash } from 'node:crypto';
import { once } from 'node:events';
import { readFileSync } from 'node:fs';
import { createServer } from 'node:http';
import type { AddressInfo } from 'node:net';
import { join } from 'node:path';
import { test, type TestContext } from 'node:test';
import { encodeEntriesBody } from '../src/client/entries-body.js';
import { Client, InvalidAnswerError } from '../src/client/index.js';
import { matchFileDigest, verifyDocument, verifyGenesis } from '../src/index.js';
import { loadStores, readSample, REPOSITORY_DIRECTORY, requireRefused, requireValid, SAMPLE_DIRECTORY } from './support.js';

const readProofFile = (name: string) => readFileSync(join(REPOSITORY_DIRECTORY, 'testdata/entry-proofs', `${name}.json`));
const { store } = requireValid(verifyGenesis(readProofFile('genesis')));
const proofText = readProofFile('proof').toString();

test('an entry proof covers its data, and needs a member set with a gateway', () => {
  const fileDigest = createHash('sha256').update('amount=2').digest();
  assert.match(requireValid(verifyDocument(store, readProofFile('proof'), { fileDigest })).summary, /"payment-2" of member 1.* index 2 of batch 1/);
  const plainStore = requireValid(verifyGenesis(readProofFile('genesis-without-gateway'))).store;
  requireRefused(verifyDocument(plainStore, readProofFile('proof-without-gateway')), /max_batch_mib=0/);
});

test('an original matches an entry proof before or after the seal of other content', () => {
  const fileDigest = createHash('sha256').update('amount=2').digest();
  const verdicts = [verifyDocument(loadStores(SAMPLE_DIRECTORY).handovers, Buffer.from(readSample('seal-sealed'))), verifyDocument(store, readProofFile('proof'))];
  for (const ordered of [verdicts, [...verdicts].reverse()]) assert.deepEqual(matchFileDigest(ordered, fileDigest).map(({ isValid }) => isValid), [true, true]);
});

test('a change to any field or every seventh encoded byte of an entry proof is refused', () => {
  const proof = JSON.parse(proofText);
  const changes: object[] = [{ batch: 2 }, { index: 1 }, { time: '2027-01-01T00:00:00.001Z' }, { member: 0 }, { sequence: 3 }, { key: 'other' }, { data: '00' }];
  for (let offset = 0; offset < proof.encoded.length / 2; offset += 7) {
    changes.push({ encoded: Buffer.from(Buffer.from(proof.encoded, 'hex').map((byte, index) => (index === offset ? byte ^ 1 : byte))).toString('hex') });
  }
  changes.forEach((change, index) => assert.equal(verifyDocument(store, Buffer.from(JSON.stringify({ ...proof, ...change }))).isValid, false, `change ${index}`));
});

async function startScriptedGateway(context: TestContext, ...answers: [status: number, body: string][]) {
  const paths: (string | undefined)[] = [];
  const server = createServer((request, response) => {
    const [status, body] = (request.headers.authorization === 'Bearer secret' && answers[paths.push(request.url) - 1]) || [400, '{"type":"unexpected"}'];
    response.writeHead(status).end(body);
  }).listen(0, '127.0.0.1');
  context.after(() => server.close().closeAllConnections());
  await once(server, 'listening');
  const url = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
  return { paths, gateway: new Client(store, [url], { requestTimeoutMillis: 60_000 }).openGateway(url, 'secret\n') };
}

const formatEntry = (batch: number, index: number) => `${JSON.stringify({ type: 'entry', batch, index, key: `${batch}-${index}`, data: 'ab' })}\n`;
const formatEnd = (batch: number, count: number) => `${JSON.stringify({ type: 'batch', batch, status: 'sealed', entry_count: count })}\n`;

test('readStream resumes at an interrupted batch, and refuses a gap', async (context) => {
  const { gateway, paths } = await startScriptedGateway(context,
    [200, `${formatEntry(5, 0)}${formatEnd(5, 1)}${formatEntry(6, 0)}{"type":"ent`],
    [503, '{"type":"urn:laketon:problem:catching-up"}'],
    [200, formatEntry(6, 0) + formatEntry(6, 1) + formatEnd(6, 2) + formatEnd(8, 0)]);
  const actual: string[] = [];
  await assert.rejects(async () => {
    for await (const { entries } of gateway.readStream(5)) actual.push(...entries.map(({ key, data }) => `${key}:${data}`));
  }, InvalidAnswerError);
  assert.deepEqual(actual, ['5-0:171', '6-0:171', '6-1:171']);
  assert.deepEqual(paths, [5, 6, 6].map((batch) => `/v1/stream?from_batch=${batch}`));
});

test('postEntries retries only transient refusals, and accepts only final entries', async (context) => {
  const [final, pending] = [{ key: 'a', status: 'final', batch: 3, index: 2, sequence: 1 }, { key: 'a', status: 'pending' }];
  const { gateway } = await startScriptedGateway(context,
    [503, '{"type":"urn:laketon:problem:overloaded"}'], [200, JSON.stringify({ entries: [final] })], [409, '{"type":"urn:laketon:problem:key-conflict"}'],
    [200, JSON.stringify({ entries: [pending] })], [202, JSON.stringify({ entries: [pending] })]);
  const entries = [{ key: 'a', data: Uint8Array.of(1) }];
  assert.deepEqual(await gateway.postEntries(entries), [final]);
  await assert.rejects(gateway.postEntries(entries), { code: 'key-conflict' });
  await assert.rejects(gateway.postEntries(entries), InvalidAnswerError);
  assert.deepEqual(await gateway.queueEntries(entries), [pending]);
});

test('the body of a POST equals that of JSON.stringify', () => {
  const allBytes = Uint8Array.from({ length: 256 }, (_, byte) => byte);
  const entries = [{ key: '"a\\', data: allBytes }, { key: 'é😀', data: Uint8Array.of() }, { key: 'odd', data: allBytes.subarray(9, 12) }];
  for (const fields of [{}, { after: undefined }, { first_attempt_batch: 7, after: '"' }]) {
    for (let count = 0; count <= entries.length; count++) {
      const listed = entries.slice(0, count).map(({ key, data }) => ({ key, data: Buffer.from(data).toString('hex') }));
      assert.equal(Buffer.from(encodeEntriesBody(entries.slice(0, count), fields)).toString(), JSON.stringify({ entries: listed, ...fields }));
    }
  }
});

test('getProof refuses the proof of another entry', async (context) => {
  const { gateway } = await startScriptedGateway(context, [200, proofText], [200, proofText]);
  assert.equal((await gateway.getProof(1, 2)).key, 'payment-2');
  await assert.rejects(gateway.getProof(1, 3), InvalidAnswerError);
});

test('postEntries stops at a final refusal of a proxy', async (context) => {
  const { gateway } = await startScriptedGateway(context, [502, '<html>'], [429, '<html>'], [413, '<html>']);
  await assert.rejects(gateway.postEntries([]), { status: 413 });
});

test('waitForNextBatch ignores a gateway that catches up', async (context) => {
  const { gateway } = await startScriptedGateway(context, [200, '{"state":"catching-up","applied_batch":0}'], [200, '{"state":"ready","applied_batch":7}']);
  assert.equal(await gateway.waitForNextBatch(), 8);
});

test('an aborted post names its last refusal, and asks for new connections after a 503', async (context) => {
  const [controller, connectionHeaders] = [new AbortController(), new Array<string | null>()];
  context.mock.method(globalThis, 'fetch', async (_: string, { headers }: RequestInit) => {
    if (connectionHeaders.push(new Headers(headers).get('connection')) === 2) controller.abort();
    return new Response('{"type":"urn:laketon:problem:superseded"}', { status: 503 });
  });
  const gateway = new Client(store, ['http://localhost'], { signal: controller.signal }).openGateway('http://localhost', 'secret');
  await assert.rejects(gateway.postEntries([]), (error: Error) => error.name === 'AbortError' && String(error.cause).includes('superseded'));
  assert.deepEqual(connectionHeaders, [null, 'close']);
});
