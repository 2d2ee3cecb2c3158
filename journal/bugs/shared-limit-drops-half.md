# Liars within their own limits fill the shared limit (open)

Found by a model comparing the manual with [that of an earlier release](../decisions/weakened-promises.md). Test: `evidence.KnownIssueSharedLimitDropsHalfWithinMembersLimits`.

**Cause.** The members' queues of one class share 65,536 statements, but their own limits add up to 614,400 (untimely) and 2,457,600 (timely) at 300 members.
99 liars reach the shared limit in 45 s. The longest queue then loses its oldest, which can be a half whose counterpart is behind a partition.

**What holds.** The shared limit hides no conflict with a statement that the node holds, because the comparison precedes the eviction.
`evidence.SharedLimitHidesNoConflictWithHeldStatement` shows that with a full store, and fails if the two steps are swapped.

**Attempt.** A shared limit of 876,544, which holds 99 full timely queues and the present 65,536, makes the known-issue test stop reproducing. It was not kept:

- The simulated node's heap grew by 136 MiB for 193,000 untimely statements, against 86 MiB under the present limit. Extrapolated, 99 full queues of both classes take over 400 MiB.
- The records that the disk must retain need a limit of 1.75 GB instead of 512 MiB: `evidencelog.UnexpectedSeriesHoldsTheRetainedRecords` fails.
- The liar can still hide. In the same simulation one liar alone displaced its half by exceeding its own 2,048 statements, at the permitted rate and without
  becoming an offender. The conflict was proved after a flood of 110 s, and not after 113 s. [No finite limit](halves-a-day-apart.md) prevents that.

**Rejected by argument.**

- Own limits of an equal share, 218 statements, would remove the shared limit, and let one liar displace its half with a single burst.
- Refusing the newest statement lets the liar flood first and send its half afterwards.
- Evicting the most distant round first would pass the test, but the liar chooses the rounds.
- Raising only the untimely limit would pass the test too, and leave the timely class as it is.

The bug itself is not shown to be unfixable: enough memory and disk remove it, and extend the flood that hides a conflict from 45 s to 112 s.
