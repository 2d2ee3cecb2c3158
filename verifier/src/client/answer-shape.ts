import { Fields } from '../document/fields.js';
import { parseJson } from '../document/json.js';
import { decodeText } from '../document/text.js';
import { quoteText, RefusalError, requireCondition, requireEqual } from '../refusal.js';
import { InvalidAnswerError } from './errors.js';

/**
 * Throws InvalidAnswerError unless content has expectedType, its handovers have consecutive numbers after afterNumber, and its receipts are of one batch.
 * It precedes the verification, which blocks the thread for one signature check for each element of any list that a faulty node sends.
 */
export function requireAnswerShape(content: Uint8Array, expectedType: string, afterNumber = 0): void {
  try {
    const fields = new Fields(parseJson(decodeText(content)));
    const type = fields.readText('type');
    requireCondition(type === expectedType, `type=${quoteText(type).slice(1, -1)}, expected ${expectedType}`);
    if (type === 'handovers') {
      let lastNumber = afterNumber;
      fields.readList('handovers', (value) => requireEqual('member_set_number', new Fields(value).readU32('member_set_number'), ++lastNumber));
    } else if (type === 'receipts') {
      let firstBatch: bigint | undefined;
      fields.readList('receipts', (value) => {
        const batch = new Fields(value).readU64('batch');
        requireEqual('batch', batch, firstBatch ??= batch);
      });
    }
  } catch (error) {
    throw error instanceof RefusalError ? new InvalidAnswerError(error.message) : error;
  }
}
