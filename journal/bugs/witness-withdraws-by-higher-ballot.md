# Liars withdraw as witnesses, and a rebooted member stalls a quorum

Found by 2 of 10,000 seeds of `sim.HandoverSeeds`, 504153 and 506070.

**How it showed.** The honest members were a bare quorum, and one of them had started without a marker. It had had replies from `q` witnesses, but reported `vote_log_unconfirmed` for good. The liars were one round ahead, and withheld that certificate.

**Cause.** The ballot of a fencing request rises with the round. A reply with a higher ballot replaced the witness's earlier one, even if it claimed a round that the requester had not reached. So the liars stopped counting during the wait for voting witnesses.

**Fix.** Such a reply replaces nothing until its round is reached. The earlier reply is as valid as before, with its own ballot; `restart.ModelReservesNoRoundForTwoLogs` lets a log count any reply that it was ever sent.

The same lines had a second fault, found by reading. A delayed reply with a lower ballot lowered the round of the higher one, and so the bound on the rival's rounds. A round now counts only with its own ballot.

**Tests.** `restart.WitnessCannotWithdrawByHigherBallot` and `restart.DelayedWitnessReplyCountsOnlyWithItsBallot`. Both seeds pass; in 504153 the liars then withhold their abstentions, which is the [known stall](bare-quorum-needs-recover.md) after a reboot.

**Cost.** None.
