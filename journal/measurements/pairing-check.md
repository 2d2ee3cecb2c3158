# The cost of a pairing check

Every member verifies two aggregate signatures a round: 1.9 ms with the first implementation, against
0.3 ms to sign its two votes. At start-up it also validates every member's record, which took 1.06 ms
each, so 1,000 processes on one host would need over 1,000 core-seconds.

## Method

One thread of an AMD EPYC virtual machine, Go 1.26, blst 0.3.17, gnark-crypto 0.21.0 (0.23.0 needs Go 1.27).
All variants ran interleaved, 201 times each, with 200 random signers of 300. The host was busy (load
average 18 to 21 on 32 vCPUs), so the tables give the minimum and the median in µs, and ratios are more
reliable than absolute values. `go test ./protocol -run '^$' -bench . -cpu 1` times the present code.

## Where the time went

| step | blst | gnark-crypto |
| --- | --- | --- |
| subtract the 100 absent keys from the sum of all | 82 / 117 | 99 / 141 |
| decompress the signature and check its subgroup | 13 + 40 / 17 + 53 | 53 / 69 |
| hash to G1 | 56 / 74 | 72 / 99 |
| Miller loop over two pairs | 431 / 663 | 411 / 593 |
| final exponentiation | 339 / 506 | 284 / 408 |
| `VerifyAggregate`, first implementation | 946 / 1,380 | |

blst's own `FastAggregateVerify` takes 1,237 / 1,779, of which 150 / 219 is the sum of all 200 keys.

## Pairing variants

| variant | time | median against the first |
| --- | --- | --- |
| blst, shared Miller loop | 748 / 1,113 | |
| blst, precomputed lines for the generator | 755 / 1,154 | +4% |
| gnark `PairingCheck` | 698 / 1,006 | -10% |
| gnark, lines for the generator, a separate loop for the key | 715 / 1,027 | -8% |
| **gnark, lines for the generator, the key's lines computed per call** | 677 / 993 | -11% |
| **gnark, both sets of lines cached** | 546 / 801 | -28% |

The wrong guess was that fixed lines for the generator would be the main gain. blst's Go binding does not
export them (the measurement called the C functions), and in both libraries a fixed pair cannot share a loop
with a variable one, so the second set of squarings costs what the lines save. They pay only when the key
also goes through lines. That form has a second use: a verifier that keeps the lines of the last valid
majority skips the key sum too whenever the signers repeat.

So blst decodes, validates, hashes and adds, and gnark-crypto pairs; converting a point costs 0.3 µs.
gnark-crypto never sees a secret. Its `PairingCheckFixedQ` overwrites the lines that it is given, so they
are copied. `TestVerifyAggregateMatchesReference` compares the result with blst's own verifier.

| `VerifyAggregate`, medians of three runs of 301 | run 1 | run 2 | run 3 | minimum |
| --- | --- | --- | --- | --- |
| before | 1,137 | 1,384 | 1,374 | 936 |
| after, other signers on every call | 1,104 | 1,288 | 1,277 | 864 |
| after, the same signers | 789 | 952 | 948 | 638 |

That is 3 to 8% in general and 31% on repeated signers. A coordinator that takes the first 200 votes will
rarely repeat its signers, which is one reason why it now [asks the previous ones](round-latency.md). The pairing is now 78% of a check, and no variant of either library was faster.

## Not adopted

| option | gain per check | reason |
| --- | --- | --- |
| Reuse the hash computed for signing | at most 56 µs, 6% | The signer would multiply by the secret outside blst's `Sign`, through a cache shared with the verifier. Adopted later, with the [precomputation](#work-before-the-certificate-arrives). |
| Tables of key sums, 4-bit windows | 26 µs (60 additions for 100) | 3%, for 230 KB a process. |
| The same, 8-bit windows | 45 µs (37 additions) | 1.9 MB a process, read with a cold cache. |
| Skip the subgroup check | 40 µs | Unsafe: a signature plus the order-3 point (0, 2) then verifies, as the tests show with the check removed. |

## A second search for a faster check

With 300 one-thread processes on 32 vCPUs, the two checks make the second half of a round CPU-bound: 100 µs less for each voter is over 1 ms less wait.
From here on, times are the thread's CPU time in µs, minimum / median of 301 or more interleaved calls, on a busy host.

| step | blst | gnark-crypto |
| --- | --- | --- |
| decompress and check the subgroup | 15 + 39 / 22 + 52 | 57 / 74 |
| hash to G1 | 57 / 83 | 94 / 148 |
| Miller loop, one pair | 237 / 338 | with lines: 169 / 249 |
| Miller loop, two pairs | | 389 / 574 |
| the same with lines, copied to a new slice | | 266 / 412 |
| **the same with lines, copied to a reused buffer** | | 250 / 378 |
| final exponentiation | 319 / 460 | 273 / 389 |

The present mix already has the faster library at each step. The only avoidable work was allocating 48 kB for the lines in each check; a pool saves 16 / 34 µs.

| Tried | Result |
| --- | --- |
| gnark-crypto 0.23.0 | Not timed. Its `pairing.go` differs from that of 0.21.0 only in comments, and it needs Go 1.27. It does correct the test for a zero coordinate in Karabina's decompression, a case that a 381-bit signature has negligible chance to reach, so take it with the next Go release. |
| Profile-guided optimization | Minimum of the final exponentiation in three runs: 254, 251, 244 against 252, 254, 256. No gain. |
| `GOAMD64=v3` | 254, 249, 247. No gain: the field arithmetic is assembly either way. |
| herumi's mcl | Not measured: its Go module was not available to the build. |

## Work before the certificate arrives

