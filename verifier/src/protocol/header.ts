import { equalBytes } from '@noble/curves/utils.js';
import { concatBytes } from '@noble/hashes/utils.js';
import { requireCondition, requireRange } from '../refusal.js';
import { computeDigest, encodeInteger64 } from './encoding.js';
import { MAX_SEAL_LAG } from './parameters.js';
import { decodeExactly, type Reader } from './reader.js';
import type { TrustedSet, TrustStore } from './trust-store.js';

/** The range of a certified time, in Unix milliseconds. */
export const MIN_TIME = Date.parse('0000-01-01T00:00:00.000Z');
export const MAX_TIME = Date.parse('9999-12-31T23:59:59.999Z');

export type Header = Readonly<ReturnType<typeof readHeader>>;

function readPaddedDigest(reader: Reader, name: string): Uint8Array | null {
  const [isPresent, digest] = [reader.readBool(), reader.readHash()];
  requireCondition(isPresent || digest.every((byte) => byte === 0), `${name} is not zero although its flag is 0`);
  return isPresent ? digest : null;
}

/** Reads the fields after seal_digest. earlySeals[i] belongs to the batch i + 1 before the header's. The others are 0 before version 3. */
function readEarlySeals(reader: Reader, version: number) {
  if (version < 3) {
    const earlySeals = version === 1 ? [] : [readPaddedDigest(reader, 'parent_seal')];
    return { leadMillis: 0, sealLag: 0, raisesSealLag: false, repeatedSeals: 0, earlySeals };
  }
  const fields = { leadMillis: reader.readU32(), sealLag: reader.readU8(), raisesSealLag: reader.readBool(), repeatedSeals: reader.readU8() };
  requireRange('seal_lag', fields.sealLag, 1, MAX_SEAL_LAG);
  return { ...fields, earlySeals: Array.from({ length: fields.sealLag - 1 }, () => readPaddedDigest(reader, 'an early seal')) };
}

export function readHeader(reader: Reader) {
  const [fields, encoded] = reader.captureBytes(() => {
    const version = reader.readU8();
    requireRange('version', version, 1, 3);
    return {
      version,
      batch: reader.readU64(),
      round: reader.readU64(),
      parentRound: reader.readU64(),
      parentHash: reader.readHash(),
      time: reader.readI64(),
      leader: reader.readU32(),
      ticketProof: reader.readBytes(80),
      coordinator: reader.readU32(),
      epochStart: reader.readU64(),
      seed: reader.readHash(),
      seedMix: reader.readHash(),
      memberSetHash: reader.readHash(),
      nextMemberSetHash: reader.readHash(),
      historyRoot: reader.readHash(),
      anchorsRoot: reader.readHash(),
      stampsRoot: reader.readHash(),
      convicted: reader.readBitmap(),
      excluded: reader.readBitmap(),
      sealDigest: readPaddedDigest(reader, 'seal_digest'),
      ...readEarlySeals(reader, version),
    };
  });
  return { ...fields, hash: computeDigest('header', encoded) };
}

function isSameOutcome(first: Uint8Array | null, second: Uint8Array | null): boolean {
  return first && second ? equalBytes(first, second) : first === second;
}

/** Reports whether header, the child of parent, has every outcome that is final in parent, and in version 3 marks exactly those. */
export function repeatsSeals(header: Header, parent: Header): boolean {
  // Both arrays are indexed by the distance from header's batch, less 1. undefined stands for an open batch.
  const actual = [...header.earlySeals, header.sealDigest];
  const inherited = [undefined, ...parent.earlySeals.map((digest) => digest ?? undefined)];
  const expected: (Uint8Array | null | undefined)[] = inherited.slice(0, actual.length);
  if (header.raisesSealLag) expected[actual.length - 1] = parent.sealDigest;
  const expectedMarks = expected.reduce((marks, outcome, index) => (outcome === undefined ? marks : marks | (1 << index)), 0);
  const isKept = expected.every((outcome, index) => outcome === undefined || isSameOutcome(outcome, actual[index] ?? null));
  return isKept && (header.version < 3 || header.repeatedSeals === expectedMarks);
}

/** Returns the distance of each early seal whose batch, with all earlier ones, is final for the first time in header, the oldest first. */
export function listOrderedDistances({ batch, earlySeals, repeatedSeals }: Header): number[] {
  const isRepeated = (distance: number) => (repeatedSeals & (1 << (distance - 1))) !== 0;
  const distances = [];
  let isListedByParent = batch <= earlySeals.length + 1 || isRepeated(earlySeals.length + 1);
  for (let distance = Math.min(earlySeals.length, Number(batch) - 1); distance > 0 && earlySeals[distance - 1]; distance--) {
    isListedByParent &&= isRepeated(distance);
    if (!isListedByParent) distances.push(distance);
  }
  return distances;
}

/** Returns the parent of batch 1. */
export function buildGenesisHeader({ networkId, startTime, sets }: TrustStore): Header {
  const { hash, parameters: { version, sealLag }, members: { length: memberCount } } = sets[0] as TrustedSet;
  const createZeros = (length: number) => new Uint8Array(length);
  const emptyBitmap = concatBytes(Uint8Array.of(memberCount >> 8, memberCount), createZeros(Math.ceil(memberCount / 8)));
  const earlySeals = version < 3
    ? createZeros((version - 1) * (1 + 32))
    : concatBytes(createZeros(4), Uint8Array.of(sealLag, 0, 0), createZeros((sealLag - 1) * (1 + 32)));
  return decodeExactly(concatBytes(
    Uint8Array.of(version), createZeros(3 * 8), networkId, encodeInteger64(startTime - 1n), createZeros(4 + 80 + 4), encodeInteger64(1n),
    networkId, createZeros(32), hash, hash, createZeros(3 * 32), emptyBitmap, emptyBitmap, createZeros(1 + 32), earlySeals,
  ), readHeader);
}
