# Validation at start-up

## Problem

Every start validated all records of the genesis and verified every stored handover. One node of 300 members passed a second at about 300 handovers,
and 1,000 nodes of 1,000 members on one host kept its 32 cores busy for 28 s before the first round.

All figures below are from `BenchmarkLoadIdentity`: parsing the genesis file and building the trust store, on one thread of a machine that was busy with other jobs.

## Cheaper validation: a small gain

The first guess was that batching would remove most of the cost. Possession proofs and owner signatures were batched already, and what remains is work for each key.
A profile had 62% in blst's batch check and 26% in decoding and subgroup checks of the four keys.

| Change | Result |
| --- | --- |
| Possession proofs through the certificates' batch check (shared inversions, no cofactor clearing, one weighted sum of the proofs, 64-bit coefficients), and address records in one Ed25519 batch | 1,000 members, alternating: 1,115, 1,348 and 1,028 ms before; 1,025, 1,032 and 947 ms after. Kept, also because it removes a second batch check. |
| gnark-crypto's Miller loop instead of blst's | 267, 188 and 262 µs a pair against 296, 205 and 244. No gain. |

The proofs sign different messages under different keys, so each needs a Miller loop. That alone is a quarter of the total.

## Not validating twice

| Option | Verdict |
| --- | --- |
| Skip validation if the archive has this network id | The id omits the address records and the handovers. |
| Store a plain hash of what was validated | Catches damage. But whoever can write only the data directory could then add a member set that no quorum certified, which was impossible before. |
| Store the decoded keys too | Saves the decompression as well, for 192 kB in each of 1,000 directories. Not built. |
| A keyed hash of the genesis and the handover records, under a seed of the key file | Chosen: 37 bytes. Any change to either input, and a record from another member, leads to a full validation. |

The record is a cache, so it is never synced and a failed write is ignored. `devnet` and the lab write it for each member after they have validated the genesis
themselves; they hold the key files, so that gives them no new power. No flag or variable turns validation off.

| Input | First start, ms | Later starts, ms |
| --- | --- | --- |
| 1,000 members | 947 to 1,032 | 155 to 170 |
| 300 members | 196 to 299 | 27 to 31 |
| 300 members and 100 handovers | 654 to 809 | 50 to 69 |

What remains is the strict JSON parser, one square root for each vote key, and a copy of the member list for each handover. The sum of a set's keys is now computed
on first use. Every member set still stays in memory, 100 kB each at 300 members, and a start passes one second at about 3,000 handovers.
