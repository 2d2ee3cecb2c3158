# One rule for stale answers

A node without recent batches asked its peers whether the cluster had gone on. That gave wrong answers in three ways: liars denied later batches,
a peer that was never asked counted as responsive, so a minority partition served an old batch for up to 7.2 s, and an isolated node hid a real outage from its subscribers.

| Source of "current" | Result |
| --- | --- |
| Reports of `n - q` peers | Removed. They prove nothing, and each repair added a special case. |
| Reports of `q` peers | An outage has no `q`, and asking costs up to 180,000 frames a second at 300 members (computed). |
| A certified nonce for every answer | A coordinator could make 100 honest nodes stale by omitting their nonces, too few to depose it. |
| The node's clock, or else a certified nonce | Chosen. A healthy node sends nothing. The price is a 503 for `latest` in a real outage. |

## Where the first plan was wrong

- **The clock alone hides a lag if it is equally slow.** That needs no liar, only an inbound delay. So the clock monitor may declare the clock suspect, which forces a nonce.
  Peers can thus take trust away, but never grant it. A delay begins with a gap in the batches, so a gap of two periods now samples 8 peers' clocks.
  The first version let a routine request to one peer cancel that sample, and `TestSimultaneousClockStepHidesNoLag` found one wrong period at a delay of 2.5 s.
  A delay that grows as gradually as the clocks drift apart, or liars that also forge clock replies, still needs `max_age` until a sample shows it. Forged replies [no longer revoke](../bugs/forged-clock-replies-hide-lag.md) such a sample.
- **Allowing for the whole time bound** would call a node current that lags by 6 s at a bound of 4 s. The allowance is at most 250 ms.
- **Four periods of 100 ms** are within a busy host's scheduling delay, so the timeout is at least 1 s.
- **One nonce at a time, every two periods,** let the proved age reach four periods once a nonce took over two. With round trips of 40 to 80 ms and 1% loss,
  members with wrong clocks were briefly stale. A node now draws one in each period without waiting for the last, which allows a latency of three.
  Rounds that are a second late still make such a member stale before the others: 2 or 3 times in 100 s, for up to 1 s, with 13 members on two cores.
- **A stale node still signs a seal.** It cannot tell an outage from a partition, and in an outage the seal is still useful. The first version then answered 503 at once.
  That failed `laketon seal` after any short stall, and lost the seal of the first batch after one if the caller had learned it from another node, because clients wait only after a 404.
  The node now holds the request until it is current. Retries in the clients would have left out released programs and `curl`.

A wrong guess: that a member with a wrong clock must ask others at once to carry its nonce. Of 7 members at the default period, two with offsets of -1 h and 25 h
were current in 500 of 500 samples with that request and without it, so it was dropped.

## Slow networks and late nonces

- **At a round trip of 1.2 s** a batch is older than four periods on arrival. The timeout now covers six declared round trips, which changes nothing up to 333 ms.
  The round trip that format version 1 implies does not count: a bound that is large for the clocks' sake would hide a lag.
- **A proved age grows by a nonce's whole latency,** so loss made a member with a wrong clock stale before the others. A covered nonce also shows that certified time at its draw was at most the header's.
  The boot clock carries that forward for eight timeouts, and judges batches as a right wall clock would. `max_age` still uses only the proved age, which assumes nothing about certified time.
  Nonces are drawn every 7/8 of a period, because a fixed phase could leave that clock a whole period ahead.

## Clients

A stale report suspends a watch's stall timeout. If it also reset the lag, a liar could alternate reports and deliver at any pace.
So only certificates reduce the lag, and the other nodes are polled until it is small again.
Statuses go to a callback, not into `Event`, because existing handlers assume that an event without a certificate or proof is a round.

A client sends `wait` only if its caller set a deadline or timeout. Otherwise every failover from a node whose requests are omitted would take 4.5 s instead of 2.6 s.
