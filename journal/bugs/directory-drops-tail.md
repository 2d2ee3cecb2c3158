# A directory of intact bundles was called forged

Found by a model testing the auditor's tools on real processes, at e28eb862.

**How it showed.** In a network with gateways, the last bundle of a directory had over 40 consecutive certificates after its range, as after a run of void batches.
`audit --checkpoint` of a directory that did not start at batch 1 said that the history was forged or lacked the checkpoint, and `import --bundle` omitted batches that the bundle held.

**Cause.** A directory is read by exporting from it again. That export does not know the network's parameters, so it did not repeat the extension for entry proofs,
and replaced the tail by a history proof, which needs batch 1. The extension is newer than a5c6ce3f, so no release has the bug.

**Fix.** An export that reports on the last bundle's last batch keeps that bundle's consecutive tail, up to the checkpoint.

**Test.** `TestDirectoryOfBundles/KeepsConsecutiveTailOfLastBundle` in `internal/audit`.