A voter is idle from the write of its prepare vote until the prepare certificate. It already knows both messages, and the signers usually repeat. So while that vote's record
is being synced, it computes the Miller loop of each message's hash with the cached key, and its commit share. Each message is hashed once, for both uses.

| work of one voter | before | after |
| --- | --- | --- |
| prepare share | 123 / 177 | the same |
| while idle: the commit hash and two Miller loops | | 390 / 590 |
| while idle: the commit share | | 73 / 105 |
| after the prepare certificate: the check | 614 / 934 | 482 / 721 |
| after the prepare certificate: the commit share | 123 / 177 | |
| after the commit certificate: the check | 614 / 934 | 482 / 721 |
| sum of the minimums | 1,474 | 1,550 |

A check gains 132 / 213 µs, and the step from the prepare certificate to the commit vote 255 / 390. The sum grows by 5%, because two separate loops do not share
their squarings. While signers change from one certificate to the next the loops would be wasted, so they are skipped. Members that were not asked to vote
learn the header only with the commit certificate, and gain nothing. `BenchmarkPrecomputeVotes` times the present code.

The first version did this work after the send, where it delayed the last voters and gained little; [round-latency.md](round-latency.md) has both at 300 processes.

No check is weaker. A stored loop belongs to one aggregate key and is used only for an equal message; the signature's decoding, subgroup check and loop are unchanged.
The commit share stays in the signer, and `Sign` returns it after the same rules and the same sync, for an equal statement and key. Signing now calls blst's
multiplication on the shared hash. That is the constant-time routine of its `Sign`, but the inversion after it is `ct_inverse_mod_384` instead of an exponentiation.

## The coordinator's serial steps

300 engines with real keys ran in one thread, and each `Advance` was timed. Building a proposal from 300 anchors took 4,842 / 7,293 µs, of which 85% was
signature checks, which a real coordinator divides among its threads, and 11% the anchors root. Forming a certificate from 200 votes took 743 / 1,106 µs with the
precomputation, which the coordinator also gets after its own vote.

| Change | Result, µs | Verdict |
| --- | --- | --- |
| Expanded identity keys, from the library's LRU cache | 26 anchors: 351 / 540 against 431 / 643. A proposal's signature: 26 / 38 against 43 / 64. | kept; 1.5 kB a key |
| Batches from 8 anchors a thread, not 16 | A batch of 8 costs 16 an anchor, and one of 26 costs 13. So 16 to 31 last anchors no longer run on one thread. | kept; not timed on several threads |
| One encoding buffer for the anchors root | 395 against 426 at best, less than the spread of the runs | dropped |
| Overlap the root with the checks | at most 400 | not built: the root depends on which anchors are valid, and the engine starts no goroutine |
| Decode and add shares as they arrive | at most 170 | not built: every scheme would need an accumulator with removal |
| The two Miller loops on two threads | | not built: only one loop is left after the last vote |
| Fewer ticket and seal look-ups | | not built: they are cached, and the profile had no sample in them |

## A member's own ticket

A VRF proof takes 91 / 153 µs, its verification 86 / 128, and reading its output 7 / 10. A member therefore verifies only its first proof in each member set, which
detects a wrong key. A ticket that is too high to announce needs no proof, but the library exports no function for the output alone. Writing the first half of
`ECVRF_prove` here would put the secret scalar in the project's own code, for work that is outside the round.

## Validating a member set

Possession proofs sign different messages, so each needs its own Miller loop. A random linear combination with
128-bit coefficients shares the generator's loop, most squarings and one final exponentiation. The owner
signatures go in one Ed25519 batch, which can account for at most 15 µs of the gain per member. Single checks
run only to name an offender. With equal coefficients two proofs with opposite errors pass; a test covers that.

| members | before, ms (min, median, max of 3) | after |
| --- | --- | --- |
| 300 | 446, 453, 468 | 184, 252, 263 |
| 1,000 | 1,568, 1,650, 1,674 | 674, 875, 928 |

The rest is per-key work that batching does not remove. [Validation at start-up](../decisions/start-up-validation.md) has the later changes.

## Verification without cgo

Importing `client` needed a C compiler, because blst decoded, hashed and added every point. That kept auditors on Windows and macOS out.

| Option | Outcome |
| --- | --- |
| gnark-crypto for everything | Not built: it would give up blst's faster steps, measured above, on the voting path. |
| A second verifier behind a build tag | Not built: every rule about flags, the identity and subgroups would exist twice. |
| The rules once, over ten primitives with two backends | Chosen: `internal/curve`. |

Both libraries store affine points as Montgomery limbs with the same radix, so the blst backend casts pointers. That removed the serialization between the two.
A fuzzer compares their decoders, and the tag `portable_curve` runs the verifiers' tests on the portable backend.

One thread, three alternating runs, on a machine with ten runnable threads for each core. No difference exceeds that noise.

| Benchmark | Before, µs | After, µs |
| --- | --- | --- |
| check with precomputation | 639, 733, 755 | 613, 659, 733 |
| aggregate, repeated signers | 724, 804, 915 | 772, 805, 972 |
| aggregate, changing signers | 1,152, 1,227, 1,263 | 1,063, 1,215, 1,246 |
| certificate | 1,000, 1,050, 1,111 | 786, 977, 1,032 |

An audit, in certificates a second on one thread, with the three builds running side by side three times:

| Signers | Before | After | Without cgo |
| --- | --- | --- | --- |
| repeated | 4,190 to 4,633 | 3,915 to 4,563 | 3,647 to 4,345 |
| different in each certificate | 3,160 to 3,463 | 2,947 to 3,089 | 2,135 to 2,343 |

The last row is 10% slower after the change. A profile attributes 2% to it, 6 µs a certificate: each sum now returns to affine coordinates by itself,
where one inversion used to serve all. Batch verification is not on the voting path, so the simpler interface stayed.
