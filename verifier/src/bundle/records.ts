import { equalBytes } from '@noble/curves/utils.js';
import { utf8ToBytes } from '@noble/hashes/utils.js';
import { decodeExactly } from '../protocol/reader.js';
import { requireCondition, requireEqual, requireRange, runInContext } from '../refusal.js';

/** This verifier holds a bundle in memory. The limit admits about 100,000 batches of 300 members. */
export const MAX_BUNDLE_SIZE = 64 << 20;
export const RECORD_TYPES = { manifest: 1, handover: 2, certificate: 3, path: 4, evidence: 5, end: 6 } as const;

const MAGIC = utf8ToBytes('laketon/bundle\0');
const MAX_PAYLOAD_SIZE = 4 << 20;

interface BundleRecord {
  readonly type: number;
  readonly payload: Uint8Array;
}

export function isBundle(content: Uint8Array): boolean {
  return equalBytes(content.subarray(0, MAGIC.length), MAGIC);
}

function computeCrc32c(bytes: Uint8Array): number {
  let checksum = -1;
  for (const byte of bytes) {
    checksum ^= byte;
    for (let bit = 0; bit < 8; bit++) checksum = (checksum >>> 1) ^ (-(checksum & 1) & 0x82f63b78);
  }
  return ~checksum >>> 0;
}

/** Reads the records of a bundle in order. The constructor checks every frame. */
export class RecordReader {
  private readonly records: BundleRecord[] = [];
  private index = 0;

  constructor(content: Uint8Array) {
    requireCondition(isBundle(content), 'the file does not start with "laketon/bundle", expected the output of laketon export');
    requireCondition(content.length <= MAX_BUNDLE_SIZE, `the bundle has more than ${MAX_BUNDLE_SIZE} bytes: export a shorter range, or use laketon audit`);
    decodeExactly(content.subarray(MAGIC.length), (reader) => {
      reader.readVersion();
      while (this.records.at(-1)?.type !== RECORD_TYPES.end) {
        runInContext(`record ${this.records.length}`, () => {
          const [record, frame] = reader.captureBytes(() => ({ index: reader.readU64(), type: reader.readU8(), payload: reader.readBytes(reader.readU32()) }));
          requireRange('length', record.payload.length, 0, MAX_PAYLOAD_SIZE);
          requireEqual('checksum', reader.readU32(), computeCrc32c(frame));
          requireEqual('index', record.index, BigInt(this.records.length));
          this.records.push(record);
        });
      }
    });
  }

  isNext(type: keyof typeof RECORD_TYPES): boolean {
    return this.records[this.index]?.type === RECORD_TYPES[type];
  }

  /** Returns the result of readPayload for the next record, which must have the given type. */
  readRecord<T>(type: keyof typeof RECORD_TYPES, readPayload: (payload: Uint8Array) => T): T {
    return runInContext(`record ${this.index}`, () => {
      const record = this.records[this.index++];
      requireCondition(record?.type === RECORD_TYPES[type], `type=${record?.type}, expected ${RECORD_TYPES[type]} (${type})`);
      return readPayload(record.payload);
    });
  }
}
