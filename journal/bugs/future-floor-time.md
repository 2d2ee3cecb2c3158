# A clock in the future left a log unconfirmed at every handover

Found by a model reading the signer.

**Cause.** The time of the floor only grew. After one floor under a future clock, no [handover seemed later](restart-across-handover-stalls.md) until that time or a reboot,
so each restart across a handover needed `q` others.

**Fix.** A prepare vote lowers that time to the clock's. Lowering it at any reading (reasoned, not built) would trust a clock that is in the past, with which a member prepares no fresh header of an honest quorum.
A repeated header has no such check. Exploiting that takes a quorum of retired keys, which can [forge the handover's time](redated-handover.md) anyway.

**What remains.** A handover before the first prepare vote under the corrected clock still needs witnesses, as a model testing restarts showed on real processes:
`sim.KnownIssueFutureClockAtRebootUnconfirmsLaterRestart`. A bare quorum then stalls until another member returns, or until `recover`. These fixes fail (reasoned, not built):

- Lowering the time at the restart does not help, even with a correct clock: the missed handover precedes the restart.
- Dating the floor by the head's certified time lets holders of retired keys choose it. Their old head always precedes the real handover, so their horizon would confirm a rolled-back log in the current set.
- Recording no floor under `clock_offset` leaves the log unconfirmed, which is the same stall.
- Storing the time since boot, and converting it with the current clock, trusts that clock before any quorum has checked it. One that is behind dates a floor from retired keys before the handover.

**Test.** `guard.PrepareVoteCorrectsFloorTimeOfFutureClock`. **Cost.** One clock reading for each prepare vote.

**Later.** [Log nonces](../decisions/log-nonces.md) now cover this case.
