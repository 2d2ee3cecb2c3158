import assert from 'node:assert/strict';
import { spawnSync } from 'node:child_process';
import { chmod, mkdtemp, rm, writeFile } from 'node:fs/promises';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { test, type TestContext } from 'node:test';
import { type Certificate, type Client, NodesError, type Seal } from 'laketon-verifier/client';
import { Ledger } from './ledger.js';

/** Returns a ledger with files in its directory. It has no seal file, so it needs no client. */
async function createLedger(context: TestContext, files: Record<string, string | Buffer>, parentDirectory = tmpdir()) {
  const directory = await mkdtemp(join(parentDirectory, 'ledger-'));
  context.after(() => rm(directory, { recursive: true }));
  for (const [name, content] of Object.entries(files)) await writeFile(join(directory, name), content);
  const ledger = await Ledger.openDirectory(directory, {} as Client);
  const cutTexts = async (batch: number) => {
    await ledger.cutBatch({ batch } as Certificate, join(directory, 'entries.csv'));
    return ledger.openBatches.get(batch)?.entries.map(({ text }) => text);
  };
  return { directory, ledger, cutTexts };
}

test('holds the flock(2) lock that the Go example takes', async (context) => {
  const { directory } = await createLedger(context, {});
  assert.equal(spawnSync('flock', ['--nonblock', join(directory, 'lock'), 'true']).status, 1);
  await assert.rejects(Ledger.openDirectory(directory, {} as Client), /no other process/);
});

test('refuses an entry that is not UTF-8', async (context) => {
  const { cutTexts } = await createLedger(context, { 'entries.csv': Buffer.from('a\nMüller\n', 'latin1') });
  await assert.rejects(cutTexts(1), /line 2 is not UTF-8/);
});

test('ignores an unfinished line that ends inside a character', async (context) => {
  const { cutTexts } = await createLedger(context, { 'entries.csv': Buffer.from('\ufeffMüller\r\nMö').subarray(0, -1) });
  assert.deepEqual(await cutTexts(1), ['Müller']);
});

test('a void batch releases no entry that another batch holds', async (context) => {
  const encodeBatch = (batch: number) => JSON.stringify({ batch, entries: [{ line_number: 1, text: 'a' }] });
  const { ledger, cutTexts } = await createLedger(context, { 'entries.csv': 'a\nb\n', 'batch-000000000001.json': encodeBatch(1), 'batch-000000000002.json': encodeBatch(2) });
  await ledger.recordSeal({ batch: 1, status: 'void' } as Seal);
  assert.deepEqual(await cutTexts(3), ['b']);
});

test('refuses an entries file that differs from the ledger', async (context) => {
  const { directory, cutTexts } = await createLedger(context, { 'entries.csv': 'M\ufffdller\nb\n' });
  await cutTexts(1);
  for (const entries of ['M\ufffdller\n', 'M\ufffdller\nb', 'M\ufffdller\nc\nd\n']) {
    await writeFile(join(directory, 'entries.csv'), entries);
    await assert.rejects(cutTexts(2), /line 2 is lost or changed, expected "b"/);
  }
  await writeFile(join(directory, 'entries.csv'), 'Müller\nb\xc2\x85\r\nc\n', 'latin1');
  assert.deepEqual(await cutTexts(2), ['c']);
});

// Linux refuses to sync the null device.
test('a cut requires a synced entries file', async (context) => {
  const { ledger } = await createLedger(context, {});
  await assert.rejects(ledger.cutBatch({ batch: 1 } as Certificate, '/dev/null'), /fsync/);
});

test('a backlog settles in bounded batches', async (context) => {
  const { directory, ledger, cutTexts } = await createLedger(context, { 'entries.csv': 'a\n'.repeat(50_000) });
  const cutLineRange = async (batch: number) => {
    await cutTexts(batch);
    return [0, -1].map((index) => ledger.openBatches.get(batch)?.entries.at(index)?.line_number);
  };
  assert.deepEqual(await cutLineRange(1), [1, 20_000]);
  ledger.openBatches.delete(1); // The effect of a seal.
  assert.deepEqual(await cutLineRange(2), [20_001, 40_000]);
  assert.deepEqual(await cutLineRange(3), [40_001, 50_000]);
  await ledger.recordSeal({ batch: 2, status: 'void' } as Seal);
  assert.deepEqual(await cutLineRange(4), [20_001, 40_000]);
  await writeFile(join(directory, 'entries.csv'), 'a\n');
  await assert.rejects(cutTexts(5), /is lost or changed/);
});

test('the batch limit follows the outcomes', async (context) => {
  const { ledger, cutTexts } = await createLedger(context, { 'entries.csv': 'a\n'.repeat(30_000) });
  for (const [index, expectedCount] of [20_000, 20_000, 10_000, 5000, 2500, 1250, 625, 312, 312, 625, 1250].entries()) {
    const batch = index + 1;
    assert.equal((await cutTexts(batch))?.length, expectedCount);
    await ledger.recordSeal({ batch, status: batch > 8 ? 'sealed' : 'void', digest: ledger.openBatches.get(batch)?.digest.toString('hex') } as Seal);
  }
});

test('reads entries in an unreadable directory', async (context) => {
  const { directory, ledger } = await createLedger(context, { 'entries.csv': '' }, '/tmp'); // TMPDIR may be private to root.
  await chmod(join(directory, 'entries.csv'), 0o644);
  await chmod(directory, 0o311);
  const isRoot = process.geteuid?.() === 0;
  if (isRoot) process.seteuid?.(65534);
  try {
    await assert.doesNotReject(ledger.cutBatch({ batch: 1 } as Certificate, join(directory, 'entries.csv')));
  } finally {
    if (isRoot) process.seteuid?.(0);
    await chmod(directory, 0o700);
  }
});

test('a ledger waits for the handovers that a stored seal needs', async (context) => {
  const directory = await mkdtemp(join(tmpdir(), 'ledger-'));
  context.after(() => rm(directory, { recursive: true }));
  await writeFile(join(directory, 'batch-000000000001.seal.json'), '{}');
  let requestCount = 0;
  const nodes = {
    followHandovers: async () => { if (++requestCount < 2) throw new NodesError(new Map()); },
    verifySeal: () => Promise.reject(new Error(`requestCount=${requestCount}`)),
  };
  await assert.rejects(Ledger.openDirectory(directory, nodes as unknown as Client), /requestCount=2/);
});
