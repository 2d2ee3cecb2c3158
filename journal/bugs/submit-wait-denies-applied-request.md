# `members submit --wait` denied requests that took effect

**Found** by a model testing the member commands. A repeated `--wait` exited 1 for an applied rotation once the member had rotated again, and for a named change between its expiry and its handover.

**Cause.** `FindRotationOutcome` read only the latest member set. `SubmitRequests` checked the expiry before it looked at the named set.

**Fix.** The outcome of a rotation comes from the first set that reached its key sequence, by the search that changes use. A request that the named set contains is accepted without further checks.

**Test.** `membership.RotationStaysAppliedAfterLaterHandovers`, `membership.AcceptNamedChangeAfterItsExpiry`.

**Cost.** None.
