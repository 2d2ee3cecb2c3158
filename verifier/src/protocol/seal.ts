import { requireCondition, requireRange } from '../refusal.js';
import { readCertificate, type VerifiedCertificate, verifyCertificate } from './certificate.js';
import { decodeExactly } from './reader.js';
import type { TrustStore } from './trust-store.js';

export interface VerifiedSeal {
  readonly batch: bigint;
  /** null if the batch is void. */
  readonly digest: Uint8Array | null;
  readonly certificate: VerifiedCertificate;
}

const [OPEN_FORM, EARLY_FORM] = [0, 2];

export function verifySeal(store: TrustStore, encoded: Uint8Array): VerifiedSeal {
  const { form, unverified } = decodeExactly(encoded, (reader) => {
    reader.readPrefix('seal');
    const form = reader.readU8();
    requireRange('seal form', form, OPEN_FORM, EARLY_FORM);
    requireCondition(form !== OPEN_FORM, 'the seal is not final: its batch was open and may have ended void; request its seal again');
    return { form, unverified: readCertificate(reader) };
  });
  const certificate = verifyCertificate(store, unverified);
  const { header, set } = certificate;
  if (form === EARLY_FORM) {
    requireCondition(header.parentSeal, `the header of batch=${header.batch} has no parent_seal`);
    return { batch: header.batch - 1n, digest: header.parentSeal, certificate };
  }
  const batch = header.batch - BigInt(set.parameters.sealLag);
  requireCondition(batch >= 1n, `batch=${header.batch}, expected more than seal_lag=${set.parameters.sealLag}`);
  return { batch, digest: header.sealDigest, certificate };
}
