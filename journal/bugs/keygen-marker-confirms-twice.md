# The marker from `keygen` confirmed a restored unused log

Found by a model testing `keygen`. A node voted as another user, or with another `/dev/shm`, and was restored to its unused vote log before a reboot. With a liar, batch 1 got two headers.

**Cause.** `keygen` wrote a marker that only a start with its own user and `/dev/shm` replaced.

**Fix.** `keygen` writes no marker, only the [token](keygen-marker-of-root.md) that any user's start removes. The token names the device, inode number and birth time of `votes.log`
and of a new empty file, `votes.unused`, which every start removes too. A restore of files cannot recreate that inode.

**What remains.** A start that reaches neither the token nor that inode leaves a [stale machine](stale-machine.md): it has another `/dev/shm`, and either runs on a copy or is undone by a rollback of the block device.
The next start then has the inputs of a true first one. Only dropping the token closes that, and every founding with `f` of `3f + 1` members absent would then need `recover`.

**Rejected.** Refusing a file with a second hard link failed its test, because the first start's removal brings the count back to one. A change time (reasoned, not built) does not survive the documented `chown -R`.

**Tests.** `config.RestoredUnusedLogIsUnconfirmedAfterStartWithOtherMarkerDirectory`, `KeysOfRootConfirmOnlyFirstStartOfAnotherUser`.

**Cost.** A first start needs a quorum of others if its files were copied, if `votes.log` was moved without `votes.unused`, or if the file system reports no birth times.

**Later.** [Log nonces](../decisions/log-nonces.md) now cover this case.
