# A node leads while its application waits for a gap (open)

Found by a model testing a network with [delays and outages](bug-jitter-slows-backfill.md).

- **How it shows:** after an outage the node wins batches while its stream still waits for earlier ones. An application that reads in order seals none of them.
- **Cause:** the engine announces tickets from its first vote, and knows nothing of the archive's gaps.
- **Fix:** none was built. Standing out for any gap would exclude a node for good if no peer has those batches. Standing out for a waiting stream would let any reader of the public API exclude it.
- **Test:** `node.KnownIssueNodeLeadsWhileItFetchesGap`.
