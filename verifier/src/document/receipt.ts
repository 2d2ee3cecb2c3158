import { bytesToHex } from '@noble/hashes/utils.js';
import { decodeCertificate, type VerifiedCertificate, verifyCertificate } from '../protocol/certificate.js';
import { type CertificateVerifier, verifyReceipt } from '../protocol/receipt.js';
import type { TrustStore } from '../protocol/trust-store.js';
import { requireRange } from '../refusal.js';
import { deriveBatchFields, describeTime } from './certificate.js';
import type { Conclusion } from './conclusion.js';
import { convertObject, type Fields } from './fields.js';

export const MAX_RECEIPT_COUNT = 1024;

/** The result caches certificates for the duration of one document. */
function createCertificateVerifier(store: TrustStore): CertificateVerifier {
  const cache = new Map<string, VerifiedCertificate>();
  return (encoded) => {
    const key = bytesToHex(encoded);
    const certificate = cache.get(key) ?? verifyCertificate(store, decodeCertificate(encoded));
    cache.set(key, certificate);
    return certificate;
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

/** The certificate of each store's last receipt. One file can hold thousands of receipts of one batch. */
const lastCertificates = new WeakMap<TrustStore, { key: string; certificate: VerifiedCertificate }>();

export function verifyReceiptDocument(fields: Fields, store: TrustStore): Conclusion {
  return verifyReceiptFields(fields, (encoded) => {
    const [key, last] = [bytesToHex(encoded), lastCertificates.get(store)];
    const certificate = last?.key === key ? last.certificate : verifyCertificate(store, decodeCertificate(encoded));
    lastCertificates.set(store, { key, certificate });
    return certificate;
  });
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
