import { equalBytes } from '@noble/curves/utils.js';
import { computeRoot, hashLeaf } from '../crypto/merkle.js';
import { requireCondition, requireEqual, requireRange } from '../refusal.js';
import { readCertificate, type VerifiedCertificate } from './certificate.js';
import { decodeExactly } from './reader.js';

const LEAF_KINDS = { digest: 1, nonce: 2, nestedRoot: 3 } as const;

export interface VerifiedReceipt {
  readonly kind: 'digest' | 'nonce';
  readonly value: Uint8Array;
  readonly certificate: VerifiedCertificate;
}

/** Verifies the encoding of a certificate. The receipts of a list share few certificates, so callers memoize it. */
export type CertificateVerifier = (encoded: Uint8Array) => VerifiedCertificate;

export function decodeReceipt(encoded: Uint8Array) {
  return decodeExactly(encoded, (reader) => {
    reader.readPrefix('receipt');
    return {
      leafKind: reader.readU8(),
      value: reader.readString(64),
      paths: reader.readList(8, () => reader.readPath()),
      certificate: reader.captureBytes(() => readCertificate(reader)),
    };
  });
}

export function verifyReceipt(encoded: Uint8Array, verifyEncodedCertificate: CertificateVerifier): VerifiedReceipt {
  const { leafKind, value, paths, certificate: [{ header }, encodedCertificate] } = decodeReceipt(encoded);
  requireRange('leaf_kind', leafKind, LEAF_KINDS.digest, LEAF_KINDS.nonce);
  const kind = leafKind === LEAF_KINDS.digest ? 'digest' : 'nonce';
  if (kind === 'digest') requireEqual('digest length', value.length, 32);
  else requireRange('nonce length', value.length, 1, 64);

  let root: Uint8Array | undefined;
  for (const path of paths) {
    root = computeRoot(path, root ? hashLeaf(Uint8Array.of(LEAF_KINDS.nestedRoot), root) : hashLeaf(Uint8Array.of(leafKind), value));
  }
  requireCondition(root, 'paths is empty');
  requireCondition(equalBytes(root, header.stampsRoot), `the paths do not lead from the ${kind} to the stamps_root of batch ${header.batch}`);
  return { kind, value, certificate: verifyEncodedCertificate(encodedCertificate) };
}
