// Plants one violation of each rule in a copy of a record, to show that the rule can fail.

import { type Document, type Entry, type RunRecord } from './record.js';
import { BATCH_PATH, type Request, ROUND_PATH, type Run, SEAL_PATH } from './run.js';

/** Offsets in a certificate's bytes. */
const OFFSETS = { batch: 3, round: 11, parentHash: 27, time: 59, leader: 67 };

function replaceBytes(hex: string, offset: number, value: number, byteCount = 8): string {
  return hex.slice(0, 2 * offset) + value.toString(16).padStart(2 * byteCount, '0') + hex.slice(2 * (offset + byteCount));
}

/** Returns, for each rule, a factory of the function that alters `record`. `run` describes the record before the change. */
export function listPlanters(run: Run): Record<string, () => (record: RunRecord) => void> {
  const { entries } = run;
  const node = run.honestNodes.find((honest) => honest < run.plan.memberCount && run.isMember(honest, run.start, run.stopAt))!;
  const late = run.start + 1000 * (run.plan.sweepSecond - 2);
  const lastBatch = run.progress.findLast(({ at }) => at < late - 5000)?.batch ?? 0;
  const findAnswer = (isMatch: (document: Document) => unknown) => run.answers.findLast(({ document }) => isMatch(document))?.document as Document;
  const certificate = findAnswer(({ type, batch }) => type === 'certificate' && batch === lastBatch);
  const batch = run.chain.get(lastBatch)!;
  const receipts = run.requests.filter(({ path, status }) => path.startsWith('/v1/time') && status === 200);
  const stall = run.listStalls(0).reduce((longest, next) => next.to - next.from > longest.to - longest.from ? next : longest, { from: 0, to: 0 });

  const storeDocument = (record: RunRecord, document: object) => {
    const id = `planted-${record.bodies.size}`;
    record.bodies.set(id, JSON.stringify(document));
    return id;
  };
  const addRequest = (path: string, fields: Partial<Request>, document?: object) => (record: RunRecord) => {
    const stored = document ? { document: storeDocument(record, document) } : {};
    record.entries.request.push({ node, host: 0, file: 0, at: late, elapsed: 1, method: 'GET', status: 200, path, ...fields, ...stored });
  };
  const addHeader = (offset: number, value: number, byteCount = 8) => addRequest('/v1/planted', {}, { ...certificate, encoded: replaceBytes(certificate.encoded, offset, value, byteCount) });
  const removeEvent = (name: string) => (record: RunRecord) => {
    const index = entries.event.findIndex((event) => event.name === name && event.at > run.start && run.getDocument(event.document).final !== false
      && entries.event.some((next) => next.file === event.file && next.stream === event.stream && next.at > event.at + 5000 && next.name === 'certificate'));
    record.entries.event.splice(index, 1);
  };
  const replaceRequests = (isMatch: (request: Entry<'request'>) => unknown, fields: (record: RunRecord) => Partial<Request>) => (record: RunRecord) => {
    const replacement = fields(record);
    record.entries.request = record.entries.request.map((request) => isMatch(request) ? { ...request, ...replacement } : request);
  };
  const removeAnswers = (isMatch: (entry: { at: number; node: number }, document: Document) => unknown) => (record: RunRecord) => {
    const isKept = (entry: { at: number; node: number; document?: string }) => !entry.document || !isMatch(entry, run.getDocument(entry.document));
    record.entries.request = record.entries.request.filter(isKept);
    record.entries.event = record.entries.event.filter(isKept);
  };
  const emptyList = (record: RunRecord) => ({ document: storeDocument(record, { type: 'evidence_list', accused: [] }) });
  const isPoll = ({ path }: Entry<'request'>) => path === '/v1/evidence?proofs=false';
  const honestSeal = run.answers.findLast(({ request }) => request?.method === 'PUT')?.document as Document;
  const voidSeal = findAnswer(({ status, batch: number }) => {
    const at = run.chain.get(number)?.firstSeenAt ?? 0;
    return status === 'void' && run.isConnected(at - 7000, at + 2000) && run.computeClockSpread(at - 7000, at + 2000) < 50;
  });
  const isRoute = (pattern: RegExp) => (request: Entry<'request'>) => pattern.test(request.path) && request.method === 'GET' && request.at > late - 20_000;

  return {
    'document-verifies': () => addRequest('/v1/planted', {}, { ...certificate, encoded: replaceBytes(certificate.encoded, certificate.encoded.length / 2 - 4, 1, 4) }),
    'one-header-per-batch': () => addHeader(OFFSETS.round, 1e6),
    'one-header-per-round': () => addHeader(OFFSETS.batch, 1e6),
    'chain-is-linked': () => addHeader(OFFSETS.parentHash, 0),
    'time-increases': () => addHeader(OFFSETS.time, run.chain.get(lastBatch - 1)!.time),
    'header-time-within-bound': () => addHeader(OFFSETS.time, batch.time + 20_000),
    'convicted-member-does-not-lead': () => addHeader(OFFSETS.leader, run.listMemberIds(lastBatch - 1)[run.chain.get(lastBatch - 1)!.header.convicted.indexes[0]!]!, 4),
    'one-handover-history': () => addRequest('/v1/handovers', {}, { type: 'handovers', handovers: [{ ...run.handovers[0], member_set_hash: '00' }] }),
    'running-node-answers': () => addRequest('/healthz', { status: 0 }),
    'documented-status': () => addRequest('/v1/batches/1', { status: 500, cause: 'internal-error' }),
    'answer-matches-request': () => addRequest('/v1/time?nonce=00', { ...receipts.at(-1), path: '/v1/time?nonce=00' }),
    'batch-at-instant': () => addRequest(`/v1/batches?at=${new Date(batch.time - 1).toISOString()}`, {}, certificate),
    'batch-does-not-disappear': () => replaceRequests(isRoute(BATCH_PATH), () => ({ status: 404, cause: 'batch-not-found' })),
    'latest-does-not-decrease': () => addRequest('/v1/batches/latest', {}, certificate),
    'final-round-stays-final': () => replaceRequests(isRoute(ROUND_PATH), (record) => ({ document: storeDocument(record, { type: 'round', status: 'pending', final: false, leader: null }) })),
    'final-seal-stays-final': () => replaceRequests(isRoute(SEAL_PATH), (record) => ({ document: storeDocument(record, { type: 'seal', batch: 1, status: 'open', final: false, digest: null }) })),
    'stream-has-no-gap': () => removeEvent('certificate'),
    'stream-has-each-seal': () => removeEvent('seal'),
    'stream-has-each-leaderless-round': () => removeEvent('leaderless'),
    'offline-audit': () => (record) => { record.entries.audit[0] = { ...entries.audit[0]!, digest: '00' }; },
    'time-refusal-within-3s': () => addRequest('/v1/time?nonce=00', { status: 503, cause: 'no-quorum', elapsed: 3001 }),
    'receipt-time-within-bound': () => addRequest('', { ...receipts.at(-1), at: receipts.at(-1)!.at + 1500, elapsed: 1 }),
    'receipt-time-increases': () => addRequest('', { ...receipts[0], at: late, elapsed: 1 }),
    'one-seal-outcome': () => addRequest('/v1/planted', {}, { ...voidSeal, status: 'sealed', digest: '00' }),
    'honest-leader-seals-one-requested-digest': () => addRequest('/v1/planted', {}, { ...honestSeal, digest: '00' }),
    'only-leader-seals': () => addRequest(`/v1/batches/${honestSeal.batch}/seal`, { method: 'PUT', node: run.plan.liars[0]! }, honestSeal),
    'timely-seal-is-recorded': () => (record) => {
      const { firstSeenAt } = run.chain.get(voidSeal.batch)!;
      for (const honest of run.honestNodes) addRequest(`/v1/batches/${voidSeal.batch}/seal`, { method: 'PUT', node: honest, at: firstSeenAt - 1000 })(record);
    },
    'no-honest-member-accused': () => addRequest('/v1/planted', {}, { type: 'evidence', accused: [node] }),
    'proof-does-not-disappear': () => replaceRequests((request) => isPoll(request) && request.node === node && request.at > late, emptyList),
    // No node reports a proof, so only the liars' own output shows that one is due.
    'proof-within-10s': () => replaceRequests((request) => isPoll(request) && request.document, emptyList),
    // One node never learns of the liars of the split conflicts.
    'split-conflict-proved-within-10s': () => (record) => {
      const splitLiars = run.plan.splits.map(({ liar }) => liar);
      const observer = run.plan.splits[0]!.localReceiver;
      record.entries.request = entries.request.map((request) => {
        if (!isPoll(request) || request.node !== observer || !request.document) return request;
        const list = run.getDocument(request.document);
        return { ...request, document: storeDocument(record, { ...list, accused: list.accused?.filter((member) => !splitLiars.includes(member)) }) };
      });
    },
    'split-conflicts-are-exercised': () => (record) => { record.entries.split = []; },
    'final-proofs-are-served': () => removeAnswers((entry, { type }) => entry.node === node && type === 'evidence'),
    'no-leader-is-guessed': () => addRequest('/v1/rounds/1000000', {}, { type: 'round', round: 1e6, status: 'leaderless', final: false, reason: 'no_quorum', leader: node }),
    'no-batch-without-quorum': () => (record) => { record.entries.link = entries.link.filter(({ isUp }) => !isUp); },
    'stall-is-reported': () => replaceRequests(({ state, at }) => state && at > stall.from && at < stall.to, () => ({ state: 'voting' })),
    'leaderless-round-is-reported': () => removeAnswers((_, { status, final }) => status === 'leaderless' && !final),
    'no-exit-or-halt': () => addRequest('/v1/status', { state: 'halted', reason: 'disk_failure', batch: lastBatch }),
    'cluster-recovers': () => removeAnswers(({ at }, { encoded, certificate: nested }) => at > late - 8000 && (encoded ?? nested)),
    'node-recovers': () => replaceRequests((request) => request.state && request.node === node && request.at > late, () => ({ state: 'recovering' })),
    'member-changes-take-effect': () => removeAnswers((_, { type }) => type === 'handovers'),
    'run-is-complete': () => (record) => { record.entries.end.pop(); },
  };
}
