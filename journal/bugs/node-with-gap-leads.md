# A node leads while its application waits for a gap (open)

Found by a model testing a network with [delays and outages](jitter-slows-backfill.md).

- **How it shows:** after an outage the node wins batches while its stream still waits for earlier ones. An application that reads in order seals none of them.
- **Cause:** the engine announces tickets from its first vote, and knows nothing of the archive's gaps.
- **Fix:** none was built. Standing out for any gap would exclude a node for good if no peer has those batches. Standing out for a waiting stream would let any reader of the public API exclude it.
  A node has the same inputs whether its application resumes inside the gap or follows only new batches, so a time limit would only trade void batches of the first for lost turns of the second. The application knows which, and can stand out.
- **Test:** `node.KnownIssueNodeLeadsWhileItFetchesGap`.
