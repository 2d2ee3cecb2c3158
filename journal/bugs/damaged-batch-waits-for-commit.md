# A damaged batch was not repaired in a stall

Found by a model testing storage faults.

- **How it showed:** without a quorum, a batch that a read had found damaged stayed at 503, although a linked peer held it.
- **Cause:** only commits and checkpoints woke the back-fill.
- **Fix:** it also looks for gaps every four periods, whatever has caused them.
- **Test:** `replica.GapThatAppearsWithoutCommitIsRepaired`.
- **Cost:** one wake-up every 2 s.
