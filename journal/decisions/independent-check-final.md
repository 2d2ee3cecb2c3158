# An independent check of the tools, the changed tests and the last changes

A model that wrote none of the code read it and ran the programs. The result is model-reviewed.

## `lowest_ticket` with gateways

One run of `gateway-unavailable-seals` passed over a lower ticket in 4 of 75 batches. The three members concerned had gateways that were over 20 batches behind
after the power loss, so they stood out of the lottery, as documented. The checker did not know that rule.

It now derives from the applications' streams whether a gateway was current, and does not trust the node for it. On the recorded history it still judges all 75 batches
and finds no violation; on two other histories it judges 92 and 20, as before.

## Code that had no second reader

Each was read, and used on a network of four members.

| Part | What was tried | Result |
| --- | --- | --- |
| `tsa`, and `verify` of tokens | three algorithms, SHA-1, the wrong file, a request, two tokens in one file; each byte of two tokens changed, and truncations | No wrong answer. Of 4,918 altered tokens 565 stay valid, all with the original imprint and time: those bytes are outside what the receipt confirms. |
| Directories of bundles | names in reverse order, a gap, no first or last bundle, an overlap, a contained, foreign, truncated or concatenated bundle | No wrong answer. A directory without its first or last bundle is valid for the range that it prints. |
| `members tally`, `approved-changes` | a repeated, foreign or missing approval; an applied and a voided change | No wrong answer |
| Originals on the status page | a forged certificate with a receipt of itself | **It was marked "Original", and no refusal was counted.** A valid document was never compared. Both are fixed. |
| Service report | too few observers, a truncated file, a lying node's download | `f` liars cannot move a cell outside the honest range. **One node's 13.6 MB of 17-byte records took 518 MB,** and 99 could do the same; such a record now ends that node's download. |
| The upload signature in observations | read | The two hashed strings begin with different bytes, `E` and `l`, so neither signature serves as the other. |
| `support-bundle` | the token and key file passed as a log | All were redacted. An owner key in such a log is not, because a node never reads one. |
| The mode check on FAT and FUSE | read | It is also skipped for an executable file on any FUSE mount. The docs now say so. |
| `payload/recording.go` | read with its callers | No finding |

Liars can still raise the report's count of intervals with too few observers, and make a release of under 7 members `unknown` by filling the list of 32.

## Changed tests

| Change | Verdict |
| --- | --- |
| Poll for proofs every second in the evidence flood | As strict. The deadline is unchanged, a late proof cannot pass, and the request load is five times higher. |
| Count only honest members' refused time requests | As strict. The oracle's violation does not use the count, and no promise covers a liar's clients. |
| Widen the slowdown tests (fea9b1de) | Stricter: slower syncs, twice the batches, and both leads. It changes no product code. |
| The order with two gateways | As strict as the promise allows. A key that only one gateway has must still follow all that this gateway acknowledged before it. |
| Other gateway tests from fc83487b to 288fcc3c | As strict. They follow new refusals, and assert them. |
| Judge entries when the last batch arrives after the observation ends | As strict, but right only for one host. The window now ends a batch earlier, which covers hosts that stop at different instants. |

The fixes "Let a bundled anchor replace an early one" and "Start a leaver's gateway again" had no test. Each now has one that fails when the fix is removed.
