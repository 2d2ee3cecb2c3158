import { decodeCertificate, type VerifiedCertificate, verifyCertificate } from '../protocol/certificate.js';
import { computeSlotStart } from '../protocol/history.js';
import type { TrustStore } from '../protocol/trust-store.js';
import { requireCondition, requireRange } from '../refusal.js';
import { type Conclusion, describeMember } from './conclusion.js';
import type { DerivedObject, Fields } from './fields.js';
import { formatTime } from './time.js';

/** The keys that certificate and receipt documents share. */
export function deriveBatchFields({ header, set }: VerifiedCertificate): DerivedObject {
  return {
    batch: header.batch,
    time: formatTime(header.time),
    time_unix_ms: header.time,
    max_time_error_ms: set.parameters.maxTimeErrorMillis,
    header_hash: header.hash,
  };
}

export function describeTime({ header, set }: VerifiedCertificate): string {
  return `${formatTime(header.time)} (stated error ${set.parameters.maxTimeErrorMillis} ms)`;
}

function verifyCertificateFields(fields: Fields, store: TrustStore): VerifiedCertificate {
  fields.requireValues({ type: 'certificate' });
  const certificate = verifyCertificate(store, decodeCertificate(fields.readHex('encoded')));
  const { header, set, leader, signerCount } = certificate;
  fields.requireValues({
    ...deriveBatchFields(certificate),
    round: header.round,
    leader: leader.id,
    leader_name: leader.name,
    slot_start_unix_ms: computeSlotStart(store, set, header.time),
    signer_count: signerCount,
  });
  return certificate;
}

function describeCertificate(certificate: VerifiedCertificate): string {
  const { header, set, leader, signerCount } = certificate;
  return `Batch ${header.batch} (round ${header.round}) was led by ${describeMember(leader)} at ${describeTime(certificate)}. `
    + `${signerCount} of ${set.members.length} members signed.`;
}

export function verifyCertificateDocument(fields: Fields, store: TrustStore): Conclusion {
  const certificate = verifyCertificateFields(fields, store);
  return { headers: [certificate.header], summary: describeCertificate(certificate) };
}

export function verifyRoundDocument(fields: Fields, store: TrustStore): Conclusion {
  requireCondition(fields.readBool('final'), "final=false: the answer is a node's own claim, without proof");
  const round = fields.readU64('round');
  const certificate = fields.readObject('certificate', (nested) => verifyCertificateFields(nested, store));
  const { header } = certificate;
  requireRange('round', round, header.parentRound + 1n, header.round);
  if (round === header.round) {
    fields.requireValues({ status: 'certified', leader: header.leader, reason: '' });
    return { headers: [header], summary: `Round ${round} is certified. ${describeCertificate(certificate)}` };
  }
  fields.requireValues({ status: 'leaderless', leader: null, reason: 'superseded' });
  return { headers: [header], summary: `Round ${round} is leaderless: batch ${header.batch} of round ${header.round} directly follows round ${header.parentRound}.` };
}
