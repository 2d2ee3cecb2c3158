# A joined member accepted another network's genesis

**Found** by a model testing the operator's procedures. The node ran as `not_a_member`, and replaced `handovers.log` with the other network's handovers.

**Cause.** Keys in no known set made the node wait for its admission, and write. Only the later opening of the vote log and the archive checked the network.

**Fix.** The node reads the network id of both before its first write, and the signer that of its vote log. Opening them early would bind a new joiner to a mistaken genesis.

**Test.** `node.JoinedMemberRefusesGenesisOfAnotherNetwork`.

**Cost.** None.
