# A joiner's signer without a marker stopped the network

Found by a model testing member changes. Three of four members admitted a fifth, whose keys had moved to a signer's machine. It needed four round reports from three others.

**Cause.** A guard can gather no witnesses before its admission.

**Fix.** If the admitting handover is later than the guard's start, no earlier process can have signed. That rests on the guard's clock, so it still needs `q - 1` signed reports.
They share at least `f` members with the other signers of any certificate. A conflict thus takes a rollback, a clock from before the admission and `f` liars together,
or the [unwitnessed commit vote](restored-snapshot.md) with that clock. Refusing readiness (reasoned, not built) would bar every joiner that follows the documented procedure.

**What remains.** A signer that restarts within twice the time bound of its admission, or later, waits like any rebooted one.

**Test.** `guard.MemberAdmittedSinceStartNeedsOneReportLess`.
