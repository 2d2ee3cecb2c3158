# Joiners with remote signers cost slots at their handover

Found by a model testing member changes. With a period of 500 ms, replacing two of four members by joiners with signers left 1.1 s between two batches, and replacing all four up to 1.7 s.

**Causes.** A signer opens its vote log at the handover that admits it. The log is unconfirmed, so it [needs witnesses](signer-horizon.md).

- The node's grant described no log. It learned of the need only when its first vote was refused, after a timeout, and then reconnected.
- The witnesses allow only skip votes for two rounds. The node adopted the signer's older horizon, had its other statements refused, and skipped each round after a timeout.

**Fix.** The node requests a new grant in the same session as soon as it has sent that handover, and sends no statement meanwhile.
If it has had to collect round reports, it takes a new horizon and skips up to it at once. The signer's rules are unchanged.

**Rejected** (reasoned, not built). Reports from the old set, before the handover, would save both rounds. But holders of that set's retired keys could then give a restored signer
a horizon that [reaches the next set](retired-keys-horizon.md).

**Tests.** `consensus.NodeSkipsWitnessedRoundsWithoutTimeout`, `cli.FirmJoinsWithUnconfirmedRemoteSigner`.

**Cost.** A quorum that needs such joiners still waits for the replies, the reports and two skipped rounds. Long round trips or slow syncs can make that exceed a period.
