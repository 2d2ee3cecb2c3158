# Why voters check the median against their own clocks

Certified time must stay within ε (250 ms) of the honest members' median clock while up to 99 of 300 lie.
The obvious rule is the median of a quorum's signed readings, as in CometBFT's BFT time. Its guarantee is
only that the result lies between the readings of some correct members [1]. It says nothing about their
median, and the proposer chooses the quorum [2].

## A counterexample to the plain median

The lower median of 200 anchors is the 100th smallest. Let true time be 0. The coordinator lies, and every
anchor that it selects has a valid signature.

| anchors selected | case A | case B |
| --- | --- | --- |
| liars | 99 at -1 h | 99 at +5 h |
| honest members with a wrong clock | 1 at -30 s | 2 at +4 h |
| honest members with a right clock | 100 at 0 | 99 at 0 |
| **100th smallest** | **-30 s** | **+4 h** |
| median of all 201 honest clocks | 0 | 0 |

One or two bad honest clocks set the time. Requiring time to increase limits case A to the parent's time, but
makes case B permanent: no true time can be certified for the next 28,800 slots.

Correct anchors do not suffice either. A coordinator can collect 200 exact ones, wait 30 s, and propose their median.

## Options

| rule | bound | cost per member and round |
| --- | --- | --- |
| median of a quorum | the range of the honest readings | 2.9 ms to check 200 signatures, and their download |
| the same, with all 200 inside a window of ε | ε, but only at the moment of signing | the same |
| the proposer's clock, checked by each voter [2] | the voters' window | two comparisons |
| **median proposed by the coordinator, checked by each voter** | ε while the vote is open | four comparisons |

The 2.9 ms is measured (method in [pairing-check.md](../measurements/pairing-check.md)). It exceeds both pairing checks of a round together.

## The chosen rule

A member prepares time `T` only if `T` is in a later slot than the parent's time, within ε of its own anchor,
and within ε of its clock when the proposal has arrived.

With `b <= 99` liars, a prepare certificate has at least `200 - b` honest signers. They are a majority of the
`300 - b` honest members, because `2(200 - b) > 300 - b` exactly when `b < 100`. Each had a clock within ε of `T`
at some instant between proposal and certificate. So a majority of honest clocks was at most `T + ε` at the
proposal, and a majority at least `T - ε` at the certificate: the honest median was within ε of `T` at some
instant between them, provided that clocks do not step meanwhile. `TestQuorumSizeMatchesReference` checks the
majority for every member count. Case A gets at most 100 prepare votes and case B 101, so the round is leaderless.

Safety thus comes from the voters, as in proposer-based timestamps [2]. The median serves progress and accuracy:
an honest coordinator with a wrong clock still proposes a time that the others accept.

## What it costs

- Progress now depends on clocks, which BFT time avoids [2]. Clock spread, a round trip and processing must fit
  in ε for a quorum. Otherwise rounds are leaderless; refusal is preferred to a wrong time.
- A lying coordinator can place `T` anywhere inside the window.
- A certificate does not prove that it is recent. A client needs its own nonce under the signed root for that,
  and must add the round trip to the error, as with Roughtime's stated radius [3].

## Sources

1. cometbft/cometbft at 0690f90, `spec/consensus/bft-time.md`.
2. cometbft/cometbft at 14c9548, `spec/consensus/proposer-based-timestamp/pbts_001_draft.md`.
3. The README of the `roughtime` npm client (midpoint, radius and unaccounted latency).
