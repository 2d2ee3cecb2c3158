import { equalBytes } from '@noble/curves/utils.js';
import { concatBytes } from '@noble/hashes/utils.js';
import { requireCondition, requireRange } from '../refusal.js';
import { computeDigest, encodeInteger64 } from './encoding.js';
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

export function readHeader(reader: Reader) {
  const [fields, encoded] = reader.captureBytes(() => {
    const version = reader.readU8();
    requireRange('version', version, 1, 2);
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
      parentSeal: version === 1 ? null : readPaddedDigest(reader, 'parent_seal'),
    };
  });
  return { ...fields, hash: computeDigest('header', encoded) };
}

/** Reports whether header, the child of parent, records the digest that parent made final, if any. */
export function repeatsParentSeal({ sealDigest }: Header, { parentSeal }: Header): boolean {
  return !parentSeal || (sealDigest !== null && equalBytes(sealDigest, parentSeal));
}

/** Returns the parent of batch 1. */
export function buildGenesisHeader({ networkId, startTime, sets }: TrustStore): Header {
  const { hash, parameters: { version }, members: { length: memberCount } } = sets[0] as TrustedSet;
  const createZeros = (length: number) => new Uint8Array(length);
  const emptyBitmap = concatBytes(Uint8Array.of(memberCount >> 8, memberCount), createZeros(Math.ceil(memberCount / 8)));
  return decodeExactly(concatBytes(
    Uint8Array.of(version), createZeros(3 * 8), networkId, encodeInteger64(startTime - 1n), createZeros(4 + 80 + 4), encodeInteger64(1n),
    networkId, createZeros(32), hash, hash, createZeros(3 * 32), emptyBitmap, emptyBitmap, createZeros((version === 1 ? 1 : 2) * (1 + 32)),
  ), readHeader);
}
