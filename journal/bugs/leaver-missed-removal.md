# A node that had missed its firm's removal uploaded nothing without its signer

**Found** by a model reading the start of a former member's node.

**Cause.** Only a node whose stored handovers showed its removal started without its remote signer. Any other waited for the signer before it asked a peer.

**Fix.** While it waits, a node asks up to 16 peer ports for later handovers, 2 to 8 s apart. It stores them only if they remove its member, so the start of a current member is unchanged.
The first version forgot the other handovers, so one round that only holders of retired keys answered could store a forged removal. A model found that by reading. The node now remembers them, and any conflict.

**Cost.** Those queries, while a signer is down at a node's start.

**Tests.** `members.ForgedRemovalCannotFollowARealHandover`, `signer/remote.LeaverThatMissedItsRemovalUploadsEvidenceWhileItsSignerIsOff`.
