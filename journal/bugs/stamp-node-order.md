# Stamp calls asked nodes in the wrong order

Found by a model testing the clients and observers.

- Symptom: calls with a 5 s deadline never left a paused node, and a partner's timeout diverted digests from the healthy first node.
- Cause: the caller's deadline never counted as a timeout, and any timeout rotated the whole list.
- Fix: only the node that timed out moves to the end, also if the caller's deadline ends a wait above the stamp timeout. Timeouts of other calls are not counted, because hedged calls cancel a silent node first.
- Test: `TestStampTimeoutDemotesOnlySilentNode`.
- Cost and limits: a deadline below the stamp timeout could not leave a silent node until a [later fix](stamps-stay-on-silent-node.md).
