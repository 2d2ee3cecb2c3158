# Old anchors voided a seal in a retry

Found by a model testing the documented limits, with a lying coordinator.

**Symptom.** Every honest member had stored a seal 0.8 s before the recording header's slot. The coordinator of the eighth attempt omitted it, and passed the audit with earlier anchors.

**Cause.** The audit accepted any anchors within the allowance, which grows to four periods. They showed what a quorum had lacked seconds before the slot.

**Fix.** In a retry, a member that holds an omitted seal or lower ticket accepts only anchors from the header's own slot. If its own anchor is older than that slot,
it holds all that it knows against the header. An honest coordinator can lack such an input too, so the refusing member sends it to the next four coordinators.

The first version applied only to retries. A model testing it voided a seal in a first attempt that was dated into the following slot, so the rule now covers every header that skips a slot.

**Rejected.** Sending every input to every coordinator of a retry in advance costs traffic in each failed round. Removing early anchors leaves the allowance as a window.

**Test.** `consensus.OldAnchorsCannotVoidSealInRetry`, `OldAnchorsCannotVoidSealInPostdatedFirstAttempt`.

**Cost.** A seal or ticket that a faulty member shows to only some members can cost a batch that is already being retried another attempt.
A header may be dated up to the time bound ahead of the vote, so a seal that arrives after the prepare vote can still precede the header's slot.
