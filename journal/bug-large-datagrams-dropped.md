# A path that dropped large datagrams stopped all batches

Found by a model testing rounds on an emulated network.

**Symptom.** With UDP payloads over 512 bytes dropped, no batch was certified, although every TLS link worked.

**Cause.** The probes are small, so the path counted as open. Votes fell back to TLS, but proposals and certificates were only ever repeated as datagrams.

**Fix.** The first answer to a member that lacks a proposal or certificate takes the TLS link.

**Failed attempt.** Sending that answer both ways exceeded the bound of `sim.RepeatedRequestsGetBoundedAnswers`. Padded probes are refused by released nodes.

**Test.** `sim.PathThatDropsLargeDatagramsKeepsPace`.

**Cost.** On such a path each large message takes another round trip.
