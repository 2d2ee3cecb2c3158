import { requireCondition } from '../refusal.js';

export const MAX_DOCUMENT_SIZE = 16 << 20;
/** The limit for a UTF-8 file with one document on each line. */
export const MAX_FILE_SIZE = 256 << 20;

/** Decodes a file as UTF-8, or as the encoding that its byte order mark selects. */
export function decodeText(content: Uint8Array): string {
  requireCondition(content.length <= MAX_DOCUMENT_SIZE, `the file has more than ${MAX_DOCUMENT_SIZE} bytes`);
  // TextDecoder removes one byte order mark.
  if (content[0] === 0xff && content[1] === 0xfe) return new TextDecoder('utf-16le').decode(content);
  if (content[0] === 0xfe && content[1] === 0xff) return new TextDecoder('utf-16be').decode(content);
  return new TextDecoder('utf-8').decode(invalidateTruncatedSequences(content));
}

/** Returns the documents in a file. If it has several non-blank lines, each from "{" to "}", each line is one; otherwise the whole file is. */
export function splitDocuments(content: Uint8Array): Uint8Array[] {
  if (content.length > MAX_DOCUMENT_SIZE) return (content.length <= MAX_FILE_SIZE && splitLargeFile(content)) || [content];
  const lines = decodeText(content).split('\n').filter((line) => /[^ \t\r]/.test(line));
  const hasDocumentPerLine = lines.length > 1 && lines.every((line) => /^[ \t\r]*\{/.test(line) && /\}[ \t\r]*$/.test(line));
  return hasDocumentPerLine ? lines.map((line) => new TextEncoder().encode(line)) : [content];
}

/** Returns the non-blank lines of content, or undefined unless each is a UTF-8 document. */
function splitLargeFile(content: Uint8Array): Uint8Array[] | undefined {
  const lines: Uint8Array[] = [];
  const isSpace = (offset: number) => content[offset] === 0x20 || content[offset] === 0x09 || content[offset] === 0x0d;
  for (let nextStart = content[0] === 0xef && content[1] === 0xbb && content[2] === 0xbf ? 3 : 0; nextStart < content.length;) {
    const lineFeedOffset = content.indexOf(0x0a, nextStart);
    let [start, end] = [nextStart, lineFeedOffset < 0 ? content.length : lineFeedOffset];
    nextStart = end + 1;
    while (start < end && isSpace(start)) start++;
    while (start < end && isSpace(end - 1)) end--;
    if (start === end) continue;
    if (content[start] !== 0x7b || content[end - 1] !== 0x7d) return undefined;
    lines.push(content.subarray(start, end));
  }
  return lines.length > 0 ? lines : undefined;
}

/**
 * Overwrites the first byte of each truncated UTF-8 sequence with 0xff, in a copy. TextDecoder would replace such a
 * sequence with one U+FFFD, whereas the format requires one for each byte.
 */
function invalidateTruncatedSequences(content: Uint8Array): Uint8Array {
  const result = new Uint8Array(content);
  for (let offset = 0; offset < content.length; offset++) {
    const byte = content[offset] ?? 0;
    if (byte < 0xe0) continue;
    const lastOffset = offset + (byte < 0xf0 ? 2 : 3);
    for (let next = offset + 1; next <= lastOffset; next++) {
      if (((content[next] ?? 0) & 0xc0) !== 0x80) result[offset] = 0xff;
    }
  }
  return result;
}
