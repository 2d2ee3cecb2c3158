// A verifier of Laketon documents that implements docs/reference/formats.md and shares no code with the Go implementation.

import { equalBytes } from '@noble/curves/utils.js';
import { sha256 } from '@noble/hashes/sha2.js';
import { bytesToHex } from '@noble/hashes/utils.js';
import { verifyBundleContent } from './bundle/bundle.js';
import { isBundle } from './bundle/records.js';
import { verifyInAnyOrder } from './document/branches.js';
import { verifyCertificateDocument, verifyRoundDocument } from './document/certificate.js';
import { loadCheckpointDocument } from './document/checkpoint.js';
import type { Conclusion } from './document/conclusion.js';
import { createConsistencyCheck, createLinkCheck, type DocumentSet } from './document/document-set.js';
import { verifyEntryProofDocument } from './document/entry-proof.js';
import { summarizeEvidence, verifyEvidenceDocument, verifyEvidenceList } from './document/evidence.js';
import { convertObject, Fields } from './document/fields.js';
import { verifyGenesisDocument } from './document/genesis.js';
import { verifyHandoverDocument, verifyHandoverList, verifyUncoveredHandover } from './document/handover.js';
import { parseJson } from './document/json.js';
import { verifyReceiptDocument, verifyReceiptList } from './document/receipt.js';
import { verifySealDocument } from './document/seal.js';
import { decodeText, splitDocuments } from './document/text.js';
import { type TrustStore, UNKNOWN_SET_REASON } from './protocol/trust-store.js';
import { quoteText, RefusalError, requireCondition } from './refusal.js';

export { MAX_BUNDLE_SIZE } from './bundle/records.js';
export { MAX_DOCUMENT_SIZE, MAX_FILE_SIZE, splitDocuments } from './document/text.js';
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

export interface NumberedVerdict {
  /** Counts the documents of a file that has several, from 1. */
  readonly number: number | undefined;
  readonly verdict: Verdict;
}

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
  ['entry_proof', verifyEntryProofDocument],
  ['evidence', verifyEvidenceDocument],
  ['evidence_list', verifyEvidenceList],
  ['handover', verifyHandoverDocument],
  ['handovers', verifyHandoverList],
]);

/** Verifies the bytes of a genesis.json. Its cost grows with the member count, so keep the verdict's store. */
export function verifyGenesis(content: Uint8Array): Verdict {
  return verifyJson(content, (fields) => ({ type: 'genesis', ...verifyGenesisDocument(fields) }));
}

/**
 * Takes the place of verifyGenesis for a file of `laketon checkpoint` from a trusted source. The store refuses documents of earlier member sets.
 * A file without "genesis_member_set" needs knownStore, any store of the same network.
 */
