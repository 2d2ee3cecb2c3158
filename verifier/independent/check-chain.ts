// The promises about headers, answers, streams and the archive.

import { createHash } from 'node:crypto';
import { findLatest, groupBy } from './record.js';
import { BATCH_PATH, describeRequest, type Findings, matchNumber, ROUND_PATH, type Run, SEAL_PATH } from './run.js';

export function checkHeaders(run: Run, findings: Findings): void {
  for (const key of ['batch', 'round'] as const) {
    for (const [number, headers] of groupBy(run.headers, (header) => header[key])) {
      findings.requireRule(`one-header-per-${key}`, headers.length === 1, () => `${key} ${number} has headers ${headers.map(({ hash }) => hash)}`);
    }
  }
  const computeSlot = (time: number) => Math.floor(time / run.parameters.period_ms);
  for (const child of run.headers.filter(({ batch }) => batch > 1)) {
    const parent = run.chain.get(child.batch - 1);
    findings.requireRule('chain-is-linked', parent?.hash === child.parentHash && parent.round === child.parentRound && child.round > parent.round, () => `batch ${child.batch} does not follow its parent`);
    if (!parent) continue;
    findings.requireRule('time-increases', computeSlot(child.time) > computeSlot(parent.time), () => `batch ${child.batch} has time ${child.time} after ${parent.time}`);
    const ids = run.listMemberIds(parent.batch);
    findings.requireRule('convicted-member-does-not-lead', !parent.header.convicted.indexes.some((index) => ids[index] === child.leader), () => `batch ${child.batch} has leader ${child.leader}`);
  }
  for (const { document, node } of run.answers) {
    for (const receipt of document.type === 'receipt' ? [document] : document.receipts ?? []) {
      const batch = run.chain.get(receipt.batch);
      findings.requireRule('one-header-per-batch', !batch || batch.hash === receipt.header_hash, () => `a receipt of node ${node} has another header for batch ${receipt.batch}`);
    }
    for (const [index, handover] of (document.handovers ?? []).entries()) {
      findings.requireRule('one-handover-history', run.handovers[index]?.member_set_hash === handover.member_set_hash, () => `node ${node} has another member set ${index + 1}`);
    }
  }
}

/** The documented causes that this load can meet, by status. */
const EXPECTED_CAUSES: Record<number, string[]> = {
  403: ['not-leader'], 404: ['batch-not-found', 'evidence-not-found'], 409: ['seal-conflict'], 410: ['seal-too-late'],
  503: ['catching-up', 'not-voting', 'no-quorum', 'not-included', 'overloaded'],
};

export function checkAnswers(run: Run, findings: Findings): void {
  for (const request of run.requests) {
    const { path, status, cause, node, begin, at } = request;
    const describeViolation = () => describeRequest(run, request);
    if (status === 0) {
      // A joining node opens its API anew when a header names its member set.
      if (run.plan.joining.includes(node) && !run.isMember(node, begin, at)) continue;
      findings.requireRule('running-node-answers', at >= run.stopAt - 1000 || !run.isResponsive(node, begin - 1000, at + 1000), describeViolation);
      continue;
    }
    findings.requireRule('documented-status', status === 200 || (path !== '/healthz' && EXPECTED_CAUSES[status]?.includes(cause!)), describeViolation);
    if (!request.document) continue;
    const document = run.getDocument(request.document);
    const requireMatch = (isMatch: unknown) => findings.requireRule('answer-matches-request', isMatch, describeViolation);
    if (BATCH_PATH.test(path)) requireMatch(document.type === 'certificate' && document.batch === matchNumber(path, BATCH_PATH));
    else if (ROUND_PATH.test(path)) requireMatch(document.type === 'round' && document.round === matchNumber(path, ROUND_PATH));
    else if (SEAL_PATH.test(path)) requireMatch(document.type === 'seal' && document.batch === matchNumber(path, SEAL_PATH) && (!request.sent || request.sent.digest === document.digest));
    else if (path.startsWith('/v1/time')) requireMatch(document.type === 'receipt' && path === `/v1/time?nonce=${document.nonce}`);
    else if (path === '/v1/stamps') requireMatch(document.receipts?.map(({ digest }) => digest).join() === request.sent?.digests?.join());
    else if (path.startsWith('/v1/evidence/')) requireMatch(document.type === 'evidence' && document.accused?.includes(Number(path.split('/')[3])));
    else if (path.startsWith('/v1/batches?at=')) {
      const instant = Date.parse(path.split('=')[1]!);
      findings.requireRule('batch-at-instant', document.time_unix_ms <= instant && (run.chain.get(document.batch + 1)?.time ?? Infinity) > instant, describeViolation);
    }
  }
}

