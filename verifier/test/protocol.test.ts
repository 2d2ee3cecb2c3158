// Rules that the corpus does not isolate, because its mutants also break a later rule. These tests check the reason.

import assert from 'node:assert/strict';
import { test } from 'node:test';
import { concatBytes } from '@noble/hashes/utils.js';
import { decodeCertificate, verifyCertificate } from '../src/protocol/certificate.js';
import { encodeList, encodeString, encodeU32 } from '../src/protocol/encoding.js';
import { verifyHandover } from '../src/protocol/handover.js';
import { encodeParameters } from '../src/protocol/parameters.js';
import { encodeMember } from '../src/protocol/member.js';
import { decodeExactly } from '../src/protocol/reader.js';
import { verifyReceipt } from '../src/protocol/receipt.js';
import { verifyStatement } from '../src/protocol/statement.js';
import { loadStores, readSampleEncoding, SAMPLE_DIRECTORY } from './support.js';

const { genesis, handovers } = loadStores(SAMPLE_DIRECTORY);
const [oldSet, newSet] = handovers.sets;
assert.ok(oldSet && newSet);
const certificate = readSampleEncoding('certificate');

test('refuses a handover whose update differs from the certified one', () => {
  const updated = newSet.members.filter(({ id }) => [2, 5, 7, 8].includes(id));
  const original = { ...newSet, removed: [1], updated };
  const verifyUpdate = (changes: Partial<typeof original>) => {
    const update = { ...original, ...changes };
    return verifyHandover(genesis, concatBytes(
      Uint8Array.of(5, 1), readSampleEncoding('certificate-handover'), ...[update.number, update.changeCounter, update.nextMemberId].map(encodeU32),
      encodeParameters(update.parameters), encodeList(update.removed.map(encodeU32)), encodeList(update.updated.map(encodeMember)), encodeList([]),
    ));
  };
  assert.deepEqual(verifyUpdate({}).set.hash, newSet.hash);
  assert.throws(() => verifyUpdate({ removed: [1, 3] }), /hash of the new member set/);
  assert.throws(() => verifyUpdate({ number: 2 }), /member set number=2/);
  assert.throws(() => verifyUpdate({ removed: [1, 99] }), /removed id=99/);
  assert.throws(() => verifyUpdate({ removed: [1, 2] }), /id of a joining member=2/);
  assert.throws(() => verifyUpdate({ updated: [...updated].reverse() }), /updated: ids/);
});

test('refuses a handover of a set that another header retired', () => {
  const store = { ...genesis, sets: [{ ...oldSet, retiredBy: decodeCertificate(readSampleEncoding('certificate-later-set')).header }] };
  assert.throws(() => verifyHandover(store, readSampleEncoding('handover')), /retired by another header/);
});

test('a repeated handover does not undo later ones', () => {
  assert.equal(verifyHandover(handovers, readSampleEncoding('handover')).store, handovers);
});

test('refuses batch 0, an unknown leader and a digest without has_seal', () => {
  const decoded = decodeCertificate(certificate);
  assert.throws(() => verifyCertificate(genesis, { ...decoded, header: { ...decoded.header, batch: 0n } }), /batch=0, expected at least 1/);
  assert.throws(() => verifyCertificate(genesis, { ...decoded, header: { ...decoded.header, leader: 7 } }), /leader=7 is not in/);
  const mutant = Buffer.from(certificate);
  // seal_digest precedes vote_round, the bitmap of seven signers and the signature.
  const digestEnd = mutant.length - (8 + 3 + 48);
  mutant.fill(1, digestEnd - 32, digestEnd);
  assert.throws(() => decodeCertificate(mutant), /seal_digest is not zero/);
});

test('refuses a proposal without a signer', () => {
  const hash = new Uint8Array(32);
  const signers = { size: oldSet.members.length, indexes: [] };
  const statement = { type: 'proposal', memberSetHash: oldSet.hash, position: 1n, headerHash: hash, digest: null, signers, signature: new Uint8Array(64) } as const;
  assert.throws(() => verifyStatement(genesis, statement), /signer count=0/);
});

test('refuses a receipt with a wrong leaf kind or length, or without paths', () => {
  const cases = [[3, 32, /leaf_kind=3/], [1, 31, /digest length=31/], [2, 0, /nonce length=0/], [1, 32, /paths is empty/]] as const;
  for (const [leafKind, length, expectedReason] of cases) {
    const encoded = concatBytes(Uint8Array.of(3, 1, leafKind), encodeString(new Uint8Array(length)), encodeList([]), certificate);
    assert.throws(() => verifyReceipt(encoded, () => assert.fail('reached the certificate')), expectedReason);
  }
});

test('refuses a flag above 1 and a bitmap with a padding bit', () => {
  assert.throws(() => decodeExactly(Uint8Array.of(2), (reader) => reader.readBool()), /expected 0 to 1/);
  assert.deepEqual(decodeExactly(Uint8Array.of(0, 9, 0x80, 1), (reader) => reader.readBitmap()), { size: 9, indexes: [7, 8] });
  assert.throws(() => decodeExactly(Uint8Array.of(0, 9, 0, 2), (reader) => reader.readBitmap()), /bit 9/);
});
