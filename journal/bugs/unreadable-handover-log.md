# An unreadable sector in `handovers.log` prevented the start

Found by a model testing disk faults.

**Symptom.** The node exited with EIO, as it did for `membership.state`.

**Cause.** Only malformed content counted as damage.

**Fix.** Both files read as truncated at the sector. If an append to the log fails with EIO, a new file replaces it.

**Test.** `handoverlog.UnreadableLogCountsAsDamaged`, `membership.UnreadableStateCountsAsDamaged`.

**Cost.** None.
