import { bytesToHex } from '@noble/hashes/utils.js';
import { verifySeal } from '../protocol/seal.js';
import type { TrustStore } from '../protocol/trust-store.js';
import { describeTime } from './certificate.js';
import type { Conclusion } from './conclusion.js';
import type { Fields } from './fields.js';

export function verifySealDocument(fields: Fields, store: TrustStore): Conclusion {
  const { batch, digest, certificate } = verifySeal(store, fields.readHex('encoded'));
  const { header } = certificate;
  fields.requireValues({ batch, status: digest ? 'sealed' : 'void', final: true, digest, certificate_batch: header.batch });
  const outcome = digest ? `sealed with the digest ${bytesToHex(digest)}` : 'void: it has no seal';
  return {
    summary: `Batch ${batch} is ${outcome}. Batch ${header.batch} recorded this at ${describeTime(certificate)}, which makes it final.`,
    digests: digest ? [digest] : [],
    batch,
    headers: [header],
  };
}
