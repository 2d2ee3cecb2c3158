# A step of the signer's clock had no reason in the status

Found by a model testing clock faults. After the signer's slow clock was corrected, batches stalled for a minute, and its node named no clock as the cause.

**Cause.** The signer refuses anchors after a forward step, but the node only compared the two clocks, which agreed again.

**Fix.** The node reports `clock_step` from such a refusal until the next anchor. It recognizes the refusal by its text, because earlier releases know no code for it.

**Test.** `signer/remote.NodeReportsClockStepOfItsSigner`.

**Cost.** None.
