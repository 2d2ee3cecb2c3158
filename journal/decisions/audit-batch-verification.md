# Verifying many certificates

## Problem

One certificate takes about a millisecond, most of it in the pairing, so ten years of them take a week on one core. The goal was 1,500 a second per core with
every signature and ticket checked.

## Options

| Option | Pairing work per certificate | Built |
| --- | --- | --- |
| Single checks | two Miller loops, a final exponentiation, and a sum of keys | yes |
| Random linear combination, one pair per certificate | one Miller loop and a sum of keys in G2 | no |
| The same, with one pair per distinct signer set | none if signers repeat, otherwise as above | later, for back-fill |
| The same, with one pair per member | 300 Miller loops per batch, and about 100 additions in G1 | yes |

The first idea was to exploit repeated signer sets. But its speed then depends on which votes arrive first, and a liar or a noisy network decides that.
Bilinearity allows the other grouping: the product over certificates of `e(r·H, sum of its signers' keys)` equals the product over members of
`e(sum of r·H over what it signed, its key)`. Its cost does not depend on the signers, so it needed no second path.

In this first version coefficients had 128 bits and every signature got its own subgroup check; [back-fill](#back-fill-after-a-partition) changed both. A failed batch is halved until single checks name the first invalid certificate.
The batch path runs `VerifyCertificate` itself with a scheme that records the pairing checks, so the quorum, ticket and size rules are written once.

## Measurements

300 members, 200 random signers per certificate, one thread, three runs each, on a 32-vCPU AMD EPYC at a load average near 55. The load makes every
figure slow, so compare them only with each other.

| Batch size | µs per certificate |
| --- | --- |
| 64 (single checks) | 1,227, 1,432, 1,340 |
| 128 | 551, 506, 576 |
| 256 | 470, 459, 456 |
| 1,024 | 387, 401, 404 |
| 4,096 | 396, 402, 411 |

So a chunk is 1,024 certificates; a larger one costs memory and gains nothing. A whole audit ran at 2,531, 2,630 and 2,559 certificates a second with changing signers,
and at 2,880, 2,561 and 2,767 with signers that repeat 1,024 times. What remains per certificate is the VRF proof, the hash to the curve, the subgroup check and one
128-bit multiplication. RFC 9381 proofs carry the challenge instead of the commitments, so they cannot be batched.

## Against a checkpoint

The first version decoded each certificate and called `Header.ComputeHash`, and reached only 0.39 to 0.60 million headers a second on one thread and 0.77 to 1.24 million on four.
In the profile, encoding the header again took 3.5 s and hashing 2.7 s, of 13.3 s. The encoding is canonical, so the audit now
hashes the bytes that it has read. Run alternately on four threads, that gave 1.29, 1.25 and 1.21 million a second against
1.38, 0.81 and 1.35 million before: no gain in elapsed time that three runs can show. The limit is probably the single goroutine that reads, checksums and allocates the records; that was not measured.

On all 32 vCPUs, signature audits reached 44,400 to 47,200 certificates a second, which is about 1,400 per vCPU against 2,550 on one thread. Other jobs were running, and whether
they, shared physical cores or the start and end of a 1.4 s run explain the difference was not measured.

## Back-fill after a partition

A node that was cut off for five minutes must verify 600 certificates before its event streams are current. With 75 such nodes on 8 vCPUs that took 11.8 s. The goal was a fifth of the CPU time.

**Wrong guess: that signer sets repeat.** They do while the coordinator asks only its previous signers. But the recordings of two five-minute partitions at 300 members have 512 and 260 distinct sets
in 600 certificates, and 236 and 269 members who signed some of them but not all. So the case of changing signers is the one that counts, and both groupings are kept: equal sets are summed by one multi-scalar multiplication,
and the sums are paired by set or, if there are more sets than two thirds of the members, by member.

CPU µs per certificate for 600 certificates, each signed by 200 of 225 members, on one thread (`BenchmarkBatchSize`). There were three runs at once, at a load average of 500 or more, so differences under about 40 µs
in the left column are noise. Each row below the second undoes one change.

| Version | Other signers each time | Equal signers |
| --- | --- | --- |
| Before: 256 + 256 + 88, with tickets | 687, 700, 588 | 627, 650, 631 |
| After | 259, 219, 265 | 98, 95, 95 |
| With the tickets verified, as in an audit | 373, 357, 355 | 202, 243, 234 |
| Batches of 256 | 389, 350, 336 | 143, 123, 144 |
| Coefficients of 128 bits instead of 64 | 330, 333, 338 | 109, 108, 120 |
| A subgroup check for each signature | 292, 292, 319 | 148, 162, 135 |
| blst's `HashToG1`, which clears each cofactor | 325, 280, 302 | 122, 148, 127 |
| gnark-crypto's map without cofactor clearing, instead of shared inversions | 278, 267, 297 | 148, 126, 159 |
| No grouping of equal signer sets | 226, 311, 285 | 253, 266, 195 |

That is 2.7 times less with changing signers and 6.6 times less with equal ones, so the goal is missed where it matters most. An audit's chunk of 1,024 went from 395, 419, 356 to 337, 314, 333 with changing signers,
and from 408, 396, 396 to 229, 213, 211 with equal ones.

Why each step is safe:

- **Tickets.** Every honest member verifies the ticket before it votes, and the hash chain from a stored certificate fixes the header's bytes. A back-filled certificate with a wrong ticket would therefore need more than a third
  of the members to be faulty. An audit makes no such assumption and verifies every ticket. The aggregate signature is outside the header, so it is always verified.
- **64 bits.** The verifier draws the coefficients after the batch is fixed, so an attacker cannot search offline. Each attempt succeeds with probability 2^-64.
- **Subgroup.** The cofactor has the factor 3, so checking only the weighted sum would pass a bad signature in one batch of three. `IsInSubGroupBatchG1` checks 64 random subset sums, and also errs with probability 2^-64.

Replacing the subgroup check by `true`, or the coefficients by a constant, makes the tests fail.

**The custom map was removed again.** The row "After" used a simplified SWU map of the project's own, which shared inversions among the messages of a batch and replaced all cofactor clearing by
one division of the signatures' sum (`protocol/bls_map.go` in `ddbb2c3`). That was 87 lines of curve formulas with exceptional cases, for about 30 µs a certificate. The batch now calls blst's `HashToG1`, as single checks do:
302, 296, 302 µs against 284, 267, 266 with changing signers, and 152, 144, 156 against 121, 127, 126 with equal ones, both builds at once on a busy host. gnark-crypto's map was no faster in the table, and needs the division.
Possession proofs use the same batch check, so each of them pays the difference too.

Tried without gain: gnark-crypto's Miller loop (286, 205, 219 µs a pair against blst's 289, 200, 212), and its 64-bit multiplication (57, 44, 49 µs against 55, 62, 56), which did not pay for a second code path.
What remains with changing signers is roughly 80 µs of Miller loops, 50 of multiplication, 60 for three square roots, and 25 of subgroup check. Storing takes about 23 µs and serving 5.

### Outside the verification

- **The client.** On the saturated machine, the first stream began to flow 6.9 s after the heal, yet all 75 became current in the same 10 ms, 5 s later. They waited for the lab's client, which verified
  each new document singly. Its verifications took 5.1 s in all, against 1.8 to 2.0 s on the other machines. `client.Watch` and the lab now read ahead and verify whatever has arrived as one batch, with the tickets.
- **Round trips.** A peer's burst was 256 certificates, so 600 needed three peers, one after another, and a peer whose budget was spent did not answer, which cost a period. Now up to four requests go to one peer at once.
  After a timeout the next fetch is one response again, so that retries do not congest a slow link.
- **The choice of peer.** Just after a heal most linked peers have the same gap, and each such answer cost a round trip and 10 ms. The signers of the batch after the gap are asked first.
- **The server** yields to voting before each request. Beyond 16 certificates a request, all peers share 4,096 a second, and a member with a proof against it gets none.

The gains of these four were not measured separately.
