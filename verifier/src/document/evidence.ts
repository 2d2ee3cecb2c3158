import { type VerifiedEvidence, verifyEvidence } from '../protocol/evidence.js';
import { findReinstatement } from '../protocol/history.js';
import type { SignedStatement } from '../protocol/statement.js';
import { findTrustedSet, type TrustStore } from '../protocol/trust-store.js';
import { requireAscending, requireCondition } from '../refusal.js';
import { type Conclusion, describeMember } from './conclusion.js';
import { convertObject, convertU32, type DerivedObject, type Fields } from './fields.js';

const CONVICTION_NOTE = "Evidence shows that a key signed both statements. Only a certified header convicts the key's member.";

function deriveStatementFields({ type, position, headerHash, digest, signers }: SignedStatement): DerivedObject {
  const isSeal = type === 'seal';
  return { type, round: isSeal ? null : position, batch: isSeal ? position : null, header_hash: headerHash, digest, signer_count: signers.indexes.length };
}

function verifyEvidenceFields(fields: Fields, store: TrustStore): VerifiedEvidence {
  fields.requireValues({ type: 'evidence' });
  const evidence = verifyEvidence(store, fields.readHex('encoded'));
  fields.requireValues({
    accused: evidence.accused.map(({ id }) => id),
    accused_names: evidence.accused.map(({ name }) => name),
    member_set_number: evidence.set.number,
    first: deriveStatementFields(evidence.first),
    second: deriveStatementFields(evidence.second),
  });
  return evidence;
}

function describeEvidence(store: TrustStore, { first, second, set, accused }: VerifiedEvidence): string {
  const retiredBy = set.retiredBy ?? findTrustedSet(store, set.number)?.retiredBy;
  const retirement = retiredBy ? ` Member set ${set.number} is retired, and whoever obtained its keys since could have signed both.` : '';
  const reinstatedIds = accused.map(({ id }) => id).filter((id) => findReinstatement(store, id, set.number) !== undefined);
  const reinstatement = reinstatedIds.length > 0 ? ` Reinstated since: ${reinstatedIds.join(', ')}.` : '';
  return `Conflicting ${first.type} and ${second.type} statements for ${first.type === 'seal' ? 'batch' : 'round'} ${first.position} `
    + `are both signed by ${accused.map(describeMember).join(', ')}.${retirement}${reinstatement}`;
}

/** Returns the summary of an evidence document or list, with the retirements and reinstatements that store knows. */
export function summarizeEvidence(store: TrustStore, proofs: readonly VerifiedEvidence[], isList: boolean): string {
  return [...proofs.map((proof) => describeEvidence(store, proof)), CONVICTION_NOTE, ...(isList ? ['The list does not prove that no other evidence exists.'] : [])].join('\n');
}

export function verifyEvidenceDocument(fields: Fields, store: TrustStore): Conclusion {
  const proof = verifyEvidenceFields(fields, store);
  return { proofs: [proof], summary: summarizeEvidence(store, [proof], false) };
}

export function verifyEvidenceList(fields: Fields, store: TrustStore): Conclusion {
  const listedIds = fields.readList('accused', convertU32);
  requireAscending('accused', listedIds);
  const proofs = fields.readList('proofs', (value) => convertObject(value, (nested) => verifyEvidenceFields(nested, store)));
  const provenIds = new Set(proofs.flatMap(({ accused }) => accused.map(({ id }) => id)));
  for (const id of listedIds) requireCondition(provenIds.has(id), `accused: no proof accuses member ${id}`);
  requireCondition(listedIds.length > 0, 'accused=[], which does not prove that no evidence exists');
  return { proofs, summary: summarizeEvidence(store, proofs, true) };
}