/** A node may refuse what it has delivered while it catches up, but never deny it, whatever happened to its process or disk. */
export function checkNothingDisappears(run: Run, findings: Findings): void {
  const delivered = new Map<number, { at: number; batch: number; round: number }[]>();
  for (const { node, at, document } of run.answers) {
    const certificate = document.type === 'certificate' ? document : document.certificate;
    const history = delivered.get(node) ?? [];
    delivered.set(node, history);
    if (certificate && certificate.batch > (history.at(-1)?.batch ?? 0)) history.push({ at, batch: certificate.batch, round: certificate.round });
  }
  for (const request of run.requests) {
    const earlier = findLatest(delivered.get(request.node), request.begin - 1);
    if (!earlier || request.method !== 'GET' || (request.status !== 200 && request.status !== 404)) continue;
    const { path, status } = request;
    const document = request.document ? run.getDocument(request.document) : undefined;
    const describeViolation = () => `${describeRequest(run, request)} ${document?.status ?? document?.batch ?? ''}, after it delivered batch ${earlier.batch} of round ${earlier.round} at ${run.formatTime(earlier.at)}`;
    if (matchNumber(path, BATCH_PATH)! <= earlier.batch) findings.requireRule('batch-does-not-disappear', status === 200, describeViolation);
    if (path === '/v1/batches/latest') findings.requireRule('latest-does-not-decrease', document && document.batch >= earlier.batch, describeViolation);
    if (matchNumber(path, ROUND_PATH)! <= earlier.round) findings.requireRule('final-round-stays-final', document?.final, describeViolation);
    if (matchNumber(path, SEAL_PATH)! + run.parameters.seal_lag <= earlier.batch) findings.requireRule('final-seal-stays-final', document?.final, describeViolation);
  }
}

const MAX_LEADERLESS_EVENT_COUNT = 64;

export function checkStreams(run: Run, findings: Findings): void {
  const events = groupBy(run.entries.event, ({ file, stream }) => `${file} ${stream}`);
  for (const { file, stream, from, node } of run.entries.stream) {
    let expectedBatch = from;
    let [sealedBatches, leaderlessRounds]: [number[], number[]] = [[], []];
    for (const event of events.get(`${file} ${stream}`) ?? []) {
      const document = run.getDocument(event.document);
      if (event.name === 'seal' && document.final) sealedBatches.push(document.batch);
      if (event.name === 'leaderless' && document.final) leaderlessRounds.push(document.round);
      if (event.name !== 'certificate') continue;
      const { batch, round } = document;
      const location = `node ${node} at ${run.formatTime(event.at)}, batch ${batch}`;
      findings.requireRule('stream-has-no-gap', (expectedBatch === 0 || batch === expectedBatch) && event.id === String(batch), () => `${location}: expected batch ${expectedBatch}`);
      const sealedBatch = batch - run.parameters.seal_lag;
      findings.requireRule('stream-has-each-seal', sealedBatches.join() === (sealedBatch > 0 ? String(sealedBatch) : ''), () => `${location}: seals of [${sealedBatches}]`);
      const firstRound = Math.max(run.chain.get(batch)!.parentRound + 1, round - MAX_LEADERLESS_EVENT_COUNT);
      const expectedRounds = Array.from({ length: round - firstRound }, (_, index) => firstRound + index);
      findings.requireRule('stream-has-each-leaderless-round', leaderlessRounds.join() === expectedRounds.join(), () => `${location}: rounds [${leaderlessRounds}], expected [${expectedRounds}]`);
      [expectedBatch, sealedBatches, leaderlessRounds] = [batch + 1, [], []];
    }
  }
}

export function checkAudits(run: Run, findings: Findings): void {
  const sweptBatch = findLatest(run.progress, run.start + 1000 * run.plan.sweepSecond)?.batch ?? 1;
  for (const node of run.honestNodes) {
    const audit = run.entries.audit.find((entry) => entry.node === node);
    const digest = createHash('sha256');
    for (let number = 1; number <= (audit?.batchCount ?? 0); number++) {
      const batch = run.chain.get(number);
      if (batch) digest.update(`${number} ${batch.round} ${batch.leader} ${new Date(batch.time).toISOString()} ${batch.hash}\n`);
    }
    const expectedCount = run.isMember(node, run.stopAt, run.stopAt) ? sweptBatch : 1;
    findings.requireRule('offline-audit', audit?.error === '' && audit.batchCount! >= expectedCount && audit.digest === digest.digest('hex'),
      () => `node ${node}: ${JSON.stringify({ ...audit, accused: undefined })}, expected the chain up to at least batch ${expectedCount}`);
  }
}
