# Aggregate certificates

A round has two voting phases. If each of 300 members sends its votes to all others and checks all that it
receives, a round costs 179,400 messages and as many signature checks, twice a second.

## Options

The CPU figures are computed from single-thread minima (method in [pairing-check.md](../measurements/pairing-check.md)): an
Ed25519 check takes 28.9 µs, a batch of 200 takes 2.89 ms, and a BLS aggregate check 864 µs. The last row is the product; [alternatives.md](alternatives.md) measures all-to-all with BLS on real processes.

| design | vote and certificate messages per round | checking per member and round | 300 members on 32 cores | signatures in a certificate |
| --- | --- | --- | --- | --- |
| all-to-all, Ed25519 | 179,400 | 17.3 ms | 162 ms | 12,800 B |
| all-to-all, Ed25519 in batches | 179,400 | 8.6 ms | 81 ms | 12,800 B |
| all-to-all, BLS, each member aggregates | 179,400 | 2.0 ms | 18 ms | 48 B |
| a collector relays 200 Ed25519 votes | 1,196 | 5.8 ms | 54 ms | 12,800 B |
| **a collector aggregates BLS votes** | 1,196 | 1.7 ms | 16 ms | 48 B |

The table leaves out the cost of sending. At an assumed 10 µs a message, all-to-all adds 1.8 core-seconds a
round, so aggregation alone does not rescue it. Relaying Ed25519 votes is viable at 300 members, but the
collector sends 3.8 MB a phase, and the archive grows by 2.2 GB a day in signatures alone. With BLS a whole
leader certificate has 596 bytes, and the collector adds 200 shares in 116 µs. The price is two more message
delays a round, and a collector that can fail ([separate-coordinator.md](separate-coordinator.md)).

## Details

- **A bitmap, not a threshold signature.** A threshold signature would save the 38-byte bitmap and the key sum
  (82 µs), but needs a distributed key generation and names no signer. Two conflicting bitmaps of 200 share at
  least 100 members, and both aggregates prove it. Sheng et al. show that whether a fork can be attributed
  depends on implementation details that do not affect safety [2].
- **Signatures in G1.** The BLS draft recommends small public keys for aggregation, because it counts the keys
  as part of the data [1]. Ours are stored once per member set, while signatures are made, sent and archived
  every round.
- **Proofs of possession** are the precondition for adding keys [1]. Ours also sign the owner key, so another
  member cannot reuse one. The subgroup and identity checks that the draft requires are all kept.
- **A valid sum does not make valid shares.** Two liars can send shares with opposite errors, or register keys
  that cancel. Neither can add an honest member to a bitmap, and the aggregate still serves as half of a proof
  against them. `protocol/bls_test.go` has both cases.
- **Bisection is the wrong fallback for many bad shares.** With 99 of 300 bad, halving every failed group took
  437 checks on average (405 to 473 in 1,000 simulated orders), more than the 300 of checking each share.

## Sources

1. *BLS Signatures*, draft-irtf-cfrg-bls-signature-06: variants, `FastAggregateVerify`, security considerations.
2. Sheng, Wang, Nayak, Kannan and Viswanath, *BFT Protocol Forensics*, CCS 2021 (abstract only).
