// Published test vectors. They are not part of the repository, and these tests skip without VECTOR_DIRECTORY.

import assert from 'node:assert/strict';
import { existsSync, readFileSync } from 'node:fs';
import { join } from 'node:path';
import { test } from 'node:test';
import { hexToBytes, utf8ToBytes } from '@noble/hashes/utils.js';
import { decodeBlsKey, decodeBlsSignature, findInvalidClaim, hashToG1, verifyBlsAggregate, VOTE_TAG } from '../src/crypto/bls.js';
import { computeRoot, hashLeaf } from '../src/crypto/merkle.js';
import { verifyTicketProof } from '../src/crypto/vrf.js';
import { REPOSITORY_DIRECTORY } from './support.js';

const VECTOR_DIRECTORY = process.env['LAKETON_TEST_VECTORS'] || join(REPOSITORY_DIRECTORY, '../shared/vectors');

function testVectorFile<T>(name: string, checkFile: (file: T) => void): void {
  const path = join(VECTOR_DIRECTORY, `${name}.json`);
  test(`matches ${name}`, { skip: !existsSync(path) }, () => checkFile(JSON.parse(readFileSync(path, 'utf8')) as T));
}

testVectorFile<{ vectors: Record<'pk' | 'alpha' | 'pi' | 'beta', string>[] }>('ecvrf-edwards25519-sha512-ell2', ({ vectors }) => {
  assert.equal(vectors.length, 3);
  for (const { pk, alpha, pi, beta } of vectors) {
    assert.deepEqual(verifyTicketProof(hexToBytes(pk), hexToBytes(alpha), hexToBytes(pi)), hexToBytes(beta));
    assert.equal(verifyTicketProof(hexToBytes(pk), hexToBytes(`${alpha}00`), hexToBytes(pi)), undefined);
  }
});

testVectorFile<{ dst: string; vectors: Record<'msg' | 'x' | 'y', string>[] }>('hash-to-curve-bls12381g1-ro', ({ dst, vectors }) => {
  assert.equal(vectors.length, 5);
  for (const { msg, x, y } of vectors) {
    assert.deepEqual({ ...hashToG1(utf8ToBytes(msg), dst).toAffine() }, { x: BigInt(`0x${x}`), y: BigInt(`0x${y}`) });
  }
});

for (const name of ['bls-minsig-basic', 'bls-minsig-drand-quicknet']) {
  testVectorFile<{ dst: string; pk?: string; vectors: { pk?: string; msg: string; sig: string }[] }>(name, (file) => {
    const claims = file.vectors.map(({ pk = file.pk ?? '', msg, sig }) => {
      const key = decodeBlsKey(hexToBytes(pk));
      const signature = decodeBlsSignature(hexToBytes(sig));
      assert.ok(key && signature);
      assert.ok(verifyBlsAggregate([key], hexToBytes(msg), signature, file.dst));
      return { key, signature, message: hexToBytes(msg) };
    });
    assert.equal(findInvalidClaim(claims, file.dst), -1);
    assert.equal(findInvalidClaim(claims, VOTE_TAG), 0);
  });
}

interface MerkleVectors {
  leaves: string[];
  roots: { tree_size: number; root: string }[];
  inclusion: { leaf_index: number; tree_size: number; path: string[] }[];
}

testVectorFile<MerkleVectors>('merkle-rfc6962-sha256', ({ leaves, roots, inclusion }) => {
  assert.equal(inclusion.length, 5);
  for (const proof of inclusion) {
    const path = { leafIndex: BigInt(proof.leaf_index), treeSize: BigInt(proof.tree_size), hashes: proof.path.map((hash) => hexToBytes(hash)) };
    const expected = roots.find(({ tree_size }) => tree_size === proof.tree_size)?.root ?? '';
    assert.deepEqual(computeRoot(path, hashLeaf(hexToBytes(leaves[proof.leaf_index] ?? ''))), hexToBytes(expected));
  }
});
