import { bytesToHex, hexToBytes } from '@noble/hashes/utils.js';
import { quoteText, requireCondition, requireEqual, requireRange, runInContext } from '../refusal.js';
import { JsonNumber, type JsonValue } from './json.js';

/** A value derived from verified bytes. A Uint8Array stands for hex, and a number or bigint for an integer. */
export type DerivedValue = null | boolean | string | number | bigint | Uint8Array | readonly DerivedValue[] | DerivedObject;
export interface DerivedObject {
  readonly [key: string]: DerivedValue;
}

/** Reads the keys of one JSON object, and records them so that requireEnd can refuse the others. */
export class Fields {
  private readonly entries: ReadonlyMap<string, JsonValue>;
  private readonly unreadKeys: Set<string>;

  constructor(value: JsonValue) {
    requireCondition(value instanceof Map, `found ${describeValue(value)}, expected an object`);
    this.entries = value;
    this.unreadKeys = new Set(value.keys());
  }

  hasKey(key: string): boolean {
    return this.entries.has(key);
  }

  /** Converts the value of key, and names key in a refusal. */
  readValue<T>(key: string, convert: (value: JsonValue) => T): T {
    const value = this.entries.get(key);
    requireCondition(value !== undefined, `the key "${key}" is missing`);
    this.unreadKeys.delete(key);
    return runInContext(key, () => convert(value));
  }

  readText(key: string): string {
    return this.readValue(key, convertText);
  }

  readHex(key: string, length?: number): Uint8Array {
    return this.readValue(key, (value) => convertHex(value, length));
  }

  readU32(key: string): number {
    return this.readValue(key, convertU32);
  }

  readU64(key: string): bigint {
    return this.readValue(key, (value) => convertUnsigned(value, 64n));
  }

  readBool(key: string): boolean {
    return this.readValue(key, (value) => {
      requireCondition(typeof value === 'boolean', `found ${describeValue(value)}, expected true or false`);
      return value;
    });
  }

  readObject<T>(key: string, readFields: (fields: Fields) => T): T {
    return this.readValue(key, (value) => convertObject(value, readFields));
  }

  /** Reads null as an empty list. A caller that does not allow null also refuses an empty list. */
  readList<T>(key: string, convertElement: (value: JsonValue) => T): T[] {
    return this.readValue(key, (value) => convertArray(value ?? []))
      .map((element, index) => runInContext(`${key}[${index}]`, () => convertElement(element)));
  }

  /** Requires each key of derived to have that value. */
  requireValues(derived: DerivedObject): void {
    for (const [key, expected] of Object.entries(derived)) {
      this.readValue(key, (value) => requireValue(value, expected, key.endsWith('_unix_ms')));
    }
  }

  requireEnd(): void {
    const [unknownKey] = this.unreadKeys;
    requireCondition(unknownKey === undefined, `the key ${quoteText(unknownKey ?? '')} is unknown`);
  }
}

/** Returns the result of readFields, which must read every key of value. */
export function convertObject<T>(value: JsonValue, readFields: (fields: Fields) => T): T {
  const fields = new Fields(value);
  const result = readFields(fields);
  fields.requireEnd();
  return result;
}

export function convertU32(value: JsonValue): number {
  return Number(convertUnsigned(value, 32n));
}

export function convertText(value: JsonValue): string {
  requireCondition(typeof value === 'string', `found ${describeValue(value)}, expected a string`);
  return value;
}

function convertUnsigned(value: JsonValue, bitCount: bigint): bigint {
  requireCondition(value instanceof JsonNumber && /^[0-9]{1,20}$/.test(value.literal), `found ${describeValue(value)}, expected a u${bitCount}`);
  const integer = BigInt(value.literal);
  requireRange('value', integer, 0, (1n << bitCount) - 1n);
  return integer;
}

function convertHex(value: JsonValue, length?: number): Uint8Array {
  const text = convertText(value);
  requireCondition(text.length % 2 === 0 && !/[^0-9a-fA-F]/.test(text), `found ${describeValue(value)}, expected two hex digits for each byte`);
  if (length !== undefined) requireEqual('byte count', text.length / 2, length);
  return hexToBytes(text);
}

function convertArray(value: JsonValue): JsonValue[] {
  requireCondition(Array.isArray(value), `found ${describeValue(value)}, expected an array`);
  return value;
}

function requireValue(value: JsonValue, expected: DerivedValue, isSigned = false): void {
  const requireMatch = (isEqual: boolean, description: string) =>
    requireCondition(isEqual, `found ${describeValue(value)}, expected ${description}`);
  if (typeof expected === 'number' || typeof expected === 'bigint') {
    const literal = value instanceof JsonNumber ? value.literal : undefined;
    requireMatch((isSigned && literal === '-0' ? '0' : literal) === String(expected), String(expected));
  } else if (expected === null || typeof expected !== 'object') {
    requireMatch(value === expected, describeValue(expected));
  } else if (expected instanceof Uint8Array) {
    requireMatch(bytesToHex(convertHex(value)) === bytesToHex(expected), bytesToHex(expected));
  } else if (isDerivedArray(expected)) {
    const elements = convertArray(value);
    requireEqual('length', elements.length, expected.length);
    elements.forEach((element, index) => requireValue(element, expected[index] ?? null));
  } else {
    convertObject(value, (fields) => fields.requireValues(expected));
  }
}

function isDerivedArray(value: DerivedValue): value is readonly DerivedValue[] {
  return Array.isArray(value);
}

function describeValue(value: JsonValue): string {
  if (value instanceof Map) return 'an object';
  if (Array.isArray(value)) return 'an array';
  if (value instanceof JsonNumber) return value.literal.slice(0, 80);
  return typeof value === 'string' ? quoteText(value) : String(value);
}
