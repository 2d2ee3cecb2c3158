// The promise about proofs, for conflicts whose halves each reached one honest node, on opposite sides of a partition.

import { type Holder, isAvailable, LINK_LIMIT_MILLIS, listPolls, PROOF_LIMIT_MILLIS } from './check-evidence.js';
import type { Entry } from './record.js';
import type { Answer, Findings, Run } from './run.js';

/** A half is taken to be delivered if its link stays up for this long. */
const DELIVERY_LIMIT_MILLIS = 150;
const TYPE_NAMES: Record<number, string> = { 1: 'votes', 4: 'proposals', 5: 'seals' };

interface Split {
  liar: number; kind: string; first: Entry<'split'>; second: Entry<'split'>;
  /** The last instant of the partition before 10 s without one. */
  healAt: number;
  /** When an honest node first reported a proof against the liar. */
  provedAt: number;
  /** The polls that must list the liar. */
  duePolls: Answer[];
}

function isDelivered(run: Run, { node: liar, receiver, at, host }: Entry<'split'>): boolean {
  const [from, to] = [at - LINK_LIMIT_MILLIS, at + DELIVERY_LIMIT_MILLIS];
  return [liar, receiver].every((node) => run.isResponsive(node, from, at + 1000) && run.isMember(node, from, to)) && (run.isConnected(from, to) || run.plan.hostOfNode[receiver] === host);
}

function listSplits(run: Run): Split[] {
  const polls = listPolls(run);
  return run.entries.split.filter(({ halfIndex }) => halfIndex === 1).map((second) => {
    const liar = second.node;
    const first = run.entries.split.find(({ node, attemptIndex, halfIndex }) => node === liar && attemptIndex === second.attemptIndex && halfIndex === 0)!;
    const holders = [first, second].map(({ receiver, at }): Holder => ({ node: receiver, since: at }));
    const duePolls = !isDelivered(run, first) || !isDelivered(run, second) ? [] : polls.filter(({ node, begin, at }) => {
      const from = begin - PROOF_LIMIT_MILLIS - run.toleranceMillis;
      return from >= second.at && run.isConnected(from, begin) && run.isResponsive(node, from, at) && run.isMember(node, from, at)
        && holders.every((holder) => isAvailable(run, holder, from, begin));
    });
    return {
      liar, kind: `${TYPE_NAMES[first.type]}${first.isRetired ? ' of a retired set' : ''}`, first, second, duePolls,
      healAt: run.partitions.find(({ to }) => to > second.at && run.isConnected(to + 1, to + PROOF_LIMIT_MILLIS))?.to ?? Infinity,
      provedAt: polls.find(({ document }) => document.accused?.includes(liar))?.at ?? Infinity,
    };
  });
}

/** Reports whether the halves stayed apart until the heal, and the limit was applied directly after it. */
function isExercised(run: Run, { second, healAt, provedAt, duePolls }: Split): boolean {
  // The record shows a heal only once heartbeats pass between all hosts.
  return !run.isConnected(second.at, second.at) && provedAt > healAt - 1000 && duePolls.some(({ begin }) => begin < healAt + PROOF_LIMIT_MILLIS + 1000);
}

export function checkSplitConflicts(run: Run, findings: Findings): void {
  const splits = listSplits(run);
  for (const { liar, kind, duePolls } of splits) {
    for (const { node, begin, document } of duePolls) {
      findings.requireRule('split-conflict-proved-within-10s', document.accused?.includes(liar), () => `node ${node} at ${run.formatTime(begin)} lacks a proof against ${liar}, for two ${kind}`);
    }
  }
  const hasPowerLoss = ({ first, second, healAt }: Split) => [first, second].every(({ receiver }) =>
    run.entries.power_loss.some(({ host, at }) => host === run.plan.hostOfNode[receiver] && at > second.at && at < healAt));
  for (const expectedKind of ['proposals', 'seals', 'votes of a retired set']) {
    findings.requireRule('split-conflicts-are-exercised', splits.some((split) => split.kind === expectedKind && isExercised(run, split) && hasPowerLoss(split)),
      () => `expected two ${expectedKind} that stay apart until a heal, with a power loss at both receivers`);
  }
}

export function describeSplitConflicts(run: Run): string[] {
  const [splits, polls] = [listSplits(run), listPolls(run)];
  return run.plan.splits.map((planned) => {
    const split = splits.find(({ liar }) => liar === planned.liar);
    if (!split) return `split conflict of ${planned.liar} at ${planned.second}s: not sent`;
    const { liar, kind, first, second, healAt, provedAt } = split;
    const missingAt = polls.findLast(({ node, begin, document }) => begin > healAt && begin < healAt + 2 * PROOF_LIMIT_MILLIS
      && run.isResponsive(node, healAt, begin) && run.isMember(node, healAt, begin) && !document.accused?.includes(liar))?.begin ?? healAt;
    return `split conflict of ${liar}: ${kind} to ${first.receiver} at ${run.formatTime(first.at)} and ${second.receiver} at ${run.formatTime(second.at)}; heal at ${run.formatTime(healAt)}, `
      + `first proof at ${run.formatTime(provedAt)}, last list without it ${missingAt - healAt} ms after the heal${isExercised(run, split) ? '' : '; not exercised'}`;
  });
}
