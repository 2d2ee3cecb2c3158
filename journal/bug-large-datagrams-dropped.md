# A path that dropped large datagrams stopped all batches

Found by a model testing rounds on an emulated network.

**Symptom.** With UDP payloads over 512 bytes dropped, no batch was certified, although every TLS link worked.

**Cause.** The probes are small, so the path counted as open. Votes fell back to TLS, but proposals and certificates were only ever repeated as datagrams.

**Fix.** The first answer to a member that lacks a proposal or certificate takes the TLS link.

**Failed attempt.** Sending that answer both ways exceeded the bound of `sim.RepeatedRequestsGetBoundedAnswers`. Padded probes are refused by released nodes.

**Test.** `sim.PathThatDropsLargeDatagramsKeepsPace`.

**Cost.** On such a path each large message takes another round trip.

**Open.** A model testing the fix lowered the limit to 128 bytes at a round trip of 90 ms, which drops anchors and votes too: 0 of 60 slots had a batch, and 23 at 256 bytes.
Every message then waits for its fallback. Such a path has to count as blocked, which needs padded probes and a way to learn that a peer answers them.
