# `check` passed a copied file that the node could not write

Found by a model that followed the manual as root, with nodes under a service user.

**How it showed.** Root copied `data/handovers.log` from another node. `check` exited with 0, and the node voted until the next handover, at which it reported `vote_log_full`.

**Cause.** `check` tested write access only to the two directories and the vote log.

**Fix.** It also tests what operators copy: the handover log, the archive, the approved changes and the observations. It does not test every entry of `data_dir`, which may hold others' files, such as `lost+found`, nor the files inside those directories.

**Test.** `node.CheckRefusesCopiedFileThatNodeCannotWrite`.

**Gaps of that fix**, found by a model testing it: errors other than a missing permission, as on a read-only mount, passed. So did root's `data/evidence` and root's copies inside `approved-changes/`.
The first two now fail, and an unreadable approved change is a warning. The same test covers them, with a loop of links in place of the mount.

**Warnings hid failures**, found by a model testing those changes. With `handovers.disputed`, an archive of another network passed, and the clock was not compared with the latest batch. With an unreadable approved change, an unwritable `data_dir` passed.
Each warning returned before the remaining tests. Now they all run, and a failure goes before a warning. Tests: `node.DisputeHidesNoFailureOfCheck` and `node.UnreadableApprovalHidesNoFailureOfCheck`.
An unreadable `data/evidence` also gave the warning "a fork was recorded", because any error of the fork's file counts as its presence. `check` now tests the directory first: `node.CheckReportsNoForkForUnreadableEvidence`.

**Open.** Root's files inside `archive/batches`, or root's `evidence/table`, still pass, and the node exits with 2: `node.KnownIssueCheckPassesUnwritableNestedFiles`.
No fix was attempted, for lack of time to establish which of those files a node must be able to write.
