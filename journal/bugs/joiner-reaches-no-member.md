# A joiner that reached no member signed its readiness

A model testing the operator's procedures found that the steps for joining omitted `bootstrap_addresses`. The test for that showed more: after all members had moved, the change was not delayed, and the joiner never linked.

**Cause.** Readiness required every handover. Before the first one, that proves no contact.

**Fix.** A joiner also needs one answer to a query of its own, and logs the setting until then. The manual names it.

**Test.** `cli.JoinerNeedsBootstrapAddressAfterAllMembersMoved`. **Cost.** Readiness waits for one query after each start.
