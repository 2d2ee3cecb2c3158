import { bytesToHex } from '@noble/hashes/utils.js';
import { computeRoot, hashLeaf } from '../crypto/merkle.js';
import { requireCondition, requireEqual } from '../refusal.js';
import type { VerifiedCertificate } from './certificate.js';
import { computeDigest } from './encoding.js';
import { decodeExactly, type Reader } from './reader.js';
import { verifySeal } from './seal.js';
import type { TrustStore } from './trust-store.js';

const [SALT_SIZE, MAX_KEY_SIZE, MAX_DATA_SIZE, MAX_LINK_COUNT] = [16, 64, 16384, 10];

export interface VerifiedEntry {
  readonly batch: bigint;
  readonly index: bigint;
  readonly time: bigint;
  readonly member: number;
  readonly sequence: bigint;
  readonly key: string;
  readonly data: Uint8Array;
  /** Records the seal of a later batch, whose descriptor covers the entry. */
  readonly certificate: VerifiedCertificate;
}

function readKey(reader: Reader): string {
  const key = String.fromCharCode(...reader.readString(MAX_KEY_SIZE));
  requireCondition(/^[ -~]+$/.test(key), `the entry's key is not 1 to ${MAX_KEY_SIZE} printable ASCII characters`);
  return key;
}

function readProof(reader: Reader) {
  reader.readPrefix('entry_proof');
  return {
    leaf: reader.captureBytes(() => ({
      member: reader.readU32(), sequence: reader.readU64(), salt: reader.readBytes(SALT_SIZE), key: readKey(reader), data: reader.readString(MAX_DATA_SIZE),
    })),
    path: reader.readPath(),
    previousHash: reader.readHash(),
    links: reader.readList(MAX_LINK_COUNT, () => reader.captureBytes(() => ({
      batch: reader.readU64(), time: reader.readI64(), count: reader.readU32(), root: reader.readHash(),
    }))),
    descriptor: reader.captureBytes(() => ({
      batch: reader.readU64(), headerHash: reader.readHash(), contentSize: reader.readU32(), shardRoot: reader.readHash(), streamHash: reader.readHash(), cursorsHash: reader.readHash(),
    })),
    encodedSeal: reader.readRemainder(),
  };
}

export function verifyEntryProof(store: TrustStore, encoded: Uint8Array): VerifiedEntry {
  const { leaf: [entry, encodedLeaf], path, previousHash, links, descriptor: [descriptor, encodedDescriptor], encodedSeal } = decodeExactly(encoded, readProof);
  const { batch, digest, certificate } = verifySeal(store, encodedSeal);
  requireCondition(digest, `batch ${batch} is void, expected a sealed one`);
  // Without gateways, a leader can seal a descriptor that no storer has checked.
  const set = store.sets.filter(({ namedBy }) => !namedBy || namedBy.batch < batch).at(-1);
  requireCondition(set, `batch=${batch} precedes the checkpoint`);
  requireCondition(set.parameters.maxBatchMiB > 0, `max_batch_mib=0 in batch ${batch}, expected at least 1`);
  requireEqual("the descriptor's batch", descriptor.batch, batch);
  requireEqual("the descriptor's digest", bytesToHex(computeDigest('descriptor', encodedDescriptor)), bytesToHex(digest));
  const streamHash = links.reduce((hash, [, encodedLink]) => computeDigest('stream', hash, encodedLink), previousHash);
  requireEqual('stream_hash', bytesToHex(streamHash), bytesToHex(descriptor.streamHash));
  const link = links[0]?.[0];
  requireCondition(link, 'the proof has no link, expected at least 1');
  requireEqual('tree_size', path.treeSize, BigInt(link.count));
  requireEqual("the entries' root", bytesToHex(computeRoot(path, hashLeaf(encodedLeaf))), bytesToHex(link.root));
  return { ...entry, batch: link.batch, index: path.leafIndex, time: link.time, certificate };
}
