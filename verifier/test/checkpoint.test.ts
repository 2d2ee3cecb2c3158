import assert from 'node:assert/strict';
import { readFileSync } from 'node:fs';
import { join } from 'node:path';
import { test } from 'node:test';
import { loadCheckpoint, verifyDocument } from '../src/index.js';
import { loadStores, readSample, REPOSITORY_DIRECTORY, requireRefused, requireValid, SAMPLE_DIRECTORY } from './support.js';

const readCheckpoint = (number: number) => readFileSync(join(REPOSITORY_DIRECTORY, `testdata/checkpoints/set-${number}.json`));
const { handovers } = JSON.parse(readSample('handovers')) as { handovers: object[] };
const expected = loadStores(SAMPLE_DIRECTORY).handovers;

test('a checkpoint stands for the handovers before it', () => {
  for (const number of [0, 1]) {
    let { store } = requireValid(loadCheckpoint(readCheckpoint(number)));
    store.sets[0]?.members.forEach(({ votePoint, voteKey }) => assert.deepEqual(votePoint.toBytes(true), Uint8Array.from(voteKey)));
    for (const handover of handovers.slice(number)) ({ store } = requireValid(verifyDocument(store, Buffer.from(JSON.stringify(handover)))));
    assert.deepEqual(store.sets.map(({ hash }) => hash), expected.sets.slice(number).map(({ hash }) => hash));
    assert.equal(verifyDocument(store, Buffer.from(JSON.stringify(handovers[0]))).isValid, number === 0);
  }
});

test('an altered checkpoint is refused', () => {
  const fields = JSON.parse(readCheckpoint(1).toString()) as { encoded: string };
  const load = (changes: object) => loadCheckpoint(Buffer.from(JSON.stringify({ ...fields, ...changes })));
  requireRefused(load({ last_batch: 1 }), /last_batch/);
  requireRefused(load({ encoded: `${fields.encoded.slice(0, 400)}00000000${fields.encoded.slice(408)}` }), /hash of the member set/);
  requireRefused(load({ encoded: fields.encoded.slice(0, -2) }), /truncated/);
});

test('the network id authenticates the start time of a checkpoint', () => {
  const shiftStartTime = (content: Buffer) => {
    const fields = JSON.parse(content.toString()) as { encoded: string };
    return Buffer.from(JSON.stringify({ ...fields, encoded: `${fields.encoded.slice(0, 82)}ff${fields.encoded.slice(84)}` }));
  };
  requireRefused(loadCheckpoint(shiftStartTime(readCheckpoint(1))), /network_id/);
  const withoutGenesisSet = readFileSync(join(REPOSITORY_DIRECTORY, 'testdata/checkpoints/set-1-without-genesis-set.json'));
  requireRefused(loadCheckpoint(withoutGenesisSet), /supply the genesis/);
  requireValid(loadCheckpoint(withoutGenesisSet, expected));
  requireRefused(loadCheckpoint(shiftStartTime(withoutGenesisSet), expected), /start_time/);
});
