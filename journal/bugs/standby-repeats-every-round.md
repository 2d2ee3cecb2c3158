# Traces dated a proposal before its anchor

Found in measurements of commit 981e2424: in some runs, most traces had the proposal at -460 to -630 ms, long before the anchor. Those runs also used half as much CPU time again.

**Two faults.** The coordinator of a round depends on the batch. In round `r + 1`, the standby may repeat the header of batch `b`, and the regular coordinator then proposes batch `b + 1`.
The tracer kept the first proposal of a round, and so filed the repeat under the next batch.

The repeats were real, and came in every round, because the standby was in a loop:

1. It has skipped round `r`, for any reason, and then sees that round's prepare certificate.
2. Its skip ends its commit wait at once. It repeats the header in round `r + 1`, and prepares it.
3. The commit certificate arrives. The standby has used its vote of round `r + 1`, so it skips that round, which the others prepare.

**How it was traced.** Stalls of up to 450 ms did not start the loop. Stepping each of 16 members' clocks 450 ms ahead for 1.4 s did: in the logs at level debug,
one member signed a proposal and a skip vote in each of 41 consecutive rounds, long after the last fault. With 300 healthy members in three regions, one of three runs had the early proposal
in 12,432 of 14,672 traces. Its nodes used 5.2% of a core instead of 3.0%, and its p99 wait was 388 ms instead of 87 and 97.

A rebooted standby enters the loop too, since it abstains at first. One of 7 members then sent no vote for the remaining 24 s of a run while its status was `voting`, which `max_time_to_vote` reported.

**Fix of the tracer.** A proposal of another header replaces the round's earlier one. **Test.** `trace.RepeatOfParentIsNotProposalOfChild`.
In a lab report the loop shows as a step `skip_vote` of one member in most batches.

**Fix of the loop.** Any member had a second form of it while the standby was down or silent: step 2 then skipped round `r + 1` at once. A lying coordinator
could start either with a resignation to one member. A skip vote still ends the [commit wait](../decisions/commit-wait.md) unless the member skipped the previous round too, and that
was committed without it. A lone skip vote thus costs one further commit vote.
**Test.** `sim.MemberCommitsAgainAfterItAloneSkippedRound`, which fails without the fix in both forms.

**Open.** The fix applies only in the pipelined round, which is to replace the other. Without that condition, it changed the course of two seeded tests of slow disks so that they failed.
Both are marginal without the fix too: `sim.SlownessThatAllMembersMeasureDeposesNoCoordinator` at one site fails with 6 of 30 other seeds and leads, and with 7 after the fix,
because a chained anchor has aged by a slow sync when its header arrives.
