// Checks the records of all hosts of one run. The exit status is 1 on a violation, or if a rule never applied or cannot fail.
// Usage: node dist/independent/main.js [--threads N] [--plant] OUTPUT_DIRECTORY...

import { parseArgs } from 'node:util';
import { checkAnswers, checkAudits, checkHeaders, checkNothingDisappears, checkStreams } from './check-chain.js';
import { checkEvidence, describeProofDelays } from './check-evidence.js';
import { checkCompleteness, checkLeaderless, checkRecovery } from './check-progress.js';
import { checkSplitConflicts, describeSplitConflicts } from './check-splits.js';
import { checkSeals, checkTime } from './check-time.js';
import { listPlanters } from './plant.js';
import { groupBy, loadRecord, type RunRecord, sortEntries } from './record.js';
import { Findings, Run } from './run.js';
import { VerifierPool } from './signatures.js';

const CHECKS = [checkHeaders, checkAnswers, checkNothingDisappears, checkStreams, checkAudits, checkTime, checkSeals, checkEvidence, checkSplitConflicts, checkLeaderless, checkRecovery, checkCompleteness];

async function checkRun(run: Run, pool: VerifierPool, bodies: string[]): Promise<Findings> {
  const findings = new Findings();
  for (const check of CHECKS) check(run, findings);
  for (const refusal of await pool.listRefusals(bodies)) findings.requireRule('document-verifies', false, () => refusal);
  findings.checkCounts.set('document-verifies', bodies.length);
  return findings;
}

function printSummary(run: Run): void {
  const { plan, entries } = run;
  const formatCounts = <T>(values: T[], getKey: (value: T) => string) => [...groupBy(values, getKey)].map(([key, group]) => `${key} ${group.length}`).sort().join(', ');
  const formatIntervals = (intervals: { from: number; to: number }[]) => intervals.map(({ from, to }) => `${run.formatTime(from)}-${run.formatTime(to)}`).join(', ');
  const last = run.chain.get(run.progress.at(-1)?.batch ?? 0);
  console.log([
    `seed ${plan.seed}: ${plan.memberCount} members, ${plan.liars.length} liars, ${plan.hostCount} hosts; clock tolerance ${run.toleranceMillis} ms`,
    `${run.chain.size} batches in ${last?.round} rounds; ${last?.header.convicted.indexes.length} convicted; ${run.requests.length} requests; ${entries.event.length} events on ${entries.stream.length} streams`,
    `handovers: ${run.handovers.map(({ last_batch: batch }) => run.formatTime(run.chain.get(batch)?.firstSeenAt ?? NaN)).join(', ')}`,
    `process events: ${formatCounts(entries.process, ({ event, detail }) => `${event} ${detail}`.trim())}; ${entries.power_loss.length} power losses`,
    `driver wake-ups over 100 ms late: ${entries.lag.length}, at most ${Math.max(0, ...entries.lag.map(({ millis }) => millis))} ms, in seconds ${[...new Set(entries.lag.map(({ at }) => Math.floor((at - run.start) / 1000)))].slice(0, 60)}`,
    `partitions: ${formatIntervals(run.partitions)}`,
    `stalls over 2 s: ${formatIntervals(run.listStalls(2000))}`,
    `states: ${formatCounts([...run.statuses.values()].flat(), ({ state, reason }) => `${state} ${reason}`.trim())}`,
    `time and stamp requests: ${formatCounts(run.requests.filter(({ path }) => /^\/v1\/(time|stamps)/.test(path)), ({ status, cause }) => cause ?? `status-${status}`)}`,
    ...describeProofDelays(run),
    ...describeSplitConflicts(run),
  ].join('\n'));
}

const { values, positionals } = parseArgs({ allowPositionals: true, options: { threads: { type: 'string', default: '4' }, plant: { type: 'boolean', default: false } } });
const record = loadRecord(positionals);
const run = new Run(record);
printSummary(run);
const pool = new VerifierPool({
  genesis: record.bodies.get(record.entries.genesis[0]!.document)!,
  handovers: JSON.stringify({ type: 'handovers', handovers: run.handovers, has_more: false }),
}, Number(values.threads));
const findings = await checkRun(run, pool, [...record.bodies.values()]);
const planters = listPlanters(run);
let failureCount = 0;
for (const rule of new Set([...Object.keys(planters), ...findings.checkCounts.keys()])) {
  const [checkCount, violations] = [findings.checkCounts.get(rule) ?? 0, findings.violations.get(rule) ?? []];
  let verdict = violations.length > 0 ? `VIOLATED ${violations.length} times` : checkCount === 0 ? 'NEVER APPLIED' : 'ok';
  if (values.plant) {
    const copy: RunRecord = { bodies: new Map(record.bodies), entries: Object.fromEntries(Object.entries(record.entries).map(([kind, list]) => [kind, [...list]])) as RunRecord['entries'] };
    planters[rule]?.()(copy);
    sortEntries(copy);
    const planted = await checkRun(new Run(copy), pool, rule === 'document-verifies' ? [...copy.bodies.values()].slice(record.bodies.size) : []);
    verdict += planted.violations.get(rule)?.some((violation) => !violations.includes(violation)) ? ', planted violation found' : ', PLANTED VIOLATION MISSED';
  }
  if (verdict !== verdict.toLowerCase()) failureCount++;
  console.log(`${rule.padEnd(42)}${String(checkCount).padStart(8)}  ${verdict}`);
  for (const violation of violations.length > 8 ? [...violations.slice(0, 5), '...', ...violations.slice(-3)] : violations) console.log(`    ${violation}`);
}
await pool.stopWorkers();
console.log(failureCount === 0 ? 'PASS' : `FAIL: ${failureCount} rules`);
process.exitCode = failureCount === 0 ? 0 : 1;
