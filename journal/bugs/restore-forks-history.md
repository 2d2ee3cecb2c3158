# A restored cluster certified a second batch 1

Found by a model testing the operator's procedures. Every member was restored from its backup, one imported the history,
and all ran `recover`. They certified batch 1 again, accused each other and halted.

**Cause.** A start took its head from the checkpoint's snapshot and the vote log only. `import` writes neither.
The simulator had its own copy of that code, and no archived batches.

**Fix.** `Engine.RestoreState` serves the node and the simulator. It applies the snapshot, the attachments, the archive's
latest batches, the round certificates and the seals, in that order. Archived batches are verified like a peer's, because an
import accepts retired keys. The archive extends the head's frontier, so a jump verifies at most 16 certificates.
A stored batch that the head cannot reach suspends the recovery: the member neither signs nor is current, also after
`recover`, and writes no new snapshot. The engine tries again after each new head or handover.

That was not enough: a quorum with empty archives that started before the importing member still certified batch 1.
So after `recover`, a member with a lost log and no batch needs the replies of all others, and a member that is behind its stores sends none.
If no member holds any history, nothing tells the cluster from a new one.

**Rejected.** A snapshot written by `import` covers no kill. A jump before the attachments skips batches that only they hold.

**Tests.** `node.RecoveredNodesContinueAfterArchiveWithoutCheckpoint`, `sim.RecoveredClusterContinuesAfterItsArchive`,
`sim.RecoveredMembersSignNothingBelowUnlinkedArchivedBatch`, `sim.RecoveredQuorumWithEmptyArchivesWaitsForImportedHistory`.

**Cost.** Up to 32 signature checks at a start. Members whose archives all lack the same batches before their latest stall until one imports them.
Before batch 1, `recover` on a lost log helps only while all members run.
