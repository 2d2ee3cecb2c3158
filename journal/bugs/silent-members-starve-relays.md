# Silent members starve the relays of reservations

Found by a model reading the relays, and reproduced in the simulator.

**How it showed.** Two members of a bare quorum had no route to each other, and the members outside it kept their links and sent nothing. With 61 members, 12 of 240 slots had no batch. With 121, batches stopped for good within 10 s.

**Cause.** A request names every member whose reservation is missing, and each of two relays passed it on to four of them at random. So it reached the one useful member with a chance of about `8 / f`.
After 8 s without reservations the requester starts a recovery, which needs direct replies. Members that are down did no harm, because a relay selects only linked ones.

**Fix.** A relay first selects the members that have reserved its own round. Both sizes then served all 240 slots.

Liars that reserved rounds for the relays, but not for the requester, kept the former effect until the requester [divided its targets among more relays](broken-route-between-sites.md).

**Tests.** `sim.SilentMembersStarveNoRelay` and `sim.SelectiveLiarsStarveNoRelay`.

**Cost.** None.
