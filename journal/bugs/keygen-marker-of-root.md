# A network founded as documented needed more than a quorum

Found by a model testing the manual. With `keygen` as root and the nodes as another user, three of four members certified nothing.

**Cause.** A marker belongs to one user, so the first start was unconfirmed.

**Fix.** Root also leaves a token that only root can create and every user can remove. The first start removes it, and initializes its own marker.
Reading root's marker instead (reasoned, not built) would confirm a restored empty log whenever the user's marker is lost.

**Limit.** After a reboot, or on another machine, the first start still needs a quorum of others.

**Test.** `config.KeysOfRootConfirmOnlyFirstStartOfAnotherUser`.

**Cost.** A world-writable directory in `/dev/shm`.
