import { equalBytes } from '@noble/curves/utils.js';
import { bytesToHex } from '@noble/hashes/utils.js';
import { computeRoot, hashLeaf, type MerklePath } from '../crypto/merkle.js';
import type { Conclusion } from '../document/conclusion.js';
import { type Certificate, checkHeader, decodeCertificate, verifyCertificate } from '../protocol/certificate.js';
import { decodeEvidence, verifyEvidence } from '../protocol/evidence.js';
import { readHandover, verifyHandover } from '../protocol/handover.js';
import { buildGenesisHeader, type Header, repeatsSeals } from '../protocol/header.js';
import { isHandover } from '../protocol/history.js';
import { decodeExactly, type Reader } from '../protocol/reader.js';
import { findTrustedSet, getTrustedSet, type TrustedSet, type TrustStore } from '../protocol/trust-store.js';
import { requireCondition, requireEqual, requireRange, runInContext } from '../refusal.js';
import { verifyInstant } from './instant.js';
import { RecordReader } from './records.js';

function readManifest(reader: Reader) {
  return { networkId: reader.readHash(), firstBatch: reader.readU64(), lastBatch: reader.readU64(), instant: reader.readBool() ? reader.readI64() : undefined };
}

function requireChild(header: Header, parent: Header | undefined, firstBatch: bigint): void {
  requireEqual('batch', header.batch, parent ? parent.batch + 1n : firstBatch);
  requireCondition(header.round > header.parentRound, `round=${header.round}, expected more than parent_round=${header.parentRound}`);
  if (!parent) return;
  requireEqual('parent_hash', bytesToHex(header.parentHash), bytesToHex(parent.hash));
  requireEqual('parent_round', header.parentRound, parent.round);
  requireCondition(header.time > parent.time, `time=${header.time}, expected more than ${parent.time}`);
  requireCondition(repeatsSeals(header, parent), `the header does not repeat exactly the seals that batch ${parent.batch} made final`);
}

/** The mark of the first header after a checkpoint file cannot be checked, because the previous member set is unknown. */
function requireSealLagMark(store: TrustStore, header: Header, set: TrustedSet): void {
  const previous = findTrustedSet(store, set.number - 1);
  const isFirst = set.namedBy?.batch === header.batch - 1n;
  if (isFirst && !previous) return;
  const isExpected = isFirst && previous !== undefined && set.parameters.sealLag > previous.parameters.sealLag;
  requireCondition(header.raisesSealLag === isExpected, `raises_seal_lag=${header.raisesSealLag}, expected ${isExpected}`);
}

function requireDescendant(header: Header, ancestor: Header, path: MerklePath): void {
  requireEqual('leaf_index', path.leafIndex, ancestor.batch - 1n);
  requireEqual('tree_size', path.treeSize, header.batch - 1n);
  requireCondition(equalBytes(computeRoot(path, hashLeaf(ancestor.hash)), header.historyRoot), `batch ${ancestor.batch} is not in the history of batch ${header.batch}`);
}

/** Reads the certificates and checks everything but their signatures and tickets. */
function readChain(records: RecordReader, store: TrustStore, firstBatch: bigint, lastBatch: bigint): Certificate[] {
  const certificates: Certificate[] = [];
  let previous = firstBatch === 1n ? buildGenesisHeader(store) : undefined;
  while (!previous || previous.batch < lastBatch || records.isNext('certificate') || records.isNext('path')) {
    const hasPath = previous && previous.batch >= lastBatch && records.isNext('path');
    const path = hasPath && records.readRecord('path', (payload) => decodeExactly(payload, (reader) => reader.readPath()));
    previous = records.readRecord('certificate', (payload) => {
      const certificate = decodeCertificate(payload);
      const { header } = certificate;
      if (path && previous) requireDescendant(header, previous, path);
      else requireChild(header, previous, firstBatch);
      const { set } = checkHeader(store, header);
      requireSealLagMark(store, header, set);
      if (set.retiredBy && isHandover(header, set)) requireEqual(`batch of the handover of member set ${set.number}`, set.retiredBy.batch, header.batch);
      certificates.push(certificate);
      return header;
    });
  }
  return certificates;
}

