// A verifier of Laketon documents that implements docs/formats.md and shares no code with the Go implementation.

import { equalBytes } from '@noble/curves/utils.js';
import { sha256 } from '@noble/hashes/sha2.js';
import { bytesToHex } from '@noble/hashes/utils.js';
import { verifyBundleContent } from './bundle/bundle.js';
import { isBundle } from './bundle/records.js';
import { verifyCertificateDocument, verifyRoundDocument } from './document/certificate.js';
import { loadCheckpointDocument } from './document/checkpoint.js';
import type { Conclusion } from './document/conclusion.js';
import { createDocumentCheck } from './document/document-set.js';
import { verifyEvidenceDocument, verifyEvidenceList } from './document/evidence.js';
import { convertObject, type Fields } from './document/fields.js';
import { verifyGenesisDocument } from './document/genesis.js';
import { verifyHandoverDocument, verifyHandoverList } from './document/handover.js';
import { parseJson } from './document/json.js';
import { verifyReceiptDocument, verifyReceiptList } from './document/receipt.js';
import { verifySealDocument } from './document/seal.js';
import { decodeText, splitDocuments } from './document/text.js';
import { type TrustStore, UNKNOWN_SET_REASON } from './protocol/trust-store.js';
import { quoteText, RefusalError, requireCondition } from './refusal.js';

export { MAX_BUNDLE_SIZE } from './bundle/records.js';
export { MAX_DOCUMENT_SIZE, splitDocuments } from './document/text.js';
export type { TrustStore };

export interface Acceptance extends Conclusion {
  readonly isValid: true;
  /** The document's `type`. */
  readonly type: string;
  /** What the document proves, as lines of plain text. It contains member names, so a page must not insert it as HTML. */
  readonly summary: string;
  /** The store for later calls. It includes the document's handovers, if it has any. */
  readonly store: TrustStore;
}

export interface Refusal {
  readonly isValid: false;
  /** The first rule that the document breaks, as plain text. */
  readonly reason: string;
}

export type Verdict = Acceptance | Refusal;

export interface VerifyOptions {
  /** The SHA-256 of an original file, which the document must stamp or seal. */
  readonly fileDigest?: Uint8Array | undefined;
}

export interface HistoryOptions {
  /** The hash of a header from a trusted source. */
  readonly checkpoint?: Uint8Array | undefined;
  /** A verdict of verifyBundle for the same checkpoint. */
  readonly bundle?: Acceptance | undefined;
}

const VERIFIERS = new Map<string, (fields: Fields, store: TrustStore) => Conclusion>([
  ['certificate', verifyCertificateDocument],
  ['round', verifyRoundDocument],
  ['receipt', verifyReceiptDocument],
  ['receipts', verifyReceiptList],
  ['seal', verifySealDocument],
  ['evidence', verifyEvidenceDocument],
  ['evidence_list', verifyEvidenceList],
  ['handover', verifyHandoverDocument],
  ['handovers', verifyHandoverList],
]);

/** Verifies the bytes of a genesis.json. Its cost grows with the member count, so keep the verdict's store. */
export function verifyGenesis(content: Uint8Array): Verdict {
  return verifyJson(content, (fields) => ({ type: 'genesis', ...verifyGenesisDocument(fields) }));
}

/** Takes the place of verifyGenesis for a file of `laketon checkpoint` from a trusted source. The store refuses documents of earlier member sets. */
export function loadCheckpoint(content: Uint8Array): Verdict {
  return verifyJson(content, (fields) => ({ type: 'checkpoint', ...loadCheckpointDocument(fields) }));
}

/** Verifies the bytes of a document against store, which it never modifies. */
export function verifyDocument(store: TrustStore, content: Uint8Array, { fileDigest }: VerifyOptions = {}): Verdict {
  return verifyJson(content, (fields) => {
    const type = fields.readText('type');
    const verifyFields = VERIFIERS.get(type);
    requireCondition(verifyFields, `type=${quoteText(type)}, expected one of ${[...VERIFIERS.keys()].join(', ')}`);
    const conclusion = verifyFields(fields, store);
    return { ...(fileDigest ? requireFileDigest(conclusion, fileDigest) : conclusion), type, store: conclusion.store ?? store };
  });
}

/** The line that `laketon watch --json` prints for a round that is leaderless so far. */
const CLAIM_PATTERN = /^[ \t\r]*\{"type":"round","round":(\d{1,19}),"status":"leaderless","final":false,"leader":null,"reason":"\w*","certificate":null\}[ \t\r]*$/;

