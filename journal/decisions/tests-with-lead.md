# Attack tests under the default lead

[The review](review-early-round.md) listed tests that ran only without a lead, and an oracle that trusted the engine.

| Test | Now |
| --- | --- |
| the oracle's allowance | The oracle times each member's syncs and certificates from outside. A mutation that gives every member the largest queueing allowance guards it. |
| both tests of clock steps, `SlowClockNeedsNoLastingCarrying`, `RepeatedRequestsGetBoundedAnswers` | They run with leads of 200 and 0, with the same limits. The last takes the liar nearest to the coordinator, which gets the most answers. |
| `HeaderPostdatedIntoNextSlotCostsNoSlotWithLead` | New. With a lead, such a header is never prepared. The test of version 1 stays, because only there is it certified. |
| `LossOfEveryAnchorCopyCostsOneAudit` | New. It drops every copy, as the test of citations did. The member audits once, and no wait reaches 80 ms. |
| `LinksLostOnBothSidesOfRoundStartCostNoSlot` | It cut the links around the slot's start, 200 ms after the round's. It counts from the opening. |
| `SlownessThatAllMembersMeasureDeposesNoCoordinator` | It has both leads, fourfold round trips and syncs of 200 ms. Sixfold round trips are `KnownIssueRoundsFailBeyondCapacity`. |
| `scenarios/slow-network-with-lead.json` | New. One run of 150 s with 7 members broke no promise, and its longest gap was 19.5 s of the allowed 45. |
| the CLI's operator tests | They use version 2 with a lead, except the upgrade, the replacement of a member, and the refusals of version 1. |

## Findings without a change

- **A move back to the old machine.** The oracle drops its horizon check only if the other machine's signer returned no new statement. The old log then holds every released one,
  as after a plain restart, which has no such check either. The check for conflicts remains, and excuses less in that case. So this hides no wrong answer.
- **`LiarsThatServeFewMembersCauseNoLongWait`** requires that all honest members enter a round within 2.5 trips. Of ten even seeds, one took three trips in version 1 and two in version 2, so the format is not the cause.
  Pushes go to random relays, which bounds no hop count. Seed 10 fails because the test counts a successful repeat as a failed round.
- **The rolling reboot** took 810 to 1,115 ms on seeds 2 to 6, where the limit of seed 1 is 1,010. The three runs over 1,000 each replaced the coordinator, in four or five rounds.
