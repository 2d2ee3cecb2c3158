# A gateway's repair of a batch that nobody has never ended

Found by a model reading the replay of lost keys, and then by the test for that.

- With lost keys and a damaged batch that the peers had pruned, the start waited for ever. It now skips that batch's keys, and raises the key floor.
- A failed repair read the damaged batch, which queued it again. The gateway then asked its peers in a loop without a pause. It now empties that queue after a failure.
- A segment that was known to be lost was repaired only at a read, possibly after the peers had pruned it. Its batches are now fetched at once.

Cost: none without damage. Tests: `gateway.LostKeysOfBatchesThatNobodyHasRaiseFloor`, `gateway.LostBatchesAreRepairedBeforePeersPruneThem`.
