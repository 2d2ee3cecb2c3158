# A short tier of tests, and three groups of CI steps

At 981e2424, `go test ./...` took about 25 minutes on two cores, and `.ci/run` 24 minutes on 32. Lint, tests and [two sequences of steps](continuous-integration.md)
ran in series, and the first failure ended the run. Two full runs in a row failed, each on another intermittent test.

All times below come from a host with a load average of 20 to 140 on 32 cores. The CPU times are more reliable than the durations.

## The short tier

Each of the 2,435 tests ran alone in a process, with `nodetest` clusters and seed searches already skipped. A test's cost is its CPU time, or half its duration if that is more.

| Tests are skipped from a cost of | Tests to mark | CPU time of the rest |
| --- | --- | --- |
| 0.5 s | 539 | 132 s |
| 1 s | 390 | 236 s |
| 1.5 s | 291 | 341 s |
| 2 s | 243 | 422 s |

The limit is 1 s, and 1.5 s in the simulator, `protocol` and `audit`. `go test -short -count 1 ./...` then took 97 s on four cores, and about 3 minutes on two.
It also passed on two cores beside six busy loops of higher priority.

| Option | Verdict |
| --- | --- |
| Skip in the helpers that start clusters and seed searches | Done for `nodetest` and `runSeeds`. In the gateway's helper it would have left no cluster of gateways in the tier, although 71 of that package's 148 tests are quick. |
| A list of slow names, passed to `-skip` | Not built: a renamed test would silently return to the tier. |
| `slowtest.SkipIfShort` in each remaining slow test | Done. |

Nothing enforces the limit, because a timed check fails on a busy machine. The two full steps print their ten slowest tests.

## The steps

Every check is now a step. The groups have fixed shares of the cores, so no simulation takes a core from a real cluster.

| Group | Cores of 32 | Steps at once | Its largest steps, with CPU time |
| --- | --- | --- | --- |
| Independent of real time | 15 | 3 | `simulation-tests` 2,450 s, `simulator-mutations` 1,100 s, `race-simulated` 1,100 s, `test-examples` 1,040 s, `second-verifier` 430 s, `lint` 370 s |
| Clusters at short periods | 8 | 1 | `race` 1,390 s, `integration-tests` 950 s |
| Scripts | 9 | 4 | `fault-scenarios` 500 s, and each other about 200 s or less |

- **The full steps repeat the short tier.** Running only what `-short` skips would save about 250 s of CPU time, and need a list of names that could miss a test.
  One pattern divides the packages, so none is in neither step. The remaining way into no tier is a skip for lack of a flag, which needs a line in `.ci/support/opt-in-tests.txt`.
  A first version required a line for every skip, and would have failed on a kernel before 6.15.
- **No new network namespaces.** `devnet` reserves its ports across processes, and the steps with fixed ports already had their own namespace.
- **Steps that run npm work in a copy,** so any two can run at once.
- **`clients` and `client-memory` run with the clusters, one at a time.** Beside another step on four cores, an application started too late for a seal,
  and `clients` allows no void batch. `client-memory` missed its 2 s by 50 ms at a load average of 270, while a third of the vote log's syncs took over 100 ms.
  All groups share the disk, so that cause remains possible.
- **The line length is checked only in lines that changed after a fixed commit,** because about 1,900 older lines exceed it.

## Slow tests

| Test | Change | Gain |
| --- | --- | --- |
| `adversary.TestMixMasksNoBehaviour` | ten seeds at once; every earlier seed still runs | the same CPU time, no longer on one core; not timed on idle cores |
| `api.TestStaleNodeDoesNotCallRepeatedSealOpen` | runs beside the package's other parallel tests | small: it still waits 60 s, without CPU time |

In-memory listeners for `apitest` and `nodetest` were not built. The server's listener sets socket options and needs a `*net.TCPConn`, so a pipe would
bypass the code under test, and `synctest` cannot advance its clock while a goroutine waits on a real socket.

## Intermittent tests

| Test | Cause | Fix and check |
| --- | --- | --- |
| `gateway.TestFirmRemovedWhileDownLearnsOutcomeOfEachEntry` | It slept one period, which could end exactly at a slot, and then the third entry was sent too. | It waits until the second entry is sent, and then withholds certificates from the gateway. 120 of 120 runs passed under `-race` with `GOMAXPROCS=1` on busy cores, against 54 of 60. |
| `evidencelog.TestTornEntryLosesOnlyItself` | Zero padding restores an entry whose random checksum ends in zero. | It expects the entry exactly when the padded file contains all of it. 3,000 of 3,000 runs passed, against 2,990. |
| `cli.TestEncryptedKeysStartAndRotate` | It failed once on a 5 s HTTP timeout. A node runs scrypt on its rotated key file inside the request, so on a busy machine `members submit` can fail for a rotation that the node accepts. This was found by reading; the failure was not reproduced. | A rotation has 30 s by default, and the server extends its write deadline. `client.TestRotationWaitsForNodeThatDecryptsItsKeyFile` checks the timeout. |
| `remote.TestIdleConnectionsDoNotKeepNodeOut` | Under `-race`, beside seven other tests on four cores, its 600 dials took about 10 s, and the signer closes an idle connection after 5 s. | It no longer runs in parallel with the package's clusters. |
| `client.TestFetchingHandoversDoesNotWidenTimeAnswer` | It failed once while the disk was saturated. By reading: after 3 s without an answer, the client probes for handovers, so their fetch preceded the answer. | A fixed timeout of the same length, which has no probe. |
| `cli.TestDocumentedFilesSufficeForCompleteAudit` | In the same run, the cluster certified too few batches for the documented `seal` and its 10 s. | None: the command must refuse then. |

## Open

- `gateway.TestWinnerOfConcurrentOpensHasTheRoute` failed 3 of 160 runs of its first seed at d757df51, under `-race` with `GOMAXPROCS=1`. Two gateways of one firm
  start at once. In the one log that was read, the slower became a standby, opened the lane again 0.2 s later, and replaced the running winner.
- The line length is checked from a commit after 981e2424, and about 57 longer lines were added or changed in between.
- The short tier syncs to the disk. While other jobs saturated that, `gateway` exceeded a timeout of 4 minutes.
- `nodetest` permits retries for 15 s after any delay of 10 ms, which on a busy host is always.
- Most gateway tests still stage their events by sleeping on the simulated clock.

## Whole runs

On 32 cores, `.ci/run` took 749 s at commit 5ca77154 and passed. At ec56502d it took 631 s, and `race` failed to compile, because a script outside the project had deleted files of the build cache. That step then passed alone.
With a warm build cache, `go test -short -count=1 ./...` took 89 s on 4 cores and 170 s on 2 at that commit.
The takeover behind `gateway.WinnerOfConcurrentOpensHasTheRoute` was a fault of the product, which ec56502d fixes: a late gateway's heartbeats replaced the holder's.
