import type { Fp2 } from '@noble/curves/abstract/tower.js';
import type { WeierstrassPoint, WeierstrassPointCons } from '@noble/curves/abstract/weierstrass.js';
import { bls12_381 } from '@noble/curves/bls12-381.js';
import { bytesToNumberBE, concatBytes, equalBytes } from '@noble/curves/utils.js';
import { sha256 } from '@noble/hashes/sha2.js';

export const VOTE_TAG = 'BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_';
export const POSSESSION_TAG = 'BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_';

export type BlsKey = WeierstrassPoint<Fp2>;
export type BlsSignature = WeierstrassPoint<bigint>;

export interface BlsClaim {
  readonly key: BlsKey;
  readonly message: Uint8Array;
  readonly signature: BlsSignature;
}

/** Bounds the memory of the line coefficients, and the search for the invalid claim of a failed batch. */
const BATCH_SIZE = 32;

/** Flags in the first byte of an encoded point. */
const COMPRESSED_FLAG = 0x80;
const SIGN_FLAG = 0x20;

const { G1, G2, fields, pairingBatch } = bls12_381;
const NEGATED_GENERATOR = G2.Point.BASE.negate();

/** fromBytes checks the curve equation and the subgroup. The round trip admits only the canonical compressed form. */
function decodePoint<Field>(group: WeierstrassPointCons<Field>, encoded: Uint8Array): WeierstrassPoint<Field> | undefined {
  try {
    const point = group.fromBytes(encoded);
    return !point.is0() && equalBytes(point.toBytes(true), encoded) ? point : undefined;
  } catch {
    return undefined;
  }
}

export function decodeBlsKey(encoded: Uint8Array): BlsKey | undefined {
  return decodePoint(G2.Point, encoded);
}

/** Decompresses a key that has passed decodeBlsKey before. It omits the subgroup check, which takes most of that time. */
export function decodeTrustedBlsKey(encoded: Uint8Array): BlsKey | undefined {
  const { Fp, Fp2: field } = fields;
  const flags = (encoded[0] ?? 0) & 0xe0;
  const x = { c1: BigInt.asUintN(381, bytesToNumberBE(encoded.subarray(0, 48))), c0: bytesToNumberBE(encoded.subarray(48)) };
  if ((flags & ~SIGN_FLAG) !== COMPRESSED_FLAG || !Fp.isValid(x.c0) || !Fp.isValid(x.c1)) return undefined;
  try {
    const y = field.sqrt(field.add(field.mul(field.sqr(x), x), G2.Point.CURVE().b));
    const isLargerRoot = 2n * (y.c1 === 0n ? y.c0 : y.c1) > Fp.ORDER;
    return G2.Point.fromAffine({ x, y: isLargerRoot === ((flags & SIGN_FLAG) !== 0) ? y : field.neg(y) });
  } catch {
    return undefined;
  }
}

export function decodeBlsSignature(encoded: Uint8Array): BlsSignature | undefined {
  return decodePoint(G1.Point, encoded);
}

export function hashToG1(message: Uint8Array, tag: string): WeierstrassPoint<bigint> {
  return G1.hashToCurve(message, { DST: tag });
}

/** Reports whether e(signature, g2) is the product of the pairings of terms. */
function checkPairing(signature: BlsSignature, terms: { g1: WeierstrassPoint<bigint>; g2: BlsKey }[]): boolean {
  const pairs = [...terms, { g1: signature, g2: NEGATED_GENERATOR }];
  if (pairs.some(({ g1, g2 }) => g1.is0() || g2.is0())) return false;
  return fields.Fp12.eql(pairingBatch(pairs), fields.Fp12.ONE);
}

/** Verifies the aggregate signature of one message. Each key must have a verified possession proof. */
export function verifyBlsAggregate(keys: readonly BlsKey[], message: Uint8Array, signature: BlsSignature, tag: string): boolean {
  const keySum = keys.reduce((sum, key) => sum.add(key), G2.Point.ZERO);
  return checkPairing(signature, [{ g1: hashToG1(message, tag), g2: keySum }]);
}

/** Returns the index of the first claim whose signature does not verify, or -1. */
export function findInvalidClaim(claims: readonly BlsClaim[], tag: string): number {
  for (let start = 0; start < claims.length; start += BATCH_SIZE) {
    const batch = claims.slice(start, start + BATCH_SIZE);
    if (verifyBatch(batch, tag)) continue;
    const index = batch.findIndex(({ key, message, signature }) => !verifyBlsAggregate([key], message, signature, tag));
    if (index >= 0) return start + index;
  }
  return -1;
}

/**
 * Checks a linear combination of claims with one final exponentiation. The 128-bit coefficients are hashes of
 * all claims, so errors in two signatures cannot be chosen to cancel, and the verdict is deterministic.
 */
function verifyBatch(claims: readonly BlsClaim[], tag: string): boolean {
  const seed = sha256(concatBytes(...claims.flatMap(({ key, message, signature }) => [key.toBytes(), sha256(message), signature.toBytes()])));
  let signatureSum = G1.Point.ZERO;
  const terms = claims.map(({ key, message, signature }, index) => {
    const coefficient = 1n + bytesToNumberBE(sha256(concatBytes(seed, Uint8Array.of(index))).subarray(0, 16));
    signatureSum = signatureSum.add(signature.multiplyUnsafe(coefficient));
    return { g1: hashToG1(message, tag).multiplyUnsafe(coefficient), g2: key };
  });
  return checkPairing(signatureSum, terms);
}
