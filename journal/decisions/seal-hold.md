# The seal hold at capacity

## Problem

Without London, six sites [served 99.4%](../measurements/early-round-on-machines.md) on machines whose phases took about 170 ms, while the simulator showed 100% and a p99 of 161 ms.
Slower simulated machines give nearly the same median wait. They also showed a cliff that came after that measurement: the [seal hold](review-early-round.md) runs from the certificate of `B`
to the anchors of `B + 2`, so 0.7 periods and four phases had to fit in two periods. Once the wait passed 250 ms, each late certificate delayed the batch after the next.

## Options

`TestPace/london_down -members 100 -slots 60 -runs 3 -cpu-factor 5 -steal 0.4 -jitter 15ms`. Those values were fitted to the machines' median wait, and are not measurements. Times are in ms.

| Build | Longest sync | Served | Wait p50 / p99 | Time request p99 |
| --- | --- | --- | --- | --- |
| every anchor waits for the hold | 30 | 92.8% | 263 / 611 | 1,440 |
| | 45 | 57.3% | 440 / 2,348 | 2,339 |
| **a chained anchor that cites the seal does not** | 30 | 99.99% | 225 / 316 | 1,179 |
| | 40 | 99.99% | 251 / 352 | 1,199 |
| | 45 | 99.98% | 265 / 368 | 1,247 |
| the same with a lead of 480 instead of 400 | 40 | 97.6% | 197 / 561 | 1,372 |

Only anchors that lack the seal can void it, so the promise is unchanged. The longer lead had two failed rounds, which were not traced. It also raised the time request's p99 at six healthy sites from 1,019 to 1,120.

## What remains

- A batch without a seal still holds back the second after it. If no leader seals, the case with syncs of 30 serves 90.2%, with a p99 of 720. A shorter hold would remove that, but would void seals that take 250 ms.
- A time request takes up to a period and four phases, at any lead that the round outlasts. A p99 of 1,100 needs phases of 150 ms, of which the distance takes up to 133.
- With a third silent in three regions, 45 processes on one host had a slot-to-seal p99 of 569 in 200 slots. The machines' 1,059 was not reproduced.
- `quorum_only` liars keep their role, and a time request's p99 is 1,505 (60 members). The members that they leave out are under half, and their roots reach carriers only after the next opening.
  A lower complaint threshold would let liars and one slow member depose any coordinator. Sending the carry request before the opening was not built.
