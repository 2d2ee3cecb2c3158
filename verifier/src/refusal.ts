/** Input breaks a rule of docs/reference/formats.md. Any other exception is a defect of the verifier. */
export class RefusalError extends Error {}

export function requireCondition(condition: unknown, reason: string): asserts condition {
  if (!condition) throw new RefusalError(reason);
}

export function requireEqual<T extends bigint | number | string>(field: string, actual: T, expected: T): void {
  requireCondition(actual === expected, `${field}=${actual}, expected ${expected}`);
}

export function requireRange(field: string, actual: bigint | number, minimum: bigint | number, maximum: bigint | number): void {
  requireCondition(actual >= minimum && actual <= maximum, `${field}=${actual}, expected ${minimum} to ${maximum}`);
}

export function requireAscending(field: string, ids: readonly number[]): void {
  requireCondition(ids.every((id, index) => id > (ids[index - 1] ?? -1)), `${field}: ids do not strictly ascend`);
}

/** Runs operation and prefixes the reason of its refusal with context. */
export function runInContext<T>(context: string, operation: () => T): T {
  try {
    return operation();
  } catch (error) {
    throw error instanceof RefusalError ? new RefusalError(`${context}: ${error.message}`) : error;
  }
}

/** Quotes at most 80 code units of untrusted text, with control and format characters escaped. */
export function quoteText(text: string): string {
  return JSON.stringify(text.length > 80 ? `${text.slice(0, 80)}…` : text)
    .replace(/[\p{C}\p{Zl}\p{Zp}]/gu, (character) => `\\u{${character.codePointAt(0)?.toString(16)}}`);
}
