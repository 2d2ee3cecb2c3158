import { equalBytes } from '@noble/curves/utils.js';
import { bytesToHex } from '@noble/hashes/utils.js';
import { requireTerm } from '../protocol/certificate.js';
import type { Header } from '../protocol/header.js';
import { areConsistent, findReinstatement } from '../protocol/history.js';
import { getTrustedSet, truncateStore, type TrustedSet, type TrustStore } from '../protocol/trust-store.js';
import { RefusalError, requireCondition } from '../refusal.js';
import type { Conclusion } from './conclusion.js';

/** Refuses a document that is valid by itself if it does not belong with the others. */
export type DocumentCheck = (document: Conclusion) => void;

/** Documents that are valid by themselves. The store of each extends store, the trusted one. */
export interface DocumentSet {
  readonly store: TrustStore;
  readonly documents: readonly (Conclusion & { store: TrustStore })[];
  /** The headers of a bundle that was verified against the checkpoint, in order. */
  readonly bundleHeaders: readonly Header[];
}

/** Headers by the hex of their hashes. */
type HeaderIndex = Map<string, Header>;

function indexHeaders({ store, documents, bundleHeaders }: DocumentSet): HeaderIndex {
  const headers = [...documents.flatMap((document) => document.headers ?? []), ...store.sets.flatMap(({ namedBy }) => namedBy ?? []), ...bundleHeaders];
  return new Map(headers.map((header) => [bytesToHex(header.hash), header]));
}

function listStores({ store, documents }: DocumentSet): TrustStore[] {
  return [...new Set([store, ...documents.map((document) => document.store)])];
}

function describeHeader({ hash, batch }: Header): string {
  return `header ${bytesToHex(hash)} of batch ${batch}`;
}

function createHeaderCheck(documentSet: DocumentSet): (header: Header) => void {
  const sorted = [...indexHeaders(documentSet)]
    .sort(([firstHash, first], [secondHash, second]) => Number(first.batch - second.batch) || (firstHash < secondHash ? -1 : 1)).map(([, header]) => header);
  const conflicting = sorted.filter((header, position) => [sorted[position - 1], sorted[position + 1]].some((neighbor) => neighbor && !areConsistent(header, neighbor)));
  const sets = new Set<TrustedSet>();
  for (const store of listStores(documentSet)) for (const set of store.sets) sets.add(set);
  const termsBySetHash = new Map<string, { number: number; retiredBy: Header }[]>();
  for (const { hash, number, retiredBy } of sets) {
    const terms = termsBySetHash.get(bytesToHex(hash)) ?? [];
    if (retiredBy) termsBySetHash.set(bytesToHex(hash), [...terms, { number, retiredBy }]);
  }
  return (header) => {
    const terms = termsBySetHash.get(bytesToHex(header.memberSetHash)) ?? [];
    for (const term of terms) requireTerm(header, term);
    if (terms.some(({ retiredBy }) => retiredBy.batch === header.batch)) {
      const later = [...terms.map(({ retiredBy }) => retiredBy), ...documentSet.bundleHeaders.slice(-1)].find((other) => isLaterInSameSet(other, header));
      requireCondition(!later, `batch ${header.batch} retires a member set that another handover or the bundle shows in office at batch ${later?.batch}`);
    }
    const other = conflicting.find((candidate) => !areConsistent(header, candidate));
    requireCondition(!other, `${describeHeader(header)} and ${describeHeader(other ?? header)} cannot be in one history; only a checkpoint can tell which is authentic`);
  };
}

function isLaterInSameSet(header: Header, handover: Header): boolean {
  return header.batch > handover.batch && equalBytes(header.memberSetHash, handover.memberSetHash);
}

