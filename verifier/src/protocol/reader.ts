import { bytesToNumberBE } from '@noble/curves/utils.js';
import type { MerklePath } from '../crypto/merkle.js';
import { requireCondition, requireEqual, requireRange } from '../refusal.js';

export const MAX_MEMBER_COUNT = 4096;

/** The first byte of a portable structure. */
export const KINDS = { certificate: 1, evidence: 2, receipt: 3, seal: 4, handover: 5, checkpoint: 6, entry_proof: 7 } as const;

export interface Bitmap {
  readonly size: number;
  /** The set bits, ascending. */
  readonly indexes: readonly number[];
}

/** Reads the binary encoding. Callers read in the property order of object literals, which is their evaluation order. */
export class Reader {
  private offset = 0;

  constructor(private readonly input: Uint8Array) {}

  readBytes(length: number): Uint8Array {
    const end = this.offset + length;
    requireCondition(end <= this.input.length, `the encoding is truncated: length=${this.input.length}, expected at least ${end}`);
    const bytes = this.input.subarray(this.offset, end);
    this.offset = end;
    return bytes;
  }

  readRemainder(): Uint8Array {
    return this.readBytes(this.input.length - this.offset);
  }

  readHash(): Uint8Array {
    return this.readBytes(32);
  }

  readU8(): number {
    return this.readUnsigned(1);
  }

  readU32(): number {
    return this.readUnsigned(4);
  }

  readU64(): bigint {
    return bytesToNumberBE(this.readBytes(8));
  }

  readI64(): bigint {
    return BigInt.asIntN(64, this.readU64());
  }

  readBool(): boolean {
    const value = this.readU8();
    requireRange(`flag at offset ${this.offset - 1}`, value, 0, 1);
    return value === 1;
  }

  readVersion(): void {
    requireEqual('version', this.readU8(), 1);
  }

  readPrefix(kind: keyof typeof KINDS): void {
    requireEqual(`${kind} kind`, this.readU8(), KINDS[kind]);
    this.readVersion();
  }

  readString(maxLength: number): Uint8Array {
    return this.readBytes(this.readCount(maxLength));
  }

  readList<T>(maxCount: number, readElement: () => T): T[] {
    return Array.from({ length: this.readCount(maxCount) }, readElement);
  }

  readPath(): MerklePath {
    return { leafIndex: this.readU64(), treeSize: this.readU64(), hashes: this.readList(64, () => this.readHash()) };
  }

  readBitmap(): Bitmap {
    const size = this.readCount(MAX_MEMBER_COUNT);
    const indexes: number[] = [];
    this.readBytes(Math.ceil(size / 8)).forEach((byte, byteIndex) => {
      for (let bit = 0; bit < 8; bit++) {
        if ((byte >> bit) & 1) indexes.push(8 * byteIndex + bit);
      }
    });
    requireCondition(indexes.every((index) => index < size), `a bitmap with size=${size} has bit ${indexes.at(-1)} set`);
    return { size, indexes };
  }

  /** Returns the result of readValue and the bytes that it consumed. */
  captureBytes<T>(readValue: () => T): [T, Uint8Array] {
    const start = this.offset;
    return [readValue(), this.input.subarray(start, this.offset)];
  }

  requireEnd(): void {
    requireCondition(this.offset === this.input.length, `the encoding has trailing bytes: length=${this.input.length}, expected ${this.offset}`);
  }

  private readUnsigned(length: number): number {
    return this.readBytes(length).reduce((value, byte) => value * 256 + byte, 0);
  }

  private readCount(maxCount: number): number {
    const count = this.readUnsigned(2);
    requireRange(`count at offset ${this.offset - 2}`, count, 0, maxCount);
    return count;
  }
}

export function decodeExactly<T>(encoded: Uint8Array, readValue: (reader: Reader) => T): T {
  const reader = new Reader(encoded);
  const value = readValue(reader);
  reader.requireEnd();
  return value;
}
