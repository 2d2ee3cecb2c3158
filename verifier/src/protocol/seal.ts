import { requireCondition } from '../refusal.js';
import { readCertificate, type VerifiedCertificate, verifyCertificate } from './certificate.js';
import { decodeExactly } from './reader.js';
import type { TrustStore } from './trust-store.js';

export interface VerifiedSeal {
  readonly batch: bigint;
  /** null if the batch is void. */
  readonly digest: Uint8Array | null;
  readonly certificate: VerifiedCertificate;
}

export function verifySeal(store: TrustStore, encoded: Uint8Array): VerifiedSeal {
  const certificate = verifyCertificate(store, decodeExactly(encoded, (reader) => {
    reader.readPrefix('seal');
    requireCondition(reader.readBool(), 'the seal is not final: its batch was open and may have ended void; request its seal again');
    return readCertificate(reader);
  }));
  const { header, set } = certificate;
  const batch = header.batch - BigInt(set.parameters.sealLag);
  requireCondition(batch >= 1n, `batch=${header.batch}, expected more than seal_lag=${set.parameters.sealLag}`);
  return { batch, digest: header.hasSeal ? header.sealDigest : null, certificate };
}
