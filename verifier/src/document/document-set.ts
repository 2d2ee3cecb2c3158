import { bytesToHex } from '@noble/hashes/utils.js';
import { checkHeader } from '../protocol/certificate.js';
import type { Header } from '../protocol/header.js';
import { areConsistent, findReinstatement } from '../protocol/history.js';
import { getTrustedSet, type TrustStore } from '../protocol/trust-store.js';
import { requireCondition } from '../refusal.js';
import type { Conclusion } from './conclusion.js';

/** Refuses a document that is valid by itself if it does not belong with the others. */
export type DocumentCheck = (document: Conclusion) => void;

/** Headers by the hex of their hashes. */
type HeaderIndex = Map<string, Header>;

function indexHeaders(headers: readonly Header[]): HeaderIndex {
  return new Map(headers.map((header) => [bytesToHex(header.hash), header]));
}

function describeHeader({ hash, batch }: Header): string {
  return `header ${bytesToHex(hash)} of batch ${batch}`;
}

function createConsistencyCheck(store: TrustStore, index: HeaderIndex): DocumentCheck {
  const sorted = [...index].sort(([firstHash, first], [secondHash, second]) => Number(first.batch - second.batch) || (firstHash < secondHash ? -1 : 1)).map(([, header]) => header);
  const conflicting = sorted.filter((header, position) => [sorted[position - 1], sorted[position + 1]].some((neighbor) => neighbor && !areConsistent(header, neighbor)));
  return ({ headers = [] }) => {
    for (const header of headers) {
      // A handover in a later document may have retired the header's keys.
      checkHeader(store, header);
      const other = conflicting.find((candidate) => !areConsistent(header, candidate));
      requireCondition(!other, `${describeHeader(header)} and ${describeHeader(other ?? header)} cannot be in one history; only a checkpoint can tell which is authentic`);
    }
  };
}

function createLinkCheck(store: TrustStore, index: HeaderIndex, bundleHeaders: readonly Header[], checkpoint: string): DocumentCheck {
  const bundleHashes = bundleHeaders.map(({ hash }) => bytesToHex(hash));
  const linked: HeaderIndex = new Map();
  for (let hash of [checkpoint, ...bundleHashes.slice(0, bundleHashes.indexOf(checkpoint) + 1)]) {
    for (let header = index.get(hash); header && !linked.has(hash); header = index.get(hash)) {
      linked.set(hash, header);
      hash = bytesToHex(header.parentHash);
    }
  }
  const isConvicted = (memberId: number, setNumber: number) => [...linked.values()].some(({ memberSetHash, convicted }) => {
    const set = getTrustedSet(store, memberSetHash);
    return convicted.indexes.some((memberIndex) => set.members[memberIndex]?.id === memberId)
      && findReinstatement(store, memberId, set.number) === findReinstatement(store, memberId, setNumber);
  });
  return ({ headers = [], proofs = [] }) => {
    for (const header of headers) {
      requireCondition(
        linked.has(bytesToHex(header.hash)),
        `${describeHeader(header)} is not linked to the checkpoint: it belongs to another history, or no bundle leads from that batch to the checkpoint`,
      );
    }
    for (const { accused, set } of proofs) {
      for (const { id } of accused) requireCondition(isConvicted(id, set.number), `no header that the checkpoint authenticates convicts member ${id}`);
    }
  };
}

/** store has accepted documents. bundleHeaders are those of a bundle that was verified against checkpoint, in order. */
export function createDocumentCheck(store: TrustStore, documents: readonly Conclusion[], bundleHeaders: readonly Header[], checkpoint: Uint8Array | undefined): DocumentCheck {
  const index = indexHeaders([...documents.flatMap(({ headers = [] }) => headers), ...store.sets.flatMap(({ namedBy }) => namedBy ?? []), ...bundleHeaders]);
  return checkpoint ? createLinkCheck(store, index, bundleHeaders, bytesToHex(checkpoint)) : createConsistencyCheck(store, index);
}
