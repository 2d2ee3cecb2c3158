# One pause detector, and library rate limiters

**Problem.** Five loops compared times to find a pause, two defined the same 5 s, and eight sites had their own token bucket arithmetic.

**Pauses.** Each loop owns a `pause.Detector`. One event for the process was rejected: a loop could act before the event arrives, and a remote signer is another process.

| Loop | Limit | Reason |
| --- | --- | --- |
| Engine, guard, status | `restart.PauseLimit`, 5 s; for a node at least four periods | A recovery costs two rounds. The status copies the engine's detector. |
| Evidence | 3 s | It is the time in which a linked node learns of a header. |
| Transport | 2 s | The backlog after a pause must not count as a flood, and a false positive costs little. |

**Rates.** `admission.Quota` has a fixed rate, but these depend on the period or the member count. `admission.Pacer` is an `x/time/rate` limiter whose tokens are nanoseconds.
It matches the integer arithmetic exactly in a property test, and 24 seeds of the simulator kept their digests.

**Backoff.** Loops that store a delay use `backoff.DoubleDelay`. Those that store a retry count still shift their base by it.