/** The check refuses a document that has a disputed header, or whose member set only disputed handovers lead to. */
export function createConsistencyCheck(documentSet: DocumentSet): DocumentCheck {
  const checkHeader = createHeaderCheck(documentSet);
  const acceptedSetHashes = new Set(documentSet.store.sets.map(({ hash }) => bytesToHex(hash)));
  const acceptedHandovers = new Set<Header>();
  for (const store of listStores(documentSet)) {
    try {
      for (const { hash, namedBy } of store.sets.slice(documentSet.store.sets.length)) {
        if (!namedBy || acceptedHandovers.has(namedBy)) continue;
        checkHeader(namedBy);
        acceptedHandovers.add(namedBy);
        acceptedSetHashes.add(bytesToHex(hash));
      }
    } catch (error) {
      if (!(error instanceof RefusalError)) throw error;
    }
  }
  return ({ headers = [], proofs = [] }) => {
    headers.forEach(checkHeader);
    for (const hash of [...headers.map(({ memberSetHash }) => memberSetHash), ...proofs.map(({ set }) => set.hash)]) {
      requireCondition(acceptedSetHashes.has(bytesToHex(hash)), 'its member set depends on a refused handover; only a checkpoint can tell which is authentic');
    }
  };
}

function selectLinked(documentSet: DocumentSet, checkpoint: string): HeaderIndex {
  const [index, bundleHashes] = [indexHeaders(documentSet), documentSet.bundleHeaders.map(({ hash }) => bytesToHex(hash))];
  const linked: HeaderIndex = new Map();
  for (let hash of [checkpoint, ...bundleHashes.slice(0, bundleHashes.indexOf(checkpoint) + 1)]) {
    for (let header = index.get(hash); header && !linked.has(hash); header = index.get(hash)) {
      linked.set(hash, header);
      hash = bytesToHex(header.parentHash);
    }
  }
  return linked;
}

/** Returns a store with only the member sets that the header checkpoint names. */
function selectAuthenticatedStore(stores: readonly TrustStore[], checkpoint: Header): TrustStore | undefined {
  const truncateAt = (isLastSet: (set: TrustedSet) => boolean) => {
    const store = stores.find(({ sets }) => sets.some(isLastSet));
    return store && truncateStore(store, (store.sets.find(isLastSet) as TrustedSet).number);
  };
  return truncateAt(({ namedBy }) => namedBy !== undefined && equalBytes(namedBy.hash, checkpoint.hash)) ?? truncateAt(({ hash }) => equalBytes(hash, checkpoint.memberSetHash));
}

/** authenticatedStore is undefined if no known header has the hash checkpoint. */
export function createLinkCheck(documentSet: DocumentSet, checkpoint: Uint8Array) {
  const linked = selectLinked(documentSet, bytesToHex(checkpoint));
  const [checkpointHeader, linkedHeaders] = [linked.get(bytesToHex(checkpoint)), [...linked.values()]];
  const store = checkpointHeader && selectAuthenticatedStore(listStores(documentSet), checkpointHeader);
  const isConvicted = (memberId: number, setNumber: number) => store && linkedHeaders.some(({ memberSetHash, convicted }) => {
    const set = getTrustedSet(store, memberSetHash);
    return convicted.indexes.some((memberIndex) => set.members[memberIndex]?.id === memberId)
      && findReinstatement(store, memberId, set.number) === findReinstatement(store, memberId, setNumber);
  });
  const checkDocument: DocumentCheck = ({ headers = [], proofs = [] }) => {
    for (const header of headers) {
      requireCondition(
        linked.has(bytesToHex(header.hash)),
        `${describeHeader(header)} is not linked to the checkpoint: it belongs to another history, or no bundle leads from that batch to the checkpoint`,
      );
    }
    for (const { accused, set } of proofs) {
      requireCondition(store?.sets.some(({ hash }) => equalBytes(hash, set.hash)), `member set ${set.number} of the evidence is not linked to the checkpoint`);
      for (const { id } of accused) requireCondition(isConvicted(id, set.number), `no header that the checkpoint authenticates convicts member ${id}`);
    }
  };
  // Each member set has the hash of its predecessor, so the checkpoint determines the successor of each earlier one.
  const namesOtherSuccessor = (handover: Header) => store?.sets.some(({ previousHash, hash }) => equalBytes(previousHash, handover.memberSetHash) && !equalBytes(hash, handover.nextMemberSetHash));
  const contradictsHandover = (handover: Header) => namesOtherSuccessor(handover) || linkedHeaders.some((header) => !areConsistent(header, handover) || isLaterInSameSet(header, handover));
  return { authenticatedStore: store, checkDocument, contradictsHandover };
}
