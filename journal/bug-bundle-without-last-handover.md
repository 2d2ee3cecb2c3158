# A bundle without its last handover hid a removal

Found by a model testing the audit tools.

- **Symptom.** A bundle that was cut at a handover's header, without that handover's record, passed with "member changes 0".
- **Cause.** Only a later header needed the record. Both verifiers had the fault.
- **Fix.** A reported header that retires its set needs its record.
- **Rejected.** Requiring it after `last_batch` too. It hides no reported change there, and a node that has lost the next set could export none of its last batches.
- **Test.** The case `no-handover.bundle` of `TestVerifiersGiveExpectedVerdictsOnHandovers`.
- **Cost.** None.
