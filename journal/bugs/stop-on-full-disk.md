# SIGTERM gave exit status 2 on a full disk

Found by a model testing full disks.

**Cause.** The last write of received statements failed, and the node returned that error.

**Fix.** A lack of space while the node closes its files is logged as an error, as it is while the node runs. Any other failure still gives 2.

**Test.** `.ci/steps/container` stops its node on a full volume.

**Cost.** None.
