# A departed firm's node reconnected to its signer every 5 s

Found by a model testing member changes. The node logged "the signer lacks certificates that this node has sent" without end.
It shows if the signer stops a few batches before the node, and both return after the firm has left.

**Cause.** The signer takes certificates of a retired member set only if hashes link them to that set's handover. The node's ended earlier,
and nobody sends a departed member the rest. The node took the lasting lag for lost messages.

**Fix.** A lag causes no reconnection while the engine is in a retired set. The signer signs no vote there.

**Test.** `node.SignerLagInRetiredSetCausesNoReconnection`.
