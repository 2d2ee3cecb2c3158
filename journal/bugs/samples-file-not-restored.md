# A deleted file of samples was not written again

Found by a CI run in which `node.BareQuorumRestartsAfterLossOfEveryStateFile` crossed the full hour. Only then does a node write `observations.unstamped` while it runs.

**Cause.** That file bypassed the monitor of state files, so a crash after its deletion lost an hour of the service report.

**Fix.** The monitor reads and writes it. The observations of past hours are not in memory and stay unwatched, which the reference had omitted.

**Test.** `observing.DeletedSamplesFileIsRestored`.
