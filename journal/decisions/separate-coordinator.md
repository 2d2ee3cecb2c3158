# A coordinator apart from the leader

Someone has to collect anchors and votes ([aggregate-certificates.md](aggregate-certificates.md)). In Simplex the
leader of a round proposes, and a silent leader costs a timeout and a skip certificate [1]. In Algorand the lowest
VRF credential wins among the proposals [2]. Combining the two would let the lottery winner run the round. But a
fair lottery gives 99 liars 33% of the rounds, and each can fail its round by doing nothing.

## Options

The figures are computed for 99 silent liars among 300 and epochs of 1,024 batches. They are not cluster measurements.

| who runs the round | failed rounds per epoch | batches that need a retry | batches that need three or more |
| --- | --- | --- | --- |
| the lottery winner, redrawn on failure | 1,024 × 0.33 / 0.67 = 504 | 33% | 3.6% |
| a rotation that advances every round | 1,024 × 99 / 201 = 504 | about 33% | about 3.5% |
| **a coordinator that stays until it fails** | 99 / 202 = 0.49 | 0.03% | 0.003% |

With either of the first two, the p99 wait includes four timeouts (0.33^4 = 1.2%). With the third, failures occur
only at an epoch's start, until the seed's order reaches an honest member; 99 / 202 is the expected number of liars
before the first of 201 honest members in a random order. Five or more in a row start 0.37% of epochs.

A winner-run round has two more faults. Members know where to send their anchors only after they agree on the lowest
ticket, and a liar who shows its ticket to half of them splits the votes. And if a failure redraws the lottery,
whoever can fail a round can discard an honest winner. Here a retry keeps the batch's tickets.

## The rule

The coordinator of batch `b` in round `r` is `order[(r - b) mod len(order)]`. Since `r - b` counts failed rounds, a
success keeps the coordinator and a failure moves to the next. The order comes from the epoch's seed, so a liar
cannot choose its successor. Safety does not depend on the coordinator: voters check the ticket against the
lowest that they know, and the time against their own clocks ([time-check.md](time-check.md)).

## What it costs

- A third of the epochs start with a liar, who keeps the role for up to 512 s if it delivers just inside the
  timeout. The timeouts therefore bound the wait under attack, and must not adapt to a slow coordinator.
- The coordinator is known in advance, so it is a target for denial of service. Each one disabled costs a failed round.
- One member handles about 1,800 messages a round for a whole epoch, against 6 for the others (tickets aside).
- The protocol needs an audit step, so that a coordinator cannot ignore the lowest ticket.

## Sources

1. TON Core, *Catchain 2.0: Simplex Consensus in TON* (introduction), which describes the protocol of Chan and Pass. Their paper was not opened.
2. algorand/go-algorand at 031e824, `data/committee/credential.go`.
