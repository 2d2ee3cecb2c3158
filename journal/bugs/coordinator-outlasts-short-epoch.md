# A faulty coordinator kept its own removal out of a short epoch

**Found** by a model testing member changes with a coordinator that ignores them. A quarter epoch of 32 periods met the documented condition, and no set was named.

**Cause.** The timeout of 20 periods began only after nine batches, and the successor waited 12 periods for the liar's acknowledgement.

**Fix.** Members wait a sixteenth of the quarter, at most as long as before. The timeout is a third of the batches that remain, between a quarter of the old value and all of it. In the last 48 batches, a coordinator whose offer omits nothing waits three periods for missing acknowledgements.

The first attempt shortened that wait for every offer. An existing test failed: the coordinator released a set without a change that it had just received.

**Test.** `sim.CoordinatorCannotKeepItsRemovalOutOfShortEpoch`.

**Cost.** In the last 60 batches of a quarter, a slow honest coordinator is replaced sooner, which costs a slot. Enough consecutive faulty coordinators can still fill a quarter: each gets its timeout.

**Rejected, not built.** Both ways to close that turn a deferral, which needs about 15 liars in a row by default, into stalls that liars can cause more often.

- Refusing the quarter's last header for `f + 1` attempts unless it names a set. A coordinator can offer its set only after it has certified a batch, so those attempts would name sets
  that nobody has acknowledged. Liars can make voters refuse such sets, and 100 attempts then take up to nine minutes.
- Holding the slot while a coordinator's timeout runs, so that each turn uses one batch. It needs a quarter of more than `f` batches, and has to begin `f` batches before its end.
  By default about seven liars in a row get there, and each further turn, also the honest one, would stop the chain for 10 s.
