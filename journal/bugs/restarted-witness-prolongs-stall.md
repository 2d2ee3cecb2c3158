# A restarted witness prolonged the stall of a bare quorum to minutes

Found by a model that ran 2,000 scenarios of `TestSeeds` at d4d956eb. It has been shown only in the simulator.

**How it showed.** In seed 1101910, with 25 members and 8 liars, three members of a bare quorum ran `recover` together. No batch followed within 57 s, and the last rounds took 20 s each.
No liar is needed. It suffices that the quorum needs a member which has long been down and starts without a marker, and that any other member has just restarted.

**Cause.** A witness helps a recovering member up to the horizon that it expects: it abstains without timeouts, and sends that member its skip votes and abstentions.
It derived that horizon from the last round that it had itself reserved for the member's earlier log. But a witness that has restarted states every round that it can have reserved, and the horizon is above the highest statement.
In the rounds between, each abstention waited for its timeout. A recovered member skips only after `q - 1` votes have reached it, which then took the rotation of repeated abstentions. The others took that wait for latency, and their timeouts grew.

**Fix.** A witness expects the highest horizon that its own round allows. What a member may sign is unchanged. A liar could already cause that expectation by presenting two nonces.

| Time to two new batches, with 60 simulated members in three regions | Before | After |
| --- | --- | --- |
| One member runs `recover` | 116 s | 10.8 s |
| Two members reboot | 18.8 s | 3.3 s |

A first attempt only sent the votes for longer. That helped after `recover`, but two rebooted members of 120 still took 35 s, against 4.8 s with the fix.

**Cost.** A run of abstentions without timeouts can go on past the real horizon, for up to `W` rounds. Without a restarted witness, one of six such runs took 0.4 s longer.

**Tests.** `RebootedMembersResumeBesideRestartedWitness` and `RecoveredMemberResumesBesideRestartedWitness` in `internal/lab/sim`. Both fail without the fix.
