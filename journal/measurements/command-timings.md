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
timed through their commands.

`verify` had the widest gap. It checked documents one at a time, and repeated one pairing check for each receipt of a request.
It now verifies the documents between two handovers in parallel, in chunks of 64 that share their receipts' certificates.

| `verify` of | Before | After |
| --- | --- | --- |
| 1,024 receipts | 1.03 s; 958 ms of CPU | 0.11 s; 137 ms of CPU |
| 1,200 certificates and their bundle | 3.4 s | 2.1 s, about what the bundle takes alone |

One cache for all threads was not used, because it holds its lock during a pairing check, which would serialize receipts of different batches.
What remained in these runs is the validation of the genesis, about 0.35 s of CPU, and about 5 ms for each handover.

## Commands that need a running cluster

`-bench Cluster -cluster-size 300` times the rest on real processes. These are single runs on 20 otherwise idle cores.

| Command | 4 members: ms, and ms of CPU | 300 members |
| --- | --- | --- |
| `devnet`, from an empty directory until ready and stopped | 2,877; 1,080 | 12,224; 179,521 |
| `run`, until ready | 1,103; 401 | 1,354; 1,263 |
| `seal` of 1 KiB, until final | 997; 62 | 979; 488 |
| `seal` of 64 MiB | 973; 301 | 1,018; 772 |
| `members submit`, a change with a quorum's approvals | 29; 27 | 178; 545 |
| `members submit`, a rotation | 37; 45 | 444; 487 |
| `lottery`, `check`, `observe`, `import`, `signer` | 26 to 239; 26 to 96 | 100 to 398; 464 to 591 |
| `keys encrypt` and `decrypt`, which run scrypt | 1,093 and 1,308 | 1,216 and 1,272 |
| `/v1/time` and `/v1/stamps/roots`, which wait for a batch | 472 and 492 | 426 and 482 |
| `/metrics`; the other `GET` routes | 14; under 2 | 24; under 3 |

`devnet` grows with its 44,850 links, which a real deployment spreads over 300 machines. Every other gap was one cost, the validation of the genesis.
The cache of handovers had spared it only from 16 handovers on, so a new network was slower than an old one. It also came before a seal was sent, which has about a second.
The cache now has a record for the genesis alone, under the same secret. At 300 members, `members list` as the first command took 334 ms of CPU,
and the four `members` commands after it 73 to 117 ms. `audit` never uses the cache, and `check`, `recover`, `observe`, `import` and `signer` still validate the genesis.

A first version of the benchmark sealed 256 MiB. On a loaded host, hashing it outlasted the batch, which ended void.
