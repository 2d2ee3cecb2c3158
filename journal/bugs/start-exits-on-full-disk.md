# A node that started on a full disk exited

Found by a model testing restores.

**Symptom.** With at most 512 KiB free, a restored node exited with 2 and `open vote log: no space left on device`. Only a supervisor's restart brought it back once there was room.

**Cause.** Only the write of its handovers was retried.

**Fix.** After any lack of space or quota, the whole start closes what it has opened, and runs again a second later. That equals a supervisor's restart, so no step needs a retry of its own. The node logs the error every 10 s, and exits with it if it is stopped meanwhile.

**Test.** `node.StartOnFullDiskWaitsForSpace`.

**Cost.** The process runs with its API closed until it has room, so a supervisor sees no failure. Signers and gateways are unchanged.
