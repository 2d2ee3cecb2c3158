# A named member set that every node had lost stopped the network at its handover

**Found** by a model testing the restore and downgrade procedures. All members lost `data/`, or all went back to commit 0fbfac0, between the naming of a set and its handover. Submitting the request again did not help.

**Cause.** A header names only the set's hash. The content was in `membership.state` alone, and nothing compared submitted requests with the named hash. After 30 s of the stall, submissions were refused. Commit 0fbfac0 overwrites a state file of version 2.

**Fix.** A node that lacks the named set tries each run of its latest submissions, expired changes included, and each subset of up to eight pooled requests. Searching the pool alone would not do: a Byzantine member's later rotation displaces its named one there. The node logs the loss, and accepts submissions during that stall. The set is never abandoned, because a member may hold a handover to it.

`membership.state` is written in version 1 again. Readiness is in `membership.readiness`, with the hash of the state file, so that it cannot attach to what another release wrote. Version 2 is still read.

**Test.** `membership.SubmissionsToOneNodeRestoreLostNamedSet`, `membership.SubmissionsToDifferentNodesRestoreLostNamedSet`, `membership.StateFileHasVersion1AndVersion2OpensWhole`.

**Cost.** A second file is synced while a candidate has readiness. The owners must still have the request files.
