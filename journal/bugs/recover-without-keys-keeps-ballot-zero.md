# After `recover`, a machine that gains its keys at a handover signs without witnesses

Found by a model reading the rules for `recover`, and reproduced on six real members without any liar.

**How it showed.** A machine with only the keys of a pending rotation ran `recover`, and committed in the first round of the next member set. That round was still reserved for the first machine, which skipped it behind a partition. The member was accused.

**Cause.** A machine without the current keys sends fencing requests without a ballot, so that it does not stop the one that has them. Another log then has no ballot, and no reservation counts for it.
An accepted risk gives the log ballot 0, like that of a first machine that has never rebooted, so the reservations counted for both. The handover carried the horizon and the reservation into the next set.
A conflict also needs the new keys on the other machine, no peer linked to both, and replies in the last reserved rounds before the handover, as after a stall of 4 s or with a longer period.

The first guess was a key file that gains the keys within one member set. That starts a new recovery, as the same test shows.

**Fix.** A handover starts a new recovery if the risk is accepted and the process has requested no ballot.

**Test.** `consensus.RecoverWithoutKeysNeedsWitnessesOnceItHasKeys`.

**Cost.** Such a machine always waits for the reserved rounds after the handover, like the new machine of any rotation.
