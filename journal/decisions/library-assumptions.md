# What the code assumes of its libraries and of Linux

## The problem

Tests on loopback and a healthy disk confirm only the common behaviour of a system call. So a model that wrote none of the code listed what the datagram
transport, admission, the API's limits, the evidence log, the clock and `atomicfile` take for granted. *Source* below means that the library's or kernel's code was read
(Go 1.26, the versions in `go.mod`). *Test* means that a test shows it on Linux. *Reasoning* means neither.

## Wrong assumptions

Each test failed before its fix.

| Assumed | In fact | Fix and test |
| --- | --- | --- |
| A packet with a peer's token comes from that peer. | The token is in clear text. About 600 replays of one captured packet expelled an honest member for a minute, TLS link included. | A packet is opened before it is charged. Invalid ones have their own budget and can cost only the token. `transport.OnlyAuthenticDatagramsExpelTheirSender` |
| `tcpi_min_rtt` is 0 without a sample. | It is 2^32-1, which became a round trip of 10 s. | `transport.RoundTripWithoutSampleIsUnknown` |
| A new file has no ACL. | It inherits its directory's default ACL, and `chmod` then enables those entries. A replaced key file gained readers. | `atomicfile.WriteFileKeepsAccessListOrItsAbsence` |
| A power loss takes at most the last 64 slots of the ring of accepted statements. | The ring is never synced, and writeback may take 30 s, which is 120 records. The gap stayed although a segment had the records. | `evidencelog.LoadRestoresLostSlotsFromSegments` |
| A segment can be continued after a failed `fsync`. | Linux marks the failed pages clean, so later entries may follow a gap, where reading stops. | `evidencelog.FailedSyncStartsNewSegment` |
| go-toml names the character that it refuses. | It names the first byte: a pasted no-break space was reported as `Â`. | `config.SyntaxErrorNamesNonASCIICharacter` |

Options that lost:

- *Expel nobody for datagrams.* A member that floods would keep its link and its budgets there.
- *Expel only if the packet that crosses the limit is authentic.* A forger stops one packet short.
- *Sync the ring after each write.* That is one more `fsync` every 16 s beside the vote log, in the same round on every node. Comparing at the start costs one read for each record in the segments.

Whoever can read a link's packets can still get its token suspended. The pair then uses TCP, once its probes have failed.

## Assumptions that hold

| Assumption | Basis |
| --- | --- |
| No key and nonce repeat. Each link has a full TLS 1.3 handshake, each direction its own exported key, and the counter is atomic. | Test |
| `Seal` may append to the slice that is also its associated data. The interface's comment forbids overlap with `dst`, but the check covers only the appended part, and `crypto/tls` seals its records the same way. | Source |
| The replay filter has a window of 8,128, needs a lock, and changes with every call, so it comes after authentication. | Source |
| The `SO_REUSEPORT` program sees the UDP payload, and its result is an index in the order of binding. | Source, test |
| With `SO_TIMESTAMPNS` every packet has a timestamp, also one queued before the option was set. | Source |
| That timestamp is wall time. A clock step spoils one round trip sample of four, and a token bucket's time never goes back. | Reasoning, test |
| After a short `recvmmsg` the reader may wait for the poller: `RawConn.Read` clears readiness before the callback, not after it. | Source |
| `sendmmsg` reports an error only for the first message of a call, so skipping one message after an error loses no other. | Reasoning |
| Go listens with Multipath TCP and dials without it. Options that such a socket refuses are optional. | Source |
| `CLOCK_BOOTTIME` differs from the runtime's monotonic clock only by suspends, which the wall clock shows too. | Reasoning |
| `net/http` reads HTTP/1 with a buffer of 4 KiB, and its memory stays within the sizes in `budget/sizes.go`. Neither is documented, so a new Go release can break them. | Test |
| `SIOCOUTQ` keeps its value after a reset. | Reasoning |

## Fuzzing

Each target ran for 10 minutes with one worker at the lowest priority on a busy host, so the counts are low. The table has each target's latest run.
No input made the product fail. `FuzzPreamble` first failed on its own outdated oracle, which did not know that an empty connection is a reachability test.
One run of `FuzzParseRequest` ended in the fuzzing engine's "context deadline exceeded" at its time limit, without a failing input.
Encrypted key files were not fuzzed: `age` decodes them, at a second for each input.

| Target | Executions |
| --- | ---: |
| `archive.FuzzCheckpoint` | 67,001 |
| `archive.FuzzUnverifiedMarks` | 274,524 |
| `audit.FuzzRecords` | 38,665 |
| `budget.FuzzHTTP2UsageIgnoresSegmentation` | 2,897,430 |
| `budget.FuzzPlainRequestAgreesWithNetHTTP` | 2,800,536 |
| `cli.FuzzHandoverFile` | 514,420 |
| `config.FuzzLoadSecrets` | 452,083 |
| `config.FuzzLoadSigner` | 459,482 |
| `config.FuzzParseConfig` | 4,051,209 |
| `curve.FuzzLibrariesDecodeAlike` | 754,377 |
| `document.FuzzParseGenesis` | 1,136,987 |
| `document.FuzzRootInclusionCoversOnlyItsRoot` | 1,962,834 |
| `document.FuzzVerify` | 739,632 |
| `evidence.FuzzFrame` | 861,880 |
| `evidencelog.FuzzDecodeEntry` | 3,356,374 |
| `fuzz.FuzzBundleFile` | 195,261 |
| `fuzz.FuzzCertificatePrefix` | 125,069 |
| `fuzz.FuzzCheckpointFile` | 1,012,518 |
| `fuzz.FuzzClientAnswer` | 132,836 |
| `fuzz.FuzzClientWatch` | 542,103 |
| `fuzz.FuzzDamagedDataDirectory` | 7,868 |
| `fuzz.FuzzDocumentSequence` | 166,116 |
| `fuzz.FuzzEvidenceList` | 910,431 |
| `fuzz.FuzzHistoryRoutes` | 660,354 |
| `fuzz.FuzzParseRequest` | 1,058,986 |
| `fuzz.FuzzSubmissionRoutes` | 1,114,957 |
| `fuzz.FuzzVerifyDocument` | 264,083 |
| `history.FuzzReadLines` | 1,200,342 |
| `literal.FuzzParsedLiteralRoundTrips` | 2,581,507 |
| `membership.FuzzMessageAndState` | 402,934 |
| `protocol.FuzzCheckpoint` | 4,081,307 |
| `protocol.FuzzDecode` | 1,583,207 |
| `remote.FuzzReadFrame` | 1,686,688 |
| `scenario.FuzzParseScenario` | 873,482 |
| `seallog.FuzzDecodeSlot` | 3,866,186 |
| `signer.FuzzOpenOverwrittenLog` | 311,641 |
| `sim.FuzzEngineMessages` | 18,117 |
| `transport.FuzzFrameDecoder` | 2,094,882 |
| `transport.FuzzOpenDatagram` | 1,903,194 |
| `transport.FuzzPreamble` | 3,315,596 |
| `transport.FuzzReceiveProbe` | 3,105,287 |
| `wire.FuzzDecodeMessage` | 2,609,766 |
| `wire.FuzzDecodeQuery` | 5,827,424 |
