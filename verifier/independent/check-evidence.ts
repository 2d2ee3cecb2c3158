// The promises about proofs.

import { type Entry, groupBy } from './record.js';
import type { Answer, Findings, Run } from './run.js';

export const PROOF_LIMIT_MILLIS = 10_000;
/** A statement or proof is written in the next slot, and synced within four periods. */
const SYNC_LIMIT_MILLIS = 3000;
/** A liar's link is taken to be up once both processes have been running and connected for this long. */
export const LINK_LIMIT_MILLIS = 5000;
const [COMMIT_TYPE, SKIP_TYPE] = [2, 3];

/** An honest node that has held a proof, or one half of a conflict, since an instant. */
export interface Holder { node: number; since: number }

/** Lists of holders such that a proof can be formed while each list has a reachable holder: one list for a proof, two for a conflict. */
type Source = Holder[][];

export function listPolls(run: Run): Answer[] {
  return run.answers.filter(({ document }) => document.type === 'evidence_list');
}

function areConflicting(first: Entry<'conflict'>, second: Entry<'conflict'>): boolean {
  return first.type === SKIP_TYPE || second.type === SKIP_TYPE ? first.type + second.type === COMMIT_TYPE + SKIP_TYPE : first.hash !== second.hash;
}

function listReceivers(run: Run, { node: liar, at, host, receivers }: Entry<'conflict'>): Holder[] {
  const [from, to] = [at - LINK_LIMIT_MILLIS, at + 1000];
  if (!run.isResponsive(liar, from, to) || !run.isMember(liar, from, to)) return [];
  // In a partition, only a receiver on the liar's host is certain to get the statement.
  return receivers.filter((node) => node < run.plan.memberCount && run.isResponsive(node, from, to) && (run.isConnected(from, to) || run.plan.hostOfNode[node] === host))
    .map((node) => ({ node, since: at }));
}

/** Returns the sources for each accused member: the first report of each honest node, and what the liar says that it sent. */
function listSources(run: Run): Map<number, Source[]> {
  const holders = new Map<number, Map<number, Holder>>();
  for (const { node, at, document } of listPolls(run)) {
    for (const member of document.accused ?? []) {
      if (!holders.has(member)) holders.set(member, new Map());
      if (!holders.get(member)!.has(node)) holders.get(member)!.set(node, { node, since: at });
    }
  }
  const sources = new Map([...holders].map(([member, byNode]): [number, Source[]] => [member, [[[...byNode.values()]]]]));
  for (const statements of groupBy(run.entries.conflict, ({ node, round }) => `${node} ${round}`).values()) {
    const { node } = statements[0]!;
    const receivers = statements.map((statement) => listReceivers(run, statement));
    const pairs = statements.flatMap((first, firstIndex) => statements.slice(0, firstIndex).flatMap((second, secondIndex): Source[] =>
      areConflicting(first, second) ? [[receivers[firstIndex]!, receivers[secondIndex]!]] : []));
    sources.set(node, [...sources.get(node) ?? [], ...pairs.filter((pair) => pair.every((half) => half.length > 0))]);
  }
  return sources;
}

/** Reports whether the holder still has its proof or half, and runs throughout the interval. */
export function isAvailable(run: Run, { node, since }: Holder, from: number, to: number): boolean {
  return since <= from && run.isResponsive(node, from, to) && run.isMember(node, since, to)
    && !run.hasProcessEvent(node, 'disk', since, to) && !run.hasProcessEvent(node, 'stop', since, since + SYNC_LIMIT_MILLIS);
}

export function checkEvidence(run: Run, findings: Findings): void {
  const requireLiars = (members: readonly number[], describeSource: () => string) =>
    findings.requireRule('no-honest-member-accused', members.every((member) => run.liars.has(member)), () => `${describeSource()} accuses ${members.filter((member) => !run.liars.has(member))}`);
  for (const { node, at, document } of run.answers) if (document.accused) requireLiars(document.accused, () => `node ${node} at ${run.formatTime(at)}`);
  for (const { node, accused } of run.entries.audit) requireLiars(accused ?? [], () => `the audit of node ${node}`);
  for (const { batch, header } of run.headers) {
    const ids = run.listMemberIds(batch);
    requireLiars(header.convicted.indexes.map((index) => ids[index]!), () => `the header of batch ${batch}`);
  }

  const sources = listSources(run);
  const findEarliest = (holders: Holder[]) => Math.min(...holders.map(({ since }) => since));
  const timedSources = [...sources].map(([member, list]) => ({ member, list, since: Math.min(...list.map((source) => Math.max(...source.map(findEarliest)))) }));
  const previousPolls = new Map<number, Answer>();
  for (const poll of listPolls(run)) {
    const { node, begin, at } = poll;
    const accused = new Set(poll.document.accused);
    const previous = previousPolls.get(node);
    previousPolls.set(node, poll);
    if (previous && previous.at < begin && !run.hasProcessEvent(node, 'stop', previous.begin, at)) {
      const lost = previous.document.accused?.filter((member) => !accused.has(member)) ?? [];
      findings.requireRule('proof-does-not-disappear', lost.length === 0, () => `node ${node} at ${run.formatTime(at)} has lost the proofs against ${lost}`);
    }
    const from = begin - PROOF_LIMIT_MILLIS - run.toleranceMillis;
    if (!run.isConnected(from, begin) || !run.isResponsive(node, from, at) || !run.isMember(node, from, at)) continue;
    const missing = timedSources.filter(({ member, list, since }) => since <= from && !accused.has(member)
      && list.some((source) => source.every((half) => half.some((holder) => isAvailable(run, holder, from, begin))))).map(({ member }) => member);
    findings.requireRule('proof-within-10s', missing.length === 0, () => `node ${node} at ${run.formatTime(begin)} lacks proofs against ${missing}`);
  }

  const sweepAt = run.start + 1000 * run.plan.sweepSecond;
  const served = groupBy(run.answers.filter(({ document, request, at }) => request && document.type === 'evidence' && at >= sweepAt - 3000), ({ node }) => node);
  const settled = [...sources].filter(([, list]) => list.some((source) => source.length === 1 && source[0]![0]!.since < sweepAt - 20_000)).map(([member]) => member);
  for (const node of run.honestNodes.filter((honest) => run.isMember(honest, sweepAt, run.stopAt))) {
    const proved = new Set(served.get(node)?.flatMap(({ document }) => document.accused ?? []));
    findings.requireRule('final-proofs-are-served', settled.every((member) => proved.has(member)), () => `node ${node} served no proof against ${settled.filter((member) => !proved.has(member))}`);
  }
}

/** Describes, for each heal, when the last node that ran throughout held all proofs that any node had reported 10 s after it. */
export function describeProofDelays(run: Run): string[] {
  const polls = listPolls(run);
  return run.partitions.filter(({ from, to }) => to - from > 3000 && run.isConnected(to + 1, to + PROOF_LIMIT_MILLIS)).map(({ to: healAt }) => {
    const limit = healAt + PROOF_LIMIT_MILLIS;
    const later = polls.filter(({ node, at }) => at > healAt && at <= limit && run.isResponsive(node, healAt, limit) && run.isMember(node, healAt, limit));
    const accusedCount = new Set(later.flatMap(({ document }) => document.accused ?? [])).size;
    const incompleteAt = later.findLast(({ document }) => (document.accused?.length ?? 0) < accusedCount)?.begin ?? healAt;
    return `heal at ${run.formatTime(healAt)}: ${accusedCount} members proved; the last incomplete list came ${incompleteAt - healAt} ms after it`;
  });
}
