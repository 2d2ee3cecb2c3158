import assert from 'node:assert/strict';
import { test } from 'node:test';
import { hexToBytes } from '@noble/hashes/utils.js';
import { parseJson } from '../src/document/json.js';
import { decodeText } from '../src/document/text.js';
import { formatTime, parseTime } from '../src/document/time.js';
import { RefusalError } from '../src/refusal.js';

function buildArray(length: number, element = '0'): string {
  return `[${Array<string>(length).fill(element).join()}]`;
}

test('each invalid byte and unpaired surrogate reads as one U+FFFD', () => {
  const cases = { e282ac: '€', e28241: '\ufffd\ufffdA', f09f98: '\ufffd\ufffd\ufffd', eda080: '\ufffd\ufffd\ufffd', fffe00dc00dc: '\ufffd\ufffd', efbbbfefbbbf: '\ufeff' };
  for (const [encoded, expected] of Object.entries(cases)) assert.equal(decodeText(hexToBytes(encoded)), expected);
  assert.equal(parseJson('"\\udc00\\ud83d\\ude00\\ud83d"'), '\ufffd😀\ufffd');
});

test('JSON is accepted at each limit and refused past it', () => {
  const buildNested = (depth: number) => `${'['.repeat(depth)}0${']'.repeat(depth)}`;
  const buildValues = (count: number) => `[${buildArray(31, buildArray(4095))},${buildArray(count - 31 * 4096 - 3)}]`;
  for (const [buildText, limit] of [[buildNested, 8], [buildArray, 4096], [buildValues, 131_072]] as const) {
    parseJson(buildText(limit));
    assert.throws(() => parseJson(buildText(limit + 1)), new RegExp(`more than ${limit} `));
  }
});

test('the parser accepts the same token sequences as JSON.parse', () => {
  const tokens = ['', '[', ']', '{', '}', '"a":', '"', '\\', ',', '0', '-', '.1', 'e1', 'null', '\n', '\f'];
  for (let code = 0; code < tokens.length ** 4; code++) {
    const text = [0, 4, 8, 12].map((shift) => tokens[(code >> shift) & 15]).join('');
    try {
      JSON.parse(text);
    } catch {
      assert.throws(() => parseJson(text), RefusalError, text);
      continue;
    }
    parseJson(text);
  }
});

test('times need a zone and round down', () => {
  assert.equal(parseTime('1969-12-31T23:59:59.9999Z'), -1n);
  assert.equal(parseTime('1970-01-01T05:30:00.5+05:30'), 500n);
  assert.equal(parseTime('1970-01-01 05:30:00,5 +0530'), 500n);
  for (const clock of ['00:00:00', '0:00:00Z', '24:00:00Z', '23:59:60Z', '00:00:00+24:00', '00:00:00+00:60']) {
    assert.throws(() => parseTime(`2027-01-01T${clock}`), RefusalError, clock);
  }
  assert.throws(() => parseTime('2027-02-29T00:00:00Z'), RefusalError);
  assert.equal(formatTime(253402300799999n), '9999-12-31T23:59:59.999Z');
  assert.throws(() => formatTime(253402300800000n), RefusalError);
});
