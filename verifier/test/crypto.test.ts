import assert from 'node:assert/strict';
import { readFileSync } from 'node:fs';
import { join } from 'node:path';
import { test } from 'node:test';
import { bls12_381 } from '@noble/curves/bls12-381.js';
import { hexToBytes } from '@noble/hashes/utils.js';
import { type BlsClaim, decodeBlsKey, decodeBlsSignature, findInvalidClaim, hashToG1, POSSESSION_TAG, verifyBlsAggregate, VOTE_TAG } from '../src/crypto/bls.js';
import { isValidEdwardsKey } from '../src/crypto/edwards.js';
import { computeRoot } from '../src/crypto/merkle.js';
import { REPOSITORY_DIRECTORY } from './support.js';

type InvalidPoints = Record<'message' | 'valid_key' | 'valid_signature', string> & Record<'edwards_keys' | 'vote_keys' | 'vote_signatures', Record<string, string>>;

const points = JSON.parse(readFileSync(join(REPOSITORY_DIRECTORY, 'internal/protocol/testdata/invalid-points.json'), 'utf8')) as InvalidPoints;

for (const [group, isAccepted] of [['edwards_keys', isValidEdwardsKey], ['vote_keys', decodeBlsKey], ['vote_signatures', decodeBlsSignature]] as const) {
  test(`refuses the invalid ${group}`, () => {
    const entries = Object.entries(points[group]);
    assert.ok(entries.length >= 10);
    assert.deepEqual(entries.filter(([, encoded]) => isAccepted(hexToBytes(encoded))), []);
  });
}

test('refuses an empty key set and keys that sum to the identity', () => {
  const key = decodeBlsKey(hexToBytes(points.valid_key));
  const signature = decodeBlsSignature(hexToBytes(points.valid_signature));
  const message = hexToBytes(points.message);
  assert.ok(key && signature);
  assert.ok(verifyBlsAggregate([key], message, signature, VOTE_TAG));
  assert.ok(!verifyBlsAggregate([], message, signature, VOTE_TAG));
  assert.ok(!verifyBlsAggregate([key, key.negate()], message, signature, VOTE_TAG));
});

test('finds two invalid signatures whose errors cancel, after the first batch', () => {
  const errors = new Map([[33, bls12_381.G1.Point.BASE], [34, bls12_381.G1.Point.BASE.negate()]]);
  const claims = Array.from({ length: 35 }, (_, index): BlsClaim => {
    const secret = BigInt(index + 2);
    const message = Uint8Array.of(index);
    const signature = hashToG1(message, POSSESSION_TAG).multiplyUnsafe(secret).add(errors.get(index) ?? bls12_381.G1.Point.ZERO);
    return { key: bls12_381.G2.Point.BASE.multiplyUnsafe(secret), message, signature };
  });
  assert.equal(findInvalidClaim(claims, POSSESSION_TAG), 33);
});

test('refuses a Merkle path of the wrong length or outside its tree', () => {
  const hash = new Uint8Array(32);
  assert.throws(() => computeRoot({ leafIndex: 0n, treeSize: 2n, hashes: [hash, hash] }, hash), /too many/);
  assert.throws(() => computeRoot({ leafIndex: 0n, treeSize: 3n, hashes: [hash] }, hash), /too few/);
  assert.throws(() => computeRoot({ leafIndex: 2n, treeSize: 2n, hashes: [hash] }, hash), /outside the tree/);
});
