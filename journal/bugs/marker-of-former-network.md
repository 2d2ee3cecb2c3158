# The marker of a former network was never replaced

Found by a model testing restarts. In a new network with the same hosts and owner keys, each plain restart gave `vote_log_unconfirmed`.

**Cause.** A log leaves a marker alone until it passes the marker's position, which was that of the other network.

**Fix.** The marker holds the network id, and one of another network counts as empty. The id is not in the name, because `keygen` does not know it.
Two networks that run at once under one user and owner key overwrite each other's marker, so a restart can count as a reboot.

**Test.** `signer.MarkerOfAnotherNetworkIsReplaced`.

**Cost.** 32 bytes.
