# When a node may call its view current

A node without peers answered `latest` with a batch that was 40 behind, called certified batches absent, and kept its streams open, so no client moved on.
But a connected cluster without a quorum must still report leaderless rounds, and both show as `stalled` with `no_quorum`.

| Rule for answering 503 | Verdict |
| --- | --- |
| Whenever the node is stalled, or hears from less than a quorum | It would hide every real outage from subscribers. |
| Only without any peer | Two nodes behind one broken uplink would both look current. |
| When the members that it does not hear from could form a quorum | Chosen. Otherwise every quorum includes this node or a member that it hears from. |

The rule waits for four periods without a certificate, so that a reconnection ends no stream. A halted or removed node, and one whose catching up makes no progress, had the same fault and follow the same rule.
The cost: in a split into three equal parts every node is stale, and the stall shows only in `/v1/status`, the metrics and the text of the 503.

The answer reuses `catching-up`, on which released clients already move on. A stale node still serves what it can prove, because it may be the last holder of that history.
So an export without `to` ends at the node's own latest batch, which the bundle names.

A time request is refused at once when the node is not voting and has seen no certificate for a whole request timeout. Refusing at the first late slot would fail requests that the next batch answers.