/** coveredSetHashes holds the hex hashes of the member sets before the first one of initialStore, which a checkpoint file stands for. */
function readHandovers(records: RecordReader, initialStore: TrustStore) {
  const [root, coveredSetHashes] = [initialStore.sets[0] as TrustedSet, new Set<string>()];
  let [store, lastHandoverBatch] = [initialStore, 0n];
  for (let setNumber = 1; records.isNext('handover'); setNumber++) {
    records.readRecord('handover', (payload) => {
      const { certificate: { header }, update } = decodeExactly(payload, readHandover);
      requireEqual('member set number of a handover', update.number, setNumber);
      if (setNumber > root.number) ({ store } = verifyHandover(store, payload));
      else coveredSetHashes.add(bytesToHex(header.memberSetHash));
      if (setNumber === root.number) requireCondition(root.namedBy && equalBytes(root.namedBy.hash, header.hash), `the checkpoint file has another handover to member set ${setNumber}`);
      lastHandoverBatch = header.batch;
    });
  }
  for (const { hash } of store.sets) coveredSetHashes.delete(bytesToHex(hash));
  return { store, lastHandoverBatch, coveredSetHashes };
}

export function verifyBundleContent(initialStore: TrustStore, content: Uint8Array, checkpoint: Uint8Array | undefined): Conclusion & { store: TrustStore } {
  const records = new RecordReader(content);
  const { networkId, firstBatch, lastBatch, instant } = records.readRecord('manifest', (payload) => decodeExactly(payload, readManifest));
  requireEqual('network_id', bytesToHex(networkId), bytesToHex(initialStore.networkId));
  requireRange('first_batch', firstBatch, 1, lastBatch);

  const { store, lastHandoverBatch, coveredSetHashes } = readHandovers(records, initialStore);
  const certificates = readChain(records, store, firstBatch, lastBatch);
  const headers = certificates.map(({ header }) => header) as [Header, ...Header[]];
  requireCondition(headers.some(({ batch }) => batch >= lastHandoverBatch), `a handover is at batch ${lastHandoverBatch}, expected at most the last certificate's`);
  const hidden = headers.find((header) => lastHandoverBatch < header.batch && header.batch <= lastBatch && isHandover(header, getTrustedSet(store, header.memberSetHash)));
  const missingHandoverNote = `batch ${hidden?.batch} retires its member set, but the bundle lacks its handover`;
  // Only the last certificate may lack its handover: an observer receives that one first.
  requireCondition(!hidden || hidden === headers.at(-1), missingHandoverNote);
  while (records.isNext('evidence')) {
    records.readRecord('evidence', (payload) => coveredSetHashes.has(bytesToHex(decodeEvidence(payload).first.memberSetHash)) || verifyEvidence(store, payload));
  }
  records.readRecord('end', (payload) => requireEqual('length', payload.length, 0));

  const checkpointIndex = checkpoint ? headers.findIndex(({ hash }) => equalBytes(hash, checkpoint)) : -1;
  requireCondition(!checkpoint || checkpointIndex >= 0, "no header has the checkpoint hash: the history is forged, or the bundle was exported without the checkpoint's batch");
  for (const certificate of certificates.slice(checkpointIndex + 1)) runInContext(`batch ${certificate.header.batch}`, () => verifyCertificate(store, certificate));
  // checkHeader has compared hidden with the trusted handover, if there is one.
  requireCondition(!hidden || getTrustedSet(store, hidden.memberSetHash).retiredBy, `incomplete bundle: ${missingHandoverNote}; supply that handover first`);

  const basis = checkpoint ? `the checkpoint up to batch ${headers[checkpointIndex]?.batch}, and by signatures after it` : 'signatures alone';
  const lines = [`Batches ${firstBatch} to ${lastBatch} are authenticated by ${basis}.`];
  if (instant !== undefined) lines.push(verifyInstant(store, instant, headers[0], headers[1]));
  return { store, headers, summary: lines.join('\n') };
}
