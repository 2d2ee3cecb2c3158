import { requireCondition, requireRange } from '../refusal.js';
import { readCertificate, type VerifiedCertificate, verifyCertificate } from './certificate.js';
import { MAX_SEAL_LAG } from './parameters.js';
import { decodeExactly } from './reader.js';
import type { TrustStore } from './trust-store.js';

export interface VerifiedSeal {
  readonly batch: bigint;
  /** null if the batch is void. */
  readonly digest: Uint8Array | null;
  readonly certificate: VerifiedCertificate;
}

/** Each higher form names an early seal, at the distance by which it exceeds RECORDED_FORM. */
const [OPEN_FORM, RECORDED_FORM] = [0, 1];

export function verifySeal(store: TrustStore, encoded: Uint8Array): VerifiedSeal {
  const { form, unverified } = decodeExactly(encoded, (reader) => {
    reader.readPrefix('seal');
    const form = reader.readU8();
    requireRange('seal form', form, OPEN_FORM, MAX_SEAL_LAG);
    requireCondition(form !== OPEN_FORM, 'the seal is not final: its batch was open and may have ended void; request its seal again');
    return { form, unverified: readCertificate(reader) };
  });
  const certificate = verifyCertificate(store, unverified);
  const { header, set } = certificate;
  if (form > RECORDED_FORM) {
    const distance = form - RECORDED_FORM;
    const digest = header.earlySeals[distance - 1];
    requireCondition(digest, `the header of batch=${header.batch} has no early seal at distance=${distance}`);
    return { batch: header.batch - BigInt(distance), digest, certificate };
  }
  const batch = header.batch - BigInt(set.parameters.sealLag);
  requireCondition(batch >= 1n, `batch=${header.batch}, expected more than seal_lag=${set.parameters.sealLag}`);
  return { batch, digest: header.sealDigest, certificate };
}
