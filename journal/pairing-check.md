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
rarely repeat its signers. The pairing is now 78% of a check, and no variant of either library was faster.

## Not adopted

| option | gain per check | reason |
| --- | --- | --- |
| Reuse the hash computed for signing | at most 56 µs, 6% | The signer would multiply by the secret outside blst's `Sign`, through a cache shared with the verifier. |
| Tables of key sums, 4-bit windows | 26 µs (60 additions for 100) | 3%, for 230 KB a process. |
| The same, 8-bit windows | 45 µs (37 additions) | 1.9 MB a process, read with a cold cache. |
| Skip the subgroup check | 40 µs | Unsafe: a signature plus the order-3 point (0, 2) then verifies, as the tests show with the check removed. |

## Validating a member set

Possession proofs sign different messages, so each needs its own Miller loop. A random linear combination with
128-bit coefficients shares the generator's loop, most squarings and one final exponentiation. The owner
signatures go in one Ed25519 batch, which can account for at most 15 µs of the gain per member. Single checks
run only to name an offender. With equal coefficients two proofs with opposite errors pass; a test covers that.

| members | before, ms (min, median, max of 3) | after |
| --- | --- | --- |
| 300 | 446, 453, 468 | 184, 252, 263 |
| 1,000 | 1,568, 1,650, 1,674 | 674, 875, 928 |

The rest is per-key work that batching does not remove. [Validation at start-up](start-up-validation.md) has the later changes.
