# Honest members expelled each other for their retransmissions

Found by a model testing rounds on an emulated network.

**Symptom.** After disks had blocked for 25 s, the stall lasted a minute longer. With a time bound of 3 s or more, coordinators were expelled with no fault at all.

**Cause.** Retransmission schedules added up: one for each queued request for the same skip vote, one for each early anchor, and one for each proposal, which went on for half a delay
bound after its round was certified. Nothing at the sender knew the receiver's budget.

**Fix.** Each kind of message has one schedule, a skip vote starts one only once, and a certified proposal ends its own. The sender also keeps each recipient's budget:
above it, a retransmission is dropped and a first copy takes the TLS link. The budgets are unchanged.

**Tests.** `delivery.EachKindOfMessageHasOneSchedule`, `SenderStaysWithinReceiversDatagramBudget`, `sim.LargeTimeBoundExpelsNobody`.

**Cost.** One comparison for each datagram.

**Later check.** 28 simulated runs expelled nobody: 7 and 40 members, periods of 500 ms and 20 s, two clocks up to 15 s off, and a paused coordinator. In one, receivers dropped some datagrams as excess.
