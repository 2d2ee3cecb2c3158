# Failed proposals prolonged a stall by 7 s each

Found by the simulator: seed 3162 of `TestSeeds` had no batch within 24 s after its faults.

**Cause.** One of four members withheld its votes, and another had just recovered and could only skip for two rounds. Late in a stall, only the wait for a proposal was capped.
A round with a proposal lasted twice the largest delay bound plus the wait for its postdated time: 7.3 s. Two such rounds and the liar's own used up the limit.
The reason `clock_disagreement` came from the liar's anchor in a bare quorum, which looks like a wrong clock, and was not the cause.

**Fix.** After the proposal, a member waits at most twice the sum of that cap and its longest round trip. Nothing changes before the eighth attempt, or in the one attempt in eight without a cap.

**Rejected.** The cap from the round's start: a late proposal would cause needless skip votes, and `pacemaker.RulesFireAtTheirDeadlines` failed.

**Test.** `sim.FailedProposalsInLongStallDoNotCostLargestTimeout`. The seed now recovers in 17 s.

**Cost.** A delay that no round trip shows costs more attempts. With such a delay of 0.8 s at a member of a bare quorum, 600 simulated seconds had 48 batches instead of 75, and with 1.2 s, 36 instead of 55.
Uniform round trips of 0.45 to 2.4 s gave the same counts as before. A liar that feigns a round trip of 3 s restores the former wait.
