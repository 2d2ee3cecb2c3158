# Damage to the handovers made a node forget where its peers were

**Found** by a model testing damaged files. The other members had rotated and moved. After one flipped byte in `handovers.log`, the node never linked again.

**Cause.** The start dropped each stored address whose key was in no trusted member set, so the node could not fetch the handovers that held those keys.

**Fix.** Such records stay in the state file and serve as bootstrap addresses, until their handover arrives or a quorum is linked.

**Test.** `membership.StoredAddressOutlastsLossOfHandovers`.

**Cost.** None.
