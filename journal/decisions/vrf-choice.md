# Which VRF

The lowest ticket wins a batch, and an auditor must check it years later from public keys. So a member must
have exactly one ticket per input, even under a key that it crafted, and nobody else may predict it. The
specification calls these full uniqueness, pseudorandomness, and unpredictability under malicious key
generation [1, sections 3.1, 3.4, 3.5].

## Why a keyed hash cannot serve

Only the key's holder can check `HMAC(key, input)`. If the key stays secret, a liar claims ticket 0 and wins
every batch. If the verifiers share it, each of them can compute all of that member's future tickets, and a
ticket no longer proves who made it. Committing to one key per batch and revealing it would work, but
needs 172,800 committed keys per member per day and a Merkle path in each header.

## Options

Times are minima on one thread, by the method of [pairing-check.md](../measurements/pairing-check.md).

| option | prove | verify | proof | verdict |
| --- | --- | --- | --- | --- |
| HMAC-SHA-256 | 0.9 µs | needs the secret | none | not publicly verifiable |
| hash of an Ed25519 signature | 12 µs | 29 µs | 64 B | not unique: the signer picks the nonce, and 10,000 tries take 0.12 s |
| hash of a BLS signature | 142 µs | 862 µs | 48 B | unique and sound, but ten times slower to verify |
| **ECVRF-EDWARDS25519-SHA512-ELL2** | 87 µs | 85 µs | 80 B | chosen |
| ECVRF-EDWARDS25519-SHA512-TAI | not measured | | 80 B | not in curve25519-voi |

BLS would save one primitive and 32 bytes; Ethereum has a draft that uses it so [2]. But about ten tickets
are announced per batch. Checking all ten would take 8.6 ms with BLS, five times the round's two certificate
checks, against 0.85 ms with ECVRF.

The usual objection to try-and-increment (TAI) is that its running time depends on the input [1, section 7.5].
Our input is public, so that does not decide it. ELL2 won because curve25519-voi implements it and
reproduces the RFC 9381 examples byte for byte; TAI would have been our own curve code.

## Consequences

- A proof is not unique, only its output. `TestDifferentProofsGiveOneTicket` makes three valid proofs of one
  ticket. Ranks and the seed mix therefore use the output, and two proofs are no evidence.
- The ticket key is separate from the identity key. Both schemes derive a nonce from the same half of the
  expanded seed, so a shared seed could give two responses for one nonce, which discloses the key.
- Algorand also takes the lowest VRF output, but weights it by stake and hashes in the address to separate
  accounts that share a key [3]. Members here are equal and duplicate keys are refused, so the raw output ranks.
- A VRF does not stop withholding. Liars who withhold winning tickets can choose among a few next seeds. Their
  share of an epoch is a mean of 1,024 independent trials with probability 0.33, so by Hoeffding's lemma the best of
  `k` seeds has an expected share of at most `0.33 + sqrt(ln(k) / 2048)`: 34.8% for 2 seeds, 41.2% for 2^20. This is
  computed, not measured, and generous, since they cannot see the honest tickets under a candidate seed.

## Sources

1. Goldberg, Reyzin, Papadopoulos and Včelák, *Verifiable Random Functions*, draft-irtf-cfrg-vrf-15, a draft of RFC 9381.
2. EIP-7998, *Turn `randao_reveal` into a VRF* (abstract and motivation).
3. algorand/go-algorand at 031e824, `data/committee/credential.go`.
