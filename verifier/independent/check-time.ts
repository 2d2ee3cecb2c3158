// The promises about certified time, receipts and seals.

import { createHash } from 'node:crypto';
import { findLatest, groupBy } from './record.js';
import { describeRequest, type Findings, matchNumber, type Run, SEAL_PATH } from './run.js';

const REFUSAL_LIMIT_MILLIS = 3000;

/** Returns how far time is from every value of the honest members' median clock in the interval. */
function computeTimeError(run: Run, time: number, from: number, to: number): number {
  [from, to] = [from - run.toleranceMillis, to + run.toleranceMillis];
  const [lowestOffset, highestOffset] = run.computeMedianOffsets(from, to);
  return Math.max(0, from + lowestOffset - time, time - to - highestOffset);
}

export function checkTime(run: Run, findings: Findings): void {
  const bound = run.parameters.max_time_error_ms;
  for (const { batch, time, firstSeenAt } of run.headers) {
    // The proposal follows the parent's commit, which clients can learn of later. So the interval starts one batch earlier.
    const error = computeTimeError(run, time, run.chain.get(batch - 2)?.firstSeenAt ?? run.entries.driver[0]!.at, firstSeenAt);
    findings.requireRule('header-time-within-bound', error <= bound, () => `batch ${batch} at ${run.formatTime(firstSeenAt)} is at least ${error} ms from the median`);
  }
  const returned: { at: number; time: number }[] = [];
  for (const request of run.requests.filter(({ path, status }) => status !== 0 && (path.startsWith('/v1/time') || path === '/v1/stamps'))) {
    const { node, begin, at, elapsed } = request;
    if (!request.document) {
      if (run.isResponsive(node, begin, at)) findings.requireRule('time-refusal-within-3s', elapsed <= REFUSAL_LIMIT_MILLIS, () => describeRequest(run, request));
      continue;
    }
    const document = run.getDocument(request.document);
    for (const { time_unix_ms: time } of document.receipts ?? [document]) {
      const error = computeTimeError(run, time, begin, at);
      findings.requireRule('receipt-time-within-bound', error <= bound, () => `${describeRequest(run, request)} is at least ${error} ms from the median`);
      const earlier = findLatest(returned, begin - run.toleranceMillis);
      findings.requireRule('receipt-time-increases', !earlier || time > earlier.time, () => `${describeRequest(run, request)} has time ${time} after ${earlier?.time}`);
      if (time > (returned.at(-1)?.time ?? 0)) returned.push({ at, time });
    }
  }
}

/** A seal that is signed this long before its deadline has had the time to reach the honest members. */
const SEAL_MARGIN_MILLIS = 400;

export function checkSeals(run: Run, findings: Findings): void {
  const { period_ms: period, seal_lag: sealLag } = run.parameters;
  const leaderNodes = new Map(run.answers.filter(({ document }) => document.type === 'certificate').map(({ document }) => [document.batch, Number(document.leader_name.slice('firm-'.length))]));
  const seals = run.answers.filter(({ document }) => document.type === 'seal');
  for (const [batch, answers] of groupBy(seals, ({ document }) => document.batch)) {
    const outcomes = new Set(answers.filter(({ document }) => document.final).map(({ document }) => document.digest));
    findings.requireRule('one-seal-outcome', outcomes.size <= 1, () => `batch ${batch} has outcomes ${JSON.stringify([...outcomes])}`);
    const leader = leaderNodes.get(batch);
    if (leader === undefined || run.liars.has(leader)) continue;
    const digests = [...new Set(answers.flatMap(({ document }) => document.digest ?? []))];
    const requested = [0, 1].map((variant) => createHash('sha256').update(`${run.plan.seed} ${leader} ${batch} ${variant}`).digest('hex'));
    findings.requireRule('honest-leader-seals-one-requested-digest', digests.length <= 1 && digests.every((digest) => requested.includes(digest)), () => `batch ${batch} of node ${leader} has digests ${digests}`);
  }
  for (const request of run.requests.filter(({ method, status }) => method === 'PUT' && status === 200)) {
    const { node, at, path } = request;
    const batch = matchNumber(path, SEAL_PATH)!;
    findings.requireRule('only-leader-seals', (leaderNodes.get(batch) ?? node) === node, () => describeRequest(run, request));
    const recording = run.chain.get(batch + sealLag);
    const [from, to] = [at - 5000, at + 2000];
    const isUndisturbed = run.isConnected(from, to) && run.isResponsive(node, from, to) && run.isMember(node, from, to) && run.computeClockSpread(from, to) < 50;
    if (recording && isUndisturbed && at + run.computeMedianOffsets(at, at)[1] + SEAL_MARGIN_MILLIS <= recording.time - recording.time % period) {
      findings.requireRule('timely-seal-is-recorded', recording.header.hasSeal, () => describeRequest(run, request));
    }
  }
}
