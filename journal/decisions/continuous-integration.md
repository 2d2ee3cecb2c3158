# Two sequences of CI steps

A run of `.ci/run` took 1,164 s on 32 cores, and most steps spent that time waiting for slots of 500 ms. When the race detector once failed
a run, its report was buried under the logs of the 24 tests that it failed with it.

| Change | Gain |
| --- | --- |
| `keys` waited 60 s for a prompt "Enter ...", which `age` words "Confirm ...". A missing prompt now fails the step. | 71 to 12 s |
| The cluster tests of `internal/cli` run in parallel. | 111 to 52 s for the package; none for `go test ./...`, which waits for the simulator |
| Two fixed sequences of steps, each pinned to half of the cores. | 473 s of steps ran beside 517 s of others |

A shared queue would balance the sequences by itself, but would pair other steps in each run, and so make a failure harder to repeat. Three sequences
would leave 10 cores for the 60 processes of `fault-scenarios`. Neither was built. The sequences share the disk: a probe that synced a file ten times a second through
both saw no sync over 150 ms.

Running steps at once exposed what they shared. `status-page` deleted and rebuilt files that every Go build embeds, and now works in a copy. Two steps
could run `apt-get` at once, or change `/etc` under the overlays of `operations`.

## What repeating the tests found

The tests and steps were repeated at the lowest priority, on cores that other jobs kept at load averages of 50 to 430.

| Failure | Cause |
| --- | --- |
| A second change was accepted while the first was pending | The test assumed that a command takes under one epoch. A change that has missed its window blocks nothing, by design. |
| Firefox missed a link | Most likely the table above it, which grows during a network's first 16 rounds. |
| A node could not bind a port that had just been probed | A child between fork and exec holds the probe's socket. Without the fork lock, the new test fails in 10 of 10 runs. |
| `FuzzStreamRoutes` took an export's abort for a fault, in its sixth run | The test's context had a deadline, and the rate limiter fails ahead of one. With a cancellation instead, 300 runs passed. |
| The heap goal was 12 MB under a load of 256 MB | A second collection freed the test's load before the goal was read. |
| `status` exited with 1, and a seal ended void | At a period of 100 ms, one round is often late and a batch is open for 0.8 s. |
| A node panicked on a negative shift | A fault of the product: the first repeat of an existing skip vote had a retry count of -1. |
| `import` failed against an observer | A fault of the product: an observer refuses its empty list of accused members once the cluster has been down for 2 s. The test had usually been faster than that. |

Above a load average of about 300, processes paused for seconds. The tests and steps that need a seal, a stamp or a timely ticket then still fail, on refusals that the product must give.
