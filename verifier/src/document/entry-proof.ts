import { sha256 } from '@noble/hashes/sha2.js';
import { verifyEntryProof } from '../protocol/entry-proof.js';
import type { TrustStore } from '../protocol/trust-store.js';
import type { Conclusion } from './conclusion.js';
import type { Fields } from './fields.js';
import { formatTime } from './time.js';

export function verifyEntryProofDocument(fields: Fields, store: TrustStore): Conclusion {
  const { batch, index, time, member, sequence, key, data, certificate } = verifyEntryProof(store, fields.readHex('encoded'));
  fields.requireValues({ batch, index, time: formatTime(time), member, sequence, key, data });
  return {
    summary: `Entry ${JSON.stringify(key)} of member ${member}, with sequence ${sequence}, is final at index ${index} of batch ${batch}, certified at ${formatTime(time)}.`,
    digests: [sha256(data)],
    batch,
    headers: [certificate.header],
  };
}
