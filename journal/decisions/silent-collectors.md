# Silent collectors and coordinators

## Problem

A member that stays linked and sends nothing costs more than a dead one, because no link shows its absence.

1. If all six collectors of a site are silent, its votes go to the coordinator, and each phase takes two trips. At six sites [every slot of that epoch was late](../bugs/site-without-honest-collector.md).
2. A silent coordinator costs two phase timeouts, a complaint certificate and a skip certificate, which is over a slot at six sites. A third of the epochs begin with one.

## Rules

**Collectors.** A member that has voted in two rounds without a certificate from a collector of its group also votes to the collectors of all other groups.
Those within 0.4 of the longest round trip serve it. The first certificate from one of its own collectors ends that.

- The count is of the rounds in which the member has voted. A difference of round numbers would start the bypass after each restart and catch-up.
- The further copies are sent once. Retransmitting them to 30 distant collectors would take about five times the frames, and the six collectors of a site already repair each other's losses.
- Only a prepare or commit vote makes a collector serve its sender, since skip votes go to the next coordinators anyway.

**Coordinators.** A coordinator that has sent a member nothing for two renewal intervals and 8 rounds is skipped at once, like an unlinked one.
Every voting member sends every other a reservation renewal in each interval, so the rule needs no message of its own.

- The first version counted 256 periods of time. Renewals stop with the rounds, so after a long stall every coordinator would have looked silent. The unit is now a round that the member has entered.
- It also took a peer for silent until its first message, which would make a restarted member skip honest coordinators. A new link now counts as a message, so the rule starts 84 rounds after a start at 300 members.

## Open

- Without any honest collector, phases still go through the coordinator: `sim.KnownIssueSlotsAreLateWithoutAnyHonestCollector`.
- Collectors that forward certificates but omit votes evade the first rule, and a liar that renews reservations evades the second.
