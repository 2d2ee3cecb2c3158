// The promises about stalls and recovery, and the check that the run had the planned faults.

import { findLatest, groupBy } from './record.js';
import type { Findings, Run } from './run.js';

/** A node has this long to notice a stall, and a certificate in flight to arrive. */
const NOTICE_LIMIT_MILLIS = 3000;
/** After this long without a fault of an honest member, the network or a clock, every member must be current. */
const RECOVERY_LIMIT_MILLIS = 15_000;
const STALL_REASONS = ['no_quorum', 'clock_disagreement', 'coordinator_down', 'invalid_proposal', 'timeout'];

export function checkLeaderless(run: Run, findings: Findings): void {
  const certifiedRounds = new Set(run.headers.map(({ round }) => round));
  const reports = run.answers.filter(({ document }) => document.type === 'round' && document.status !== 'certified');
  for (const { node, at, document } of reports) {
    const isValid = document.leader === null && (document.final ? !certifiedRounds.has(document.round) : document.status === 'pending' || STALL_REASONS.includes(document.reason));
    findings.requireRule('no-leader-is-guessed', isValid, () => `node ${node} at ${run.formatTime(at)}: ${JSON.stringify({ ...document, certificate: undefined })}`);
  }
  for (const { from, to } of run.partitions.filter((partition) => !partition.hasQuorum && partition.to - partition.from > NOTICE_LIMIT_MILLIS)) {
    // A liar can release one withheld certificate late.
    const batches = run.headers.filter(({ firstSeenAt }) => firstSeenAt > from + NOTICE_LIMIT_MILLIS && firstSeenAt < to - 500);
    findings.requireRule('no-batch-without-quorum', batches.length <= 1, () => `batches ${batches.map(({ batch }) => batch)} from ${run.formatTime(from)} to ${run.formatTime(to)}`);
  }
  const leaderless = groupBy(reports.filter(({ document }) => !document.final && document.status === 'leaderless'), ({ node }) => node);
  for (const { from, to } of run.listStalls(2 * NOTICE_LIMIT_MILLIS)) {
    for (const [node, statuses] of run.statuses) {
      // For a node that has just caught up on an earlier batch, the stall starts with that batch.
      const during = statuses.filter(({ begin, at, batch }) => begin > from + NOTICE_LIMIT_MILLIS && at < to - 1000
        && run.isResponsive(node, begin - NOTICE_LIMIT_MILLIS, at) && findLatest(statuses, begin - NOTICE_LIMIT_MILLIS)?.batch === batch);
      for (const { state, at } of during) findings.requireRule('stall-is-reported', state !== 'voting', () => `node ${node} reports voting at ${run.formatTime(at)} in a stall since ${run.formatTime(from)}`);
      const stalled = during.filter(({ state }) => state === 'stalled');
      if (stalled.length > 2) {
        // A node sends one event per round, so a report before `from` counts if every stalled status names its round.
        const isReported = leaderless.get(node)?.some(({ at, document }) => at < to && (at > from || stalled.every(({ round }) => round === document.round)));
        findings.requireRule('leaderless-round-is-reported', isReported, () => `node ${node} in the stall since ${run.formatTime(from)}`);
      }
    }
  }
}

function isUndisturbed(run: Run, from: number, to: number): boolean {
  return run.isConnected(from, to) && run.computeClockSpread(from, to) < 100 && run.honestNodes.every((node) => run.isResponsive(node, from, to));
}

export function checkRecovery(run: Run, findings: Findings): void {
  for (const { node, event, detail, at } of run.entries.process.filter((entry) => !run.liars.has(entry.node))) {
    findings.requireRule('no-exit-or-halt', event !== 'exit', () => `node ${node} at ${run.formatTime(at)}: ${detail}`);
  }
  for (const { node, state, reason, at } of [...run.statuses.values()].flat()) {
    findings.requireRule('no-exit-or-halt', state !== 'halted', () => `node ${node} at ${run.formatTime(at)} is halted: ${reason}`);
  }
  const events = groupBy(run.entries.event.filter(({ name }) => name === 'certificate'), ({ node }) => node);
  const graceMillis = 5000;
  for (let instant = run.start; instant < run.stopAt - 1000; instant += 1000) {
    const from = instant - RECOVERY_LIMIT_MILLIS;
    if (!isUndisturbed(run, from, instant)) continue;
    const earlierBatch = findLatest(run.progress, instant - graceMillis)?.batch ?? 0;
    findings.requireRule('cluster-recovers', (findLatest(run.progress, instant)?.batch ?? 0) > earlierBatch, () => `no batch in the ${graceMillis} ms before ${run.formatTime(instant)}`);
    for (const node of run.honestNodes.filter((honest) => run.isMember(honest, from, instant))) {
      const status = findLatest(run.statuses.get(node), instant);
      findings.requireRule('node-recovers', status && status.state !== 'recovering' && status.batch! >= earlierBatch && (findLatest(events.get(node), instant)?.at ?? 0) > instant - graceMillis,
        () => `node ${node} at ${run.formatTime(instant)} is ${status?.state} ${status?.reason} at batch ${status?.batch}, expected batch ${earlierBatch} and a live stream`);
    }
  }
  const [left, joined, rotated] = (['left', 'joined', 'rotated'] as const).map((key) => run.handovers.flatMap((handover) => handover[key]));
  findings.requireRule('member-changes-take-effect',
    run.plan.leaving.every((node) => left!.includes(node)) && joined!.length === run.plan.joining.length && run.plan.rotations.every(({ node }) => rotated!.includes(node)),
    () => `left=[${left}] joined=[${joined}] rotated=[${rotated}], expected ${JSON.stringify(run.plan.rotations)} and leaving=[${run.plan.leaving}]`);
}

/** A run that lacks a planned fault, or a part of its record, shows nothing. */
export function checkCompleteness(run: Run, findings: Findings): void {
  const { entries, plan } = run;
  const countProcessEvents = (event: string, prefix: string) => entries.process.filter((entry) => entry.event === event && entry.detail.startsWith(prefix)).length;
  const conditions = {
    'every driver finished': new Set(entries.end.map(({ host }) => host)).size === plan.hostCount && run.stopAt >= run.start + 1000 * (plan.endSecond - 5),
    'one plan, genesis and start': entries.driver.every((entry) => JSON.stringify(entry.plan) === JSON.stringify(plan) && Math.abs(entry.start - run.start) <= 3000)
      && new Set(entries.genesis.map(({ document }) => run.getDocument(document).network_id)).size === 1,
    'reference clocks within 100 ms': run.toleranceMillis <= 150,
    'a partition with a quorum': run.partitions.some(({ from, to, hasQuorum }) => hasQuorum && to - from > 5000),
    'a partition without a quorum': run.partitions.some(({ from, to, hasQuorum }) => !hasQuorum && to - from > 5000),
    'a power loss on every host': new Set(entries.power_loss.map(({ host }) => host)).size === plan.hostCount,
    'clock steps': run.computeClockSpread(run.start, run.stopAt) >= 2000,
    'pauses, empty disks and old disks': countProcessEvents('pause', 'pause') * countProcessEvents('disk', 'empty') * countProcessEvents('disk', 'old') > 0,
    'conflicts from most liars': new Set(entries.conflict.map(({ node }) => node)).size > plan.liars.length / 2,
    'no liar exited': !entries.process.some(({ node, event }) => event === 'exit' && run.liars.has(node)),
  };
  for (const [condition, isMet] of Object.entries(conditions)) findings.requireRule('run-is-complete', isMet, () => `expected ${condition}`);
}