export function loadCheckpoint(content: Uint8Array, knownStore?: TrustStore): Verdict {
  return verifyJson(content, (fields) => ({ type: 'checkpoint', ...loadCheckpointDocument(fields, knownStore) }));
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
 * Verifies each document of a file, with the handovers of those before it.
 * It omits a claim about a round that a valid document decides.
 */
export function verifyDocuments(initialStore: TrustStore, file: Uint8Array): NumberedVerdict[] {
  let store = initialStore;
  const contents = splitDocuments(file);
  return numberVerdicts(contents, contents.map((content) => {
    const verdict = verifyDocument(store, content);
    if (verdict.isValid) store = verdict.store;
    return verdict;
  }));
}

/** Takes the verdicts on contents, the documents of one file, and omits those on claims that a valid one decides. */
function numberVerdicts(contents: readonly Uint8Array[], verdicts: readonly Verdict[]): NumberedVerdict[] {
  const headers = verdicts.flatMap((verdict) => (verdict.isValid && verdict.headers) || []);
  return verdicts.map((verdict, index) => ({ number: verdicts.length > 1 ? index + 1 : undefined, verdict })).filter((_, index) => {
    const round = CLAIM_PATTERN.exec(new TextDecoder().decode(contents[index]))?.[1];
    return round === undefined || !headers.some((header) => header.parentRound < BigInt(round) && BigInt(round) <= header.round);
  });
}

/**
 * Verifies the documents of files, each by itself and then as parts of one history. Their order has no effect. With a checkpoint,
 * it omits the handovers that only supply the member set of a linked document in their file, unless the checkpoint contradicts them.
 */
export function verifyFiles(store: TrustStore, files: readonly Uint8Array[], options: HistoryOptions = {}): NumberedVerdict[][] {
  const contents = files.map(splitDocuments);
  const verdicts = verifyInAnyOrder(store, contents.flat(), verifyDocument);
  const { checkVerdict, contradictsHandover } = createHistoryCheck(store, verdicts, options);
  return contents.map((fileContents) => {
    const entries = numberVerdicts(fileContents, verdicts.splice(0, fileContents.length)).map(({ number, verdict }) => ({ number, original: verdict, verdict: checkVerdict(verdict) }));
    const hasSupported = entries.some(({ verdict }) => verdict.isValid && !isHandoverType(verdict.type));
    const isSupporting = (original: Verdict) => hasSupported && contradictsHandover && original.isValid && isHandoverType(original.type) && !original.headers?.some(contradictsHandover);
    return entries.filter(({ original, verdict }) => verdict.isValid || !isSupporting(original)).map(({ number, verdict }) => ({ number, verdict }));
  });
}

function isHandoverType(type: string): boolean {
  return type === 'handover' || type === 'handovers';
}

/** Adds the handovers of a file that starts with some. It passes over other documents, and handovers that the store's checkpoint file stands for. */
export function verifyHandoverFile(initialStore: TrustStore, file: Uint8Array): Verdict {
  return computeVerdict(() => {
    requireCondition(!isBundle(file), 'the file is an audit bundle, expected JSON documents');
    let store = initialStore;
    const summaries = splitDocuments(file).flatMap((content, index) => {
      const fields = new Fields(parseJson(decodeText(content)));
      const type = fields.hasKey('type') ? fields.readValue('type', (value) => (typeof value === 'string' ? value : '')) : '';
      requireCondition(index > 0 || isHandoverType(type), `type=${quoteText(type)}, expected "handovers" or "handover"`);
      if (!isHandoverType(type)) return [];
      const conclusion = type === 'handover' ? verifyUncoveredHandover(fields, store) : verifyHandoverList(fields, store, verifyUncoveredHandover);
      fields.requireEnd();
      store = conclusion.store ?? store;
      return conclusion.summary;
    });
    return { type: 'handovers', store, summary: summaries.join('\n') };
  });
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
 * if there is a checkpoint, that is not linked to it. store holds the handovers that the caller trusts.
 */
export function verifySameHistory(store: TrustStore, verdicts: readonly Verdict[], options: HistoryOptions = {}): Verdict[] {
  return verdicts.map(createHistoryCheck(store, verdicts, options).checkVerdict);
}

/** contradictsHandover is undefined without a checkpoint. */
function createHistoryCheck(store: TrustStore, verdicts: readonly Verdict[], { checkpoint, bundle }: HistoryOptions) {
  const documentSet: DocumentSet = { store, documents: verdicts.filter((verdict) => verdict.isValid), bundleHeaders: bundle?.headers ?? [] };
  const links = checkpoint && createLinkCheck(documentSet, checkpoint);
  const checkDocument = links?.checkDocument ?? createConsistencyCheck(documentSet);
  const checkVerdict = (verdict: Verdict) => !verdict.isValid ? verdict : computeVerdict(() => {
    checkDocument(verdict);
    if (!links) return verdict;
    // Leaked keys may have signed the reinstatements after the checkpoint.
    const summary = verdict.proofs && links.authenticatedStore ? summarizeEvidence(links.authenticatedStore, verdict.proofs, verdict.type === 'evidence_list') : verdict.summary;
    return { ...verdict, summary: `${summary}\nIt is linked to the checkpoint.` };
  });
  return { checkVerdict, contradictsHandover: links?.contradictsHandover };
}

/** The documents that prove the outcome of a batch. A receipt proves none, because anyone can stamp any file. */
export const OUTCOME_TYPES: readonly string[] = ['seal', 'entry_proof'];

/** Describes a document that a file must hold. */
export interface Expectation extends VerifyOptions {
  /** One of OUTCOME_TYPES. */
  readonly type?: string | undefined;
  readonly batch?: bigint | undefined;
}

/** Returns verdicts, those on the documents of one file, with a note on each that stamps or seals fileDigest. If none is the expected document, all are refused. */
export function matchExpectation(verdicts: readonly Verdict[], { fileDigest, type, batch }: Expectation): Verdict[] {
  // A document of another kind does not make up for a void seal, or for the proof of other data.
  const expectedTypes = type ? [type] : verdicts.flatMap((verdict) => verdict.isValid && OUTCOME_TYPES.includes(verdict.type) ? [verdict.type] : []);
  const matched = verdicts.map((verdict) => verdict.isValid ? computeVerdict(() => {
    requireCondition(expectedTypes.length === 0 || expectedTypes.includes(verdict.type), `type=${verdict.type}, expected ${expectedTypes[0]}`);
    requireCondition(verdict.batch === (batch ?? verdict.batch), `batch=${verdict.batch}, expected ${batch}`);
    return fileDigest ? requireFileDigest(verdict, fileDigest) : verdict;
  }) : verdict);
  return matched.some(({ isValid }) => isValid) ? verdicts.map((verdict, index) => matched[index]?.isValid ? matched[index] : verdict) : matched;
}

/** Is matchExpectation for a document of any type about the file with fileDigest. */
export function matchFileDigest(verdicts: readonly Verdict[], fileDigest: Uint8Array): Verdict[] {
  return matchExpectation(verdicts, { fileDigest });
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
