import { equalBytes } from '@noble/curves/utils.js';
import { Fields } from '../document/fields.js';
import { parseJson } from '../document/json.js';
import { decodeText } from '../document/text.js';
import { decodeReceipt } from '../protocol/receipt.js';
import { quoteText, RefusalError, requireCondition, requireEqual } from '../refusal.js';
import { InvalidAnswerError } from './errors.js';

export interface ExpectedShape {
  readonly afterNumber?: number;
  readonly receiptCount?: number;
}

/**
 * Throws InvalidAnswerError unless content has expectedType, its handovers have consecutive numbers after afterNumber, and it has receiptCount receipts with one certificate.
 * It precedes the verification, which blocks the thread for one signature check for each element of any list that a faulty node sends.
 */
export function requireAnswerShape(content: Uint8Array, expectedType: string, { afterNumber = 0, receiptCount }: ExpectedShape = {}): void {
  try {
    const fields = new Fields(parseJson(decodeText(content)));
    const type = fields.readText('type');
    requireCondition(type === expectedType, `type=${quoteText(type).slice(1, -1)}, expected ${expectedType}`);
    if (type === 'handovers') {
      let lastNumber = afterNumber;
      fields.readList('handovers', (value) => requireEqual('member_set_number', new Fields(value).readU32('member_set_number'), ++lastNumber));
    } else if (type === 'receipts') {
      if (receiptCount !== undefined) requireEqual('receipt count', fields.readList('receipts', (value) => value).length, receiptCount);
      let firstBatch: bigint | undefined;
      let firstCertificate: Uint8Array | undefined;
      fields.readList('receipts', (value) => {
        const receipt = new Fields(value);
        const [batch, [, certificate]] = [receipt.readU64('batch'), decodeReceipt(receipt.readHex('encoded')).certificate];
        requireEqual('batch', batch, firstBatch ??= batch);
        // Faulty members can add any subset of their signatures, so one batch has many valid certificates.
        requireCondition(equalBytes(certificate, firstCertificate ??= certificate), 'the certificate differs from that of receipts[0]');
      });
    }
  } catch (error) {
    throw error instanceof RefusalError ? new InvalidAnswerError(error.message) : error;
  }
}
