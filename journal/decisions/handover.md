# Agreeing on the next member set

## Problem

A header names the next set by its hash, and a voter may prepare it only if it has checked the requests behind that
set. Checking one new record takes a pairing check, so 60 records take longer than a whole round. Members hold
different requests: broadcasts are lost, and a faulty member can send each peer another rotation of its own keys.

## Options

Only the last was built; the others were rejected by argument.

| Option | Why not |
| --- | --- |
| Attach the requests to the proposal | 60 records at about 1.5 ms each, on the voting path of every voter. |
| Name the set that one's own requests produce, after a fixed delay (the engine's first form) | One rotation shown to a few members gives them another hash, and fails an honest coordinator's round. Constant rotation restarts the delay forever. |
| Name it on a quorum of acknowledgements | 99 faulty members acknowledge and then do not vote; 101 honest members are no quorum. |
| Offer, acknowledge, wait | Chosen. |

The next epoch's coordinator is known half an epoch ahead. It freezes one set 24 batches before that epoch and sends
its hash. A voter whose own requests give that hash acknowledges; any other fetches the requests. The coordinator names
the set when every linked member has acknowledged, or a quorum has and 24 periods have passed. Later requests wait an
epoch. A voter that meets an unknown hash in a proposal fetches it at once, as a last resort.

In the simulator, with every broadcast of requests dropped and each of 10 members holding another rotation, 10 of 10
seeds changed the set without a skipped round or a fetch during a round.

## Decisions that followed

- **A voter stores a set before it may vote for it.** Otherwise a power loss everywhere, after the naming, leaves a
  certified hash whose preimage nobody has.
- **A handover holds a difference.** With the whole set, about 100 kB at 300 members, a firm that rotates in every epoch
  would add 17 MB a day to every verifier's input. One rotation measures 961 bytes with its certificate.
- **A rotation proves possession of all three keys.** A member record proves only the vote key. A faulty member could
  copy the identity key of a pending record into its own rotation, and the ban on duplicate keys would block that record.
- **A retired set is followed only along hashes that end in its handover.** With that check disabled, one certificate
  forged with retired keys made an honest simulated node report a fork and halt.
- **Links are renewed while the set is named.** 50 rotations are 15,000 handshakes. They are spread over 16 periods,
  and the old link stays until the new one is up.
- **Catching up needs no link.** A node that has missed rotations refuses its peers' keys, and they may refuse its own.
  Handovers and address records verify by themselves, so a peer port serves them to anyone who knows the network id.

## Results

- 1,000 simulator seeds with rotations, replacements, liars and every fault: 42,217 batches, 2,650 handovers, 3,378
  repeats, 2,132 partitions, 14,063 killed processes and 1,274 forged requests, with no violation. Those seeds have
  epochs of 4 to 8 batches and lose messages, and a voter fetched a set during a round 3,316 times; that count
  includes the unapproved hashes that liars propose.
- 16 processes under load, at idle priority on a busy machine, 2 replaced and 5 rotated in one handover: no missed slot
  in 63 batches.
- 300 processes, one run, 10 replaced and 50 rotated in one handover: no missed slot in 123 batches. The wait over the
  111 slots from the submission on was 75 ms at p50, 218 ms at p99 and 317 ms at most, but only 186 ms at most in the
  four slots at the handover. So the slowest slots lie elsewhere; the run did not record which they were.

## Open

A node keeps every member set in memory. Loading retired sets on demand would remove that cost. [Validation at start-up](start-up-validation.md) has the time that they take.
