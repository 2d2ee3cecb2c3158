# Commands and routes on small and large input

Nobody had compared each command at 4 members with the same command at full size.
`go test ./internal/cli -run '^$' -bench . -benchtime 1x` now does. These are single runs on a 32-core machine with eight runnable
threads for each core, so CPU time is given for commands.

| Command | Large input | Small, ms of CPU | Large, ms of CPU |
| --- | --- | --- | --- |
| `keygen`, `export` | 300 members; 1,200 batches | 14 to 46 | 29 to 34 |
| `status`, `prove`, `recover`, each of `members` | 300 members | 20 to 48 | 336 to 426 |
| `genesis` | 300 member files | 37 | 936 |
| `evidence` | 99 proofs, 300 handovers | 43 | 2,191 |
| `watch`, `audit` | 1,200 batches, 300 handovers | 42 to 51 | 3,102 to 3,188 |
| `verify` | those batches and their bundle | 63 | 4,835 |
| `stamp` | 1,024 files | 27 | 126 |
| `verify` | their receipts | 18 | 958 |
| `verify --file` | 1 GiB | 18 | 753 |

Every `GET` route that does not wait for a batch answered within 8 ms at both sizes, except an export of 1 MB, in 24 ms. The stream, stamps and rotations were
timed through their commands. `seal`, whose request has a fixed size, and the submission of a change were not.

`verify` had the widest gap. It checked documents one at a time, and repeated one pairing check for each receipt of a request.
It now verifies the documents between two handovers in parallel, in chunks of 64 that share their receipts' certificates.

| `verify` of | Before | After |
| --- | --- | --- |
| 1,024 receipts | 1.03 s; 958 ms of CPU | 0.11 s; 137 ms of CPU |
| 1,200 certificates and their bundle | 3.4 s | 2.1 s, about what the bundle takes alone |

One cache for all threads was not used, because it holds its lock during a pairing check, which would serialize receipts of different batches.
What remained in these runs is the validation of the genesis, about 0.35 s of CPU, and about 5 ms for each handover.
