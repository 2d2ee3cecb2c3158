/** A node's answer fails verification or belongs to another request. */
export class InvalidAnswerError extends Error {}

/** Valid certificates contradict each other, which requires a third of the members to be faulty. */
export class InconsistentHistoryError extends Error {}

/** A node did not answer within the timeout, or its stream fell behind. */
export class TimeoutError extends Error {}

/** A node's refusal. code is the end of the problem's type, such as "not-leader". */
export class ProblemError extends Error {
  constructor(readonly status: number, readonly code: string, detail: string) {
    super(`${code} (status ${status}): ${detail}`.replace(/\p{C}/gu, ' ').slice(0, 500));
  }
}

/** A response without a problem document, such as a proxy's. */
export class StatusError extends Error {
  constructor(readonly status: number) {
    super(`HTTP status=${status} without a problem document, expected a Laketon API`);
  }
}

/** Every node has failed. errors holds the failure of each. */
export class NodesError extends AggregateError {
  constructor(failures: ReadonlyMap<{ readonly url: string }, unknown>) {
    super(failures.values(), [...failures].map(([{ url }, error]) => `node ${url}: ${describeError(error)}`).join('\n'));
  }
}

function describeError(error: unknown): string {
  if (!(error instanceof Error)) return String(error);
  return error.cause === undefined ? error.message : `${error.message}: ${describeError(error.cause)}`;
}

export function hasProblemCode(error: unknown, ...codes: string[]): boolean {
  return error instanceof ProblemError && codes.includes(error.code);
}

/** Returns whether error, the failure of one node, would recur if the request were repeated. */
export function isPermanent(error: unknown): boolean {
  return error instanceof InvalidAnswerError || hasProblemCode(error, 'batch-pruned', 'invalid-parameter', 'unknown-route');
}
