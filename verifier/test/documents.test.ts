import assert from 'node:assert/strict';
import { spawnSync } from 'node:child_process';
import { readdirSync, readFileSync } from 'node:fs';
import { basename, join } from 'node:path';
import { test } from 'node:test';
import { fileURLToPath } from 'node:url';
import { hexToBytes } from '@noble/hashes/utils.js';
import { computeFileDigest, MAX_DOCUMENT_SIZE, verifyBundle, verifyDocument } from '../src/index.js';
import { loadStores, readSample, REPOSITORY_DIRECTORY, requireRefused, requireValid, SAMPLE_DIRECTORY } from './support.js';

const { genesis, handovers } = loadStores(SAMPLE_DIRECTORY);

function verifyText(text: string, fileDigest?: Uint8Array) {
  return verifyDocument(handovers, Buffer.from(text), { fileDigest });
}

function runCommand(...commandArguments: string[]) {
  const script = fileURLToPath(new URL('../cli/main.js', import.meta.url));
  return spawnSync(process.execPath, [script, ...commandArguments], { cwd: SAMPLE_DIRECTORY, encoding: 'utf8' });
}

test('accepts every frozen sample that is final', () => {
  const names = readdirSync(SAMPLE_DIRECTORY).map((name) => basename(name, '.json')).filter((name) => name !== 'genesis');
  assert.ok(names.length >= 17);
  for (const name of names.filter((name) => name !== 'seal-open')) requireValid(verifyText(readSample(name)));
});

test('accepting handovers leaves the previous store unchanged', () => {
  requireRefused(verifyDocument(genesis, Buffer.from(readSample('certificate-later-set'))), /handovers are missing/);
});

test('refuses an open seal, also of the original file', () => {
  requireRefused(verifyText(readSample('seal-open')), /not final/);
  requireRefused(verifyText(readSample('seal-open'), hexToBytes('d102'.padEnd(64, '0'))), /not final/);
});

test('accepts the frozen bundle, and refuses it when cut off or changed', () => {
  const bundle = readFileSync(join(SAMPLE_DIRECTORY, '../instant.bundle'));
  assert.equal(requireValid(verifyBundle(genesis, bundle)).store.sets.length, handovers.sets.length);
  requireRefused(verifyDocument(genesis, bundle), /is an audit bundle/);
  for (let offset = 0; offset < bundle.length; offset += 1 + (offset >> 5)) {
    requireRefused(verifyBundle(genesis, bundle.subarray(0, offset)), /truncated|does not start/);
    requireRefused(verifyBundle(genesis, bundle.map((byte, index) => (index === offset ? byte ^ 1 : byte))), /checksum|truncated|version|does not start/);
  }
});

test('the documented example of the first release still runs', () => {
  const example = `
    import { computeFileDigest, verifyDocument, verifyGenesis } from 'laketon-verifier';
    const genesis = verifyGenesis(genesisBytes);
    if (!genesis.isValid) throw new Error(genesis.reason);
    const fileDigest = await computeFileDigest([contractBytes]);
    const verdict = verifyDocument(genesis.store, receiptBytes, { fileDigest });
    console.log(verdict.isValid ? verdict.summary : verdict.reason);`;
  const inputs = `const [genesisBytes, receiptBytes, contractBytes] = ${JSON.stringify([readSample('genesis'), readSample('receipt-digest'), 'abc'])}.map((text) => Buffer.from(text));`;
  const { stdout, stderr } = spawnSync(process.execPath, ['--input-type=module'], { input: inputs + example, cwd: join(REPOSITORY_DIRECTORY, 'verifier'), encoding: 'utf8' });
  assert.match(stdout, /the file's SHA-256 ba7816bf/, stderr);
});

test('summaries state what is not proven', () => {
  assert.match(requireValid(verifyText(readSample('evidence-votes'))).summary, /set 0 is retired/);
});

test('compares receipts and seals with the digest of a file', async () => {
  const otherDigest = await computeFileDigest([Buffer.from('a'), Buffer.from('bc')]);
  assert.deepEqual(otherDigest, hexToBytes('ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad'));
  for (const [name, prefix] of [['receipt-digest', 'a1'], ['receipts', 'a3'], ['seal-sealed', 'd107']] as const) {
    assert.match(requireValid(verifyText(readSample(name), hexToBytes(prefix.padEnd(64, '0')))).summary, /The file matches/);
    requireRefused(verifyText(readSample(name), otherDigest), /is not a digest of the document/);
  }
  for (const name of ['certificate', 'seal-void', 'receipt-nonce']) requireRefused(verifyText(readSample(name), otherDigest), /holds no digest/);
});

test('an evidence list names only proven members, once each', () => {
  const verifyList = (accused: string) => verifyText(`{"type":"evidence_list","accused":${accused},"proofs":[${readSample('evidence-votes')}]}`);
  requireValid(verifyList('[3]'));
  requireRefused(verifyList('[3,4]'), /no proof accuses member 4/);
  requireRefused(verifyList('[3,3]'), /do not strictly ascend/);
  requireRefused(verifyList('[4294967296]'), /expected 0 to 4294967295/);
});

test('accepts a file of the maximum size and refuses one more byte', () => {
  requireValid(verifyText(readSample('certificate').padEnd(MAX_DOCUMENT_SIZE)));
  requireRefused(verifyText(readSample('certificate').padEnd(MAX_DOCUMENT_SIZE + 1)), /more than 16777216 bytes/);
});

test('a reason escapes control characters of the document', () => {
  requireRefused(verifyText('{"type":"\\u001b\\u009b\\u202e"}'), /^[ -~]+$/);
});

test('the command reports each document and sets the exit status', () => {
  const valid = runCommand('--genesis', 'genesis.json', '--handovers', 'handovers.json', 'certificate-later-set.json');
  assert.equal(valid.status, 0);
  assert.match(valid.stdout, /Batch 27 \(round 29\) was led by member 3/);
  const refused = runCommand('--genesis', 'genesis.json', '--handovers', 'handovers.json', '--file', 'genesis.json', 'receipt-digest.json', 'seal-sealed.json');
  assert.equal(refused.status, 1);
  assert.equal(refused.stdout.match(/REFUSED: the file's SHA-256/g)?.length, 2);
  assert.equal(runCommand('--genesis', 'certificate.json').status, 1);
  assert.equal(runCommand('--genesis', 'missing.json').status, 2);
  assert.equal(runCommand('certificate.json').status, 2);
});