/**
 * Verifies each document of a file, with the handovers of those before it. number counts from 1 if there are several.
 * It omits a claim about a round that a valid document decides.
 */
export function verifyDocuments(initialStore: TrustStore, file: Uint8Array): { number: number | undefined; verdict: Verdict }[] {
  let store = initialStore;
  const entries = splitDocuments(file).map((content, index, { length }) => {
    const verdict = verifyDocument(store, content);
    if (verdict.isValid) store = verdict.store;
    return { number: length > 1 ? index + 1 : undefined, verdict, round: CLAIM_PATTERN.exec(new TextDecoder().decode(content))?.[1] };
  });
  const headers = entries.flatMap(({ verdict }) => (verdict.isValid && verdict.headers) || []);
  return entries.filter(({ round }) => round === undefined || !headers.some((header) => header.parentRound < BigInt(round) && BigInt(round) <= header.round));
}

/** Returns whether verdict is a refusal that later handovers could reverse. */
export function lacksMemberSet(verdict: Verdict): boolean {
  return !verdict.isValid && verdict.reason.includes(UNKNOWN_SET_REASON);
}

/** Verifies the bytes of an audit bundle. Only the signatures after checkpoint, a header hash, are checked. */
export function verifyBundle(store: TrustStore, content: Uint8Array, checkpoint?: Uint8Array): Verdict {
  return computeVerdict(() => ({ type: 'bundle', ...verifyBundleContent(store, content, checkpoint) }));
}

/**
 * Returns verdicts, which come from verifyDocument, with a refusal for each document that conflicts with another or,
 * if there is a checkpoint, that is not linked to it. store must have accepted all their handovers.
 */
export function verifySameHistory(store: TrustStore, verdicts: readonly Verdict[], { checkpoint, bundle }: HistoryOptions = {}): Verdict[] {
  const checkDocument = createDocumentCheck(store, verdicts.filter((verdict) => verdict.isValid), bundle?.headers ?? [], checkpoint);
  return verdicts.map((verdict) => !verdict.isValid ? verdict : computeVerdict(() => {
    checkDocument(verdict);
    return checkpoint ? { ...verdict, summary: `${verdict.summary}\nIt is linked to the checkpoint.` } : verdict;
  }));
}

/** Returns verdicts, those on the documents of one file, with a note on each that stamps or seals fileDigest. If none does, all are refused. */
export function matchFileDigest(verdicts: readonly Verdict[], fileDigest: Uint8Array): Verdict[] {
  const matched = verdicts.map((verdict) => verdict.isValid ? computeVerdict(() => requireFileDigest(verdict, fileDigest)) : verdict);
  return matched.some(({ isValid }) => isValid) ? verdicts.map((verdict, index) => matched[index]?.isValid ? matched[index] : verdict) : matched;
}

/** Computes VerifyOptions.fileDigest from the chunks of a file of any size. */
export async function computeFileDigest(chunks: AsyncIterable<Uint8Array> | Iterable<Uint8Array>): Promise<Uint8Array> {
  const hash = sha256.create();
  for await (const chunk of chunks) hash.update(chunk);
  return hash.digest();
}

/** Returns conclusion with a line that reports the match. */
function requireFileDigest<T extends Conclusion>(conclusion: T, fileDigest: Uint8Array): T {
  const { digests = [], summary } = conclusion;
  requireCondition(digests.length > 0, 'the document holds no digest to compare with the file');
  requireCondition(digests.some((digest) => equalBytes(digest, fileDigest)), `the file's SHA-256 ${bytesToHex(fileDigest)} is not a digest of the document`);
  return { ...conclusion, summary: `${summary}\nThe file matches the digest ${bytesToHex(fileDigest)}.` };
}

function verifyJson(content: Uint8Array, verifyFields: (fields: Fields) => Omit<Acceptance, 'isValid'>): Verdict {
  return computeVerdict(() => {
    requireCondition(!isBundle(content), 'the file is an audit bundle, expected a JSON document: check it with laketon audit');
    return convertObject(parseJson(decodeText(content)), verifyFields);
  });
}

function computeVerdict(verifyContent: () => Omit<Acceptance, 'isValid'>): Verdict {
  try {
    return { ...verifyContent(), isValid: true };
  } catch (error) {
    if (error instanceof RefusalError) return { isValid: false, reason: error.message };
    throw error;
  }
}
