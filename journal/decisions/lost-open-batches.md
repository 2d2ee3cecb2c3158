# Restoring a network whose recent batches are lost

## Problem

Two expected-failure tests showed restores that never resumed. A member adopted a head only with all of the last `seal_lag` certificates,
although it needs them only to verify their seals. And `import` took the history tree's frontier from a bundle's history proof, which needs 42 consecutive batches.

## Options

| Option | Result |
| --- | --- |
| Agree that a batch is lost, and declare it void | Rejected. It needs a new signed statement, and a quorum could void a seal that one member still holds. |
| Adopt any head with its frontier at once | Rejected for nodes. A faulty peer that answers first would leave every lagging member without its open batches. A signer does so, because its node can withhold certificates anyway. |
| Adopt it after 10 s, and treat an unverifiable seal as pending | Chosen. No validity rule changes. |

For the frontier, a file of its own would cost a sync at each checkpoint. Readers already ignored the bytes after a checkpoint, so it is stored there, in both slots.

## Details that mattered

- The frontier used to be that before the *first* certificate of a chain. An archive knows only that before its head, from which no earlier one follows.
  A chain may now carry the frontier before any of its last consecutive certificates, so stored checkpoints stay valid.
- A missing open batch of a retired member set is accepted only through its child's hash. A member therefore drops such unlinked batches at a handover.
  Otherwise it would cite a seal that nobody else can ever verify.
- A coordinator does not count an anchor whose seal is pending, and asks its sender. A faulty member thus loses only its own anchor.
- The first version recomputed the frontier at each checkpoint with the usual read budget. Without the history file a checkpoint then made 3,161 reads, over
  the test's limit of 2,579. It now uses only cached nodes, and leaves the rest to the scrub.
- Testing on real processes by another model found a fork, also at 24168be. One member had imported a history with a gap, and served the batches before that gap.
  The other members then had a batch, stopped waiting for its reply, and certified the rest again. A member that is behind its own archive now serves nothing to a member without a batch.

## Result

Four real nodes, two of them with remote signers, lost their data directories and vote logs. They imported from an observer that had lost its history file and the
three batches before its head. After `recover`, the next batch came 11.7 s after their start.
