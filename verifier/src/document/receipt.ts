import { bytesToHex } from '@noble/hashes/utils.js';
import { checkHeader, decodeCertificate, type VerifiedCertificate, verifyCertificate } from '../protocol/certificate.js';
import { type CertificateVerifier, verifyReceipt } from '../protocol/receipt.js';
import type { TrustStore } from '../protocol/trust-store.js';
import { requireRange } from '../refusal.js';
import { deriveBatchFields, describeTime } from './certificate.js';
import type { Conclusion } from './conclusion.js';
import { convertObject, type Fields } from './fields.js';

export const MAX_RECEIPT_COUNT = 1024;

/**
 * For each store, which is immutable, the encodings of the last certificates that it verified. The receipts of a file, or of concurrent
 * calls, share few certificates. The cache holds no object of a verdict, which the caller could alter.
 */
const verifiedEncodings = new WeakMap<TrustStore, Set<string>>();

function createCertificateVerifier(store: TrustStore): CertificateVerifier {
  const cache = verifiedEncodings.get(store) ?? new Set<string>();
  verifiedEncodings.set(store, cache);
  return (encoded): VerifiedCertificate => {
    const [key, certificate] = [bytesToHex(encoded), decodeCertificate(encoded)];
    if (!cache.has(key)) {
      verifyCertificate(store, certificate);
      if (cache.add(key).size > MAX_RECEIPT_COUNT) cache.delete(cache.values().next().value as string);
    }
    return { header: certificate.header, ...checkHeader(store, certificate.header), signerCount: certificate.signers.indexes.length };
  };
}

function verifyReceiptFields(fields: Fields, verifyEncodedCertificate: CertificateVerifier): Conclusion {
  fields.requireValues({ type: 'receipt' });
  const { kind, value, certificate } = verifyReceipt(fields.readHex('encoded'), verifyEncodedCertificate);
  fields.requireValues({ ...deriveBatchFields(certificate), [kind]: value });
  return {
    summary: `The ${kind} ${bytesToHex(value)} existed before batch ${certificate.header.batch} was certified, with the time ${describeTime(certificate)}.`,
    digests: kind === 'digest' ? [value] : [],
    headers: [certificate.header],
  };
}

export function verifyReceiptDocument(fields: Fields, store: TrustStore): Conclusion {
  return verifyReceiptFields(fields, createCertificateVerifier(store));
}

export function verifyReceiptList(fields: Fields, store: TrustStore): Conclusion {
  const verifyEncodedCertificate = createCertificateVerifier(store);
  requireRange('receipt count', fields.readList('receipts', (value) => value).length, 1, MAX_RECEIPT_COUNT);
  const conclusions = fields.readList('receipts', (value) => convertObject(value, (nested) => verifyReceiptFields(nested, verifyEncodedCertificate)));
  return {
    summary: conclusions.map(({ summary }) => summary).join('\n'),
    digests: conclusions.flatMap(({ digests }) => digests ?? []),
    headers: conclusions.flatMap(({ headers }) => headers ?? []),
  };
}
