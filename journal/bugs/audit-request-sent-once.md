# An audit request was sent only once

Found by a model reading the code.

- **Symptom.** If a link reset lost an audit request or its response, the member cast no prepare vote for that header. That cost the attempt if the quorum needed its vote. Only tests of the engine have shown it.
- **Cause.** The member asked once, and the coordinator answered each member once.
- **Fix.** A new link to the coordinator repeats a pending request, and the coordinator answers one on each link.
- **Tests.** `consensus.PendingAuditIsRequestedAgainOnNewLink`, `sim.CoordinatorAnswersOneAuditRequestOnEachLink`.
- **Cost.** A faulty member gets one more response for each handshake, within the first attempt's rate bound. A coordinator of an earlier release repeats no lost response.
