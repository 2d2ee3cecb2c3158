# The second verifier

## Problem

An auditor in ten years has `docs/reference/formats.md` and some files. If the page omits a rule, or the Go verifier applies one that the page does not state, nobody notices while
there is one implementation. So a model that opened no Go source file wrote a second verifier from the page, with `laketon verify` and the corpus as black boxes.

## Result

The first run agreed with Go on all 5,082 corpus cases, 290 of them valid. The binary formats needed no correction. Every finding is in the JSON layer, and came from
asking where the page allowed two implementations and then giving those inputs to both verifiers. Of 38 such inputs, 7 got different verdicts. The corpus had none of them.

| Finding | Resolution |
| --- | --- |
| Go accepted four start times that are not RFC 3339: `T0:00:00Z`, `00:00:00,000Z`, `+24:00` and `+00:60`. | The page and TypeScript stay strict, and the page now spells out the limits. Go now refuses them too. |
| In UTF-16, Go read two consecutive low surrogates as one U+FFFD, but their JSON escapes as two (two inputs). | The page says one for each. Go now decodes UTF-16 with the standard library, and the corpus has such cases. |
| The page lists `member` as a type, so TypeScript accepted a `member.json`, which `laketon verify` refuses. | Go is right: a self-signed record proves nothing about a network. The page and TypeScript changed. |
| "An invalid byte reads as U+FFFD" did not say how many for a truncated sequence. Go gives one for each byte, `TextDecoder` one in all. It matters because U+FFFD is a legal name character. | The page says one for each byte. TypeScript corrects the input of `TextDecoder`. |
| The page did not say how a receipt or seal relates to a file. | New section. Both verifiers refuse a nonce that equals the file's digest. |
| `-0` was "refused for an unsigned field", but derived keys have no stated binary type. | The page names the signed keys. |
| A time outside the years 0000 to 9999 has no text form. | Stated. TypeScript refuses it. Go was not tested, as it takes a quorum's signature. |

None of these lets a document prove something false: the values that the readers disagree on are hashed or signed afterwards.

## What the corpus does not check

Agreement on a mutant says little if the mutant breaks two rules, because a verifier that lacks one still refuses it. To measure that, a temporary patch made each failed check
record its source line and continue, up to the second failure. Of 103 checks, 56 were the only obstacle in some case, 27 failed first but never alone, and 20 never failed first.

The important one of the 27 is the comparison of a handover's new set with `next_member_set_hash`: every mutant that breaks it also breaks another check. The 20 include
a second handover of a retired set, the order of genesis members, the `accused` of an evidence list, and the size limits. Unit tests now assert the reason of these refusals
in TypeScript. For Go, the corpus is no evidence about them.

## Decisions

**Possession proofs in batches of 32.** A linear combination needs one Miller loop for each member instead of two, and one final exponentiation for each batch, at the cost of two 128-bit
multiplications in G1 for each member. For 300 members in Node 20 on a busy machine, alternating: 5.7, 4.1 and 3.1 s batched, against 9.4, 8.9 and 7.7 s one by one.
The coefficients are hashes of the batch, so the verdict needs no random source. A plain sum would accept two wrong proofs whose errors cancel; a test builds that pair.

**An immutable store.** A handover list that fails at its third entry must not leave two accepted. Returning a new store gives that without a rollback, and lets the
differential test share one store among all cases. A handover verifies only the records that it changes. There is no serialized store: loading one without verification would
make it a second root of trust.

**A JSON parser of its own.** `JSON.parse` keeps the last duplicate key, rounds a `u64`, and cannot tell `1.0` from `1`. The parser delegates strings to it, and a test compares
the two on every sequence of four tokens.

**A table of name characters.** `\p{L}` follows the runtime's Unicode version, so a name with a newer character would be valid in one browser and not in another, and refused by Go.
The table is Unicode 15.0, and a test compares every code point with that version's data.
