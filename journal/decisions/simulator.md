# The simulator and its mutation check

## Problem

The faults that break a consensus protocol are orderings of a few messages, which a run on real processes
meets rarely and cannot repeat. `internal/sim` runs the product's engine, signer and wire codec in one thread
from a seed. A simulator that passes says little by itself, so it also has to fail when a check is removed.

## Decisions

**Integer signatures.** A share is `key * hash(message)` modulo 2^64 (`internal/sim/model`). It adds up like BLS, so
invalid shares can cancel. A stub that accepts a list of signer ids would hide that case. Three seeds run on the real curves.

**The oracle counts possible certificates.** A check of delivered certificates needs a liar that completes and shows both
sides of a fork. The oracle instead counts each honest vote as it leaves the signer, and treats a statement as certified once
the liars' votes could complete it. It has its own quorum arithmetic and conflict rules. It shares header derivation with `protocol`,
which has its own tests.

**Each seed enables a subset.** About two fifths of the fault kinds and one to four lying behaviours are active in a run; a
quarter of the runs use every behaviour. Half of the faults strike while a round is open, and half of the targets are coordinators.
The first version drew all enabled kinds equally often: 100 seeds had 498 power losses of the whole cluster and certified 22 batches
each, so they mostly tested start-up. Faults now have weights.

**Members at risk.** Two faults are outside the protocol's promise: both log copies rolled back while no quorum answers within 2 s, and a
second process that other faults hide from the first. Such a member uses up one of the `f`, and its conflicts are excused.
Directed tests cover both cases without the excuse: the second process on a healthy network, the rollback within its first 2 s.

## What it found

One engine bug, a permanent stall. A header can have commit certificates from two rounds, its own and a repeat's. A member
that held the first asked for the repeat's round forever, because peers left their head's certificate out of every response. It
shows only when the quorum needs that member: 3,000 seeds with silent liars missed it, and liars that sent invalid anchors hit it.
`TestMembersWithDifferentCommitRoundsConverge` is the schedule.

Three reports were wrong guesses in the oracle:

| assumption | counterexample | frequency |
| --- | --- | --- |
| a prepare quorum for a new header is for the next batch | a paused member releases the last vote of a skipped round after later rounds have committed | 9 of 3,000 seeds |
| an old data directory never makes the log lost | a backup from before the log was recreated diverges from the other copy | 3 of 3,000 |
| such a backup always makes it lost | it may merge, and the member then rightly resends logged votes | 2 of 700 |

## Mutation check

`.ci/steps/simulator-mutations` builds one test binary for each mutation with `go test -overlay`, so the product has no switch. A mutant
must cause a violation, a panic does not count, and the same seed must pass without the mutation. `TestMutationsApply` fails in
every test run if a substitution no longer matches the source. Random mutations use 4 members, or 10 where one liar must coordinate while another is convicted.

| violated property | mutations | first failing seed |
| --- | --- | --- |
| consistent statements | signer conflict check, commit excludes skip, one header per round, one seal per batch | 1 to 2 |
| consistent statements | second process halts | directed |
| durability | sync before send, failed write stops signing | 1 |
| certificate validity | quorum size, signer count, signature, attached header, collected aggregate, catch-up, jump | 1 to 2 |
| agreement | skip certificates justify a header | 1 |
| chain fields | derived fields, next set approval, repeat needs a certificate, jump frontier | 1 to 11 |
| certified time | later slot, own anchor, own clock | 1 |
| election | ticket proof, convicted ticket, audit for a lower ticket; the audit's anchor count, distinctness, signatures and lowest ticket | 1 to 2 |
| seal | seal signature, audit for a seal, the audit's lowest seal | 1 |
| conviction | proof, persistence | 1 |
| horizon | catching up before a reply counts | 50 |
| horizon | margin of one round, quorum of replies, no signing up to it | directed |
| progress | log read at start, commit needs a prepare certificate | 1 |

At first a stall counted as detection. That hid weak coverage: with a horizon from one reply, 116 seeds gave only a stall. Mutants now have to break a safety
property, and the horizon has a directed schedule in which the member alone holds the certificate for its last round. The two
mutants of the last row are still detected only as stalls: the restored round and the horizon keep the first from signing an old
round, and the signer refuses the second a skip after its early commit.

The own-anchor and own-clock mutants are detected at the voter, by its clock readings, before a certificate with a wrong time exists.

### Checks without a mutation of their own

| check | why |
| --- | --- |
| signer: one proposal per round, lost log, floor, recycled records, highest vote | The engine never asks for such a statement: it proposes once in a round, signs only in its current round, and restarts above its horizon. They are a second layer, which the signer's tests cover. The floor is removed together with the engine's horizon check. |
| proposal signature | The link authenticates the coordinator. The signature makes two proposals provable, and no vote's safety depends on it. |
| audit: anchors root and median | The voter's own clock bounds the time whichever anchors are shown, and any quorum of valid anchors protects the ticket and the seal. |
