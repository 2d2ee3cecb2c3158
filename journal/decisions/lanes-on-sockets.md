# Lanes on sockets and disks

Lanes had been modelled, but never run. This entry covers what surrounds their state machine: transport, coding, files, and the measurements on real processes.

## The parts against their limits

Three cores of a shared AMD EPYC host with SHA-NI and AVX-512, single runs: `go test -bench . ./internal/gateway/{peer,chunkstore,broadcast}`.

| Part | Measured | Limit on the same host |
| --- | --- | --- |
| frames of 512 KiB, one TLS connection on loopback | 911 MB/s | 1,372, plain TLS writes into a reused buffer |
| frames of 16 KiB | 751 MB/s | 1,247 |
| frames of 100 bytes | 860,000 a second | 165,000 with a write for each |
| chunk store, chunks of 256 KiB and of 4 KiB | 669 and 598 MB/s | 380, synced appends to one growing file |
| decoding 40 KiB, 256 KiB and 2 MiB at 31 members | 0.06, 0.22 and 1.0 ms | |
| the same at 300 members, with Leopard | 1.0, 1.1 and 2.9 ms | |

Leopard has a fixed cost of 1 ms for each decoded chunk, whatever its size, and its encoding has none.
