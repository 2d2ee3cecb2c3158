# A path that dropped large datagrams stopped all batches

Found by a model testing rounds on an emulated network.

**Symptom.** With UDP payloads over 512 bytes dropped, no batch was certified, although every TLS link worked.

**Cause.** The probes are small, so the path counted as open. Votes fell back to TLS, but proposals and certificates were only ever repeated as datagrams.

**Fix.** The first answer to a member that lacks a proposal or certificate takes the TLS link.

**Failed attempt.** Sending that answer both ways exceeded the bound of `sim.RepeatedRequestsGetBoundedAnswers`. Padded probes are refused by released nodes.

**Test.** `sim.PathThatDropsLargeDatagramsKeepsPace`.

**Cost.** On such a path each large message takes another round trip.

**Smaller limits.** A model testing the fix lowered the limit to 128 bytes at a round trip of 90 ms, which drops anchors and votes too: 0 of 60 slots had a batch, and 23 at 256 bytes.
Every message then waits for its fallback, and complaints have none. Probes and their responses are now padded to the largest datagram, so such a path counts as blocked and uses only TLS: 60 of 60 slots.
A peer announces that it answers them in the top bit of its hello's sequence, which commit 4b3e426 only compares within one process.

The tests are `transport.PathThatDropsLargeDatagramsCountsAsBlocked` and `ResponseHasSizeOfItsProbe`. The cost is 2.4 kB for each probe, every 5 s on a path in use.
A path to a node of 4b3e426 keeps the small probes, and with them the fault.
