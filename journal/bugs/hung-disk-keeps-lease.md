# A node with a hung disk kept the lease

Found by a model testing standbys.

**Symptom.** The quorum needed the member. Its holder withheld prepare votes for 90 s, while the healthy standby stayed idle.

**Cause.** The holder still signed skip votes. Each skipped round counted as progress, so no stall rule applied.

**Fix.** The heartbeat says whether the archive's sync keeps the node from voting. After 5 s of that, the lease passes to a standby without such a fault.

**First attempt.** It needed 5 s without a break, so a model testing it kept the lease with hangs of 4.5 s. The time without a fault is now subtracted instead.

**Tests.** `remote.TestLeasePassesFromHolderWithHungDisk`, `TestLeasePassesFromHolderWhoseDiskHangsRepeatedly`.
