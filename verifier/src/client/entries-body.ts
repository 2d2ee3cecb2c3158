import { abytes } from '@noble/hashes/utils.js';
import type { PostedEntry } from './gateway.js';

/** The two ASCII digits of each byte, the first in the high half. */
const HEX_DIGIT_PAIRS = Uint16Array.from({ length: 256 }, (_, byte) => {
  const digits = byte.toString(16).padStart(2, '0');
  return (digits.charCodeAt(0) << 8) | digits.charCodeAt(1);
});

/** Writes the hex of data at offset of output. */
function writeHex(output: DataView, offset: number, data: Uint8Array): void {
  for (let index = 0; index < data.length; index++) output.setUint16(offset + 2 * index, HEX_DIGIT_PAIRS[data[index] as number] as number);
}

/**
 * Returns the JSON of a POST /v1/entries with entries and the further fields. It writes the hex directly into the result,
 * because a hex string for each entry takes several times as long as the rest of a request.
 */
export function encodeEntriesBody(entries: readonly PostedEntry[], fields: object): Uint8Array<ArrayBuffer> {
  const encoder = new TextEncoder();
  // Each entry's hex follows the text with its index, and the last text ends the document.
  const texts = entries.map(({ key }, index) => `${index > 0 ? '"},' : '{"entries":['}{"key":${JSON.stringify(key)},"data":"`);
  texts.push(`${entries.length > 0 ? '"}' : '{"entries":['}${JSON.stringify({ entries: [], ...fields }).slice('{"entries":['.length)}`);
  const maxTextSize = texts.reduce((size, text) => size + 3 * text.length, 0);
  const body = new Uint8Array(entries.reduce((size, { data }) => size + 2 * abytes(data).length, maxTextSize));
  const view = new DataView(body.buffer);
  let offset = 0;
  texts.forEach((text, index) => {
    offset += encoder.encodeInto(text, body.subarray(offset)).written;
    const data = entries[index]?.data;
    if (data) writeHex(view, offset, data);
    offset += 2 * (data?.length ?? 0);
  });
  return body.subarray(0, offset);
}
