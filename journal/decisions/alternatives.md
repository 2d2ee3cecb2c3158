# Other transports, other collectors, and CometBFT

The product has a full TLS mesh and one coordinator. Each alternative was built as a working node, and measured with 300 processes against the commit that it branched from.

- *One host*: `laketon-lab bench --duration 10s`, alternately. That machine's neighbours took up to a third of its CPU at times, so only large differences count.
- *Regions*: 12 machines in three regions, with round trips of 40, 60 and 80 ms; one run of 20 s each. *Loss* is 1% of the packets between regions. Three of the machines' clocks
  turned out to be about 100 ms slow, in every run alike, so compare these figures only with each other.
- *Heal*: the same machines, split in halves for 20 s; the time until the last member is current.

All waits are p50 / p99 in ms.

## Transport

| | TLS mesh | Lazy links, `200cb82` | Noise datagrams, `b48aac5` |
| --- | --- | --- | --- |
| One host, three runs | 137 / 308, 70 / 114, 152 / 242 | 83 / 122, 230 / 413, 95 / 135 | 104 / 169, 71 / 105, 89 / 150 |
| A quiet host, one run | 72 / 110 | 72 / 95 | 67 / 85 |
| CPU per member and slot there, ms | 6.1 | 7.2 | 5.5 |
| Regions | 204 / 247 | 213 / 272 | 203 / 248 |
| Regions with loss | 257 / 318 | 245 / 314 | 251 / 292 |
| Heal | 3.8 s | 2.7 s | 0.8 s |
| 1,000 members on the quiet host | 305 / 485, ready in 59 s, 51 MB | not run | 203 / 365, ready in 43 s, 34 MB |

Lazy links gain nothing. A starting member asks everyone, and in each slot a random member sends its ticket and seal to everyone. So the mesh either fills anyway, or, if idle links close, those
broadcasts pay for handshakes.

Datagrams win modestly: about a tenth of the CPU, a third of the memory at 1,000, and no handshake after a heal. In the 1,000-member pair the mesh also happened to hedge; without that it gave 212 / 360. They were not adopted:

- All peers share one socket buffer, so one flooder can displace votes before any budget applies. TCP gives each peer its own.
- The handshake pattern, replay window and loss repair are a new protocol of 1,460 lines. A stolen identity key can impersonate any peer to its owner.
- Operators would have to open a UDP port, and old and new nodes could not link.

They are the first thing to revisit above 1,000 members.

## Collectors

| | One coordinator | Four collectors, `3a6ce5c` | Two-level tree, `fdf04d8` | All-to-all, one check a phase, `a762b68` |
| --- | --- | --- | --- | --- |
| Proposals, votes and certificates a slot, simulated | 1,095 | 3,733 | 1,134 | 179,699 |
| One host, three runs | 71 / 111, 74 / 94, 80 / 118 | 71 / 94, 79 / 102, 90 / 121 | 70 / 89, 74 / 92, 80 / 122 | 1,024 / 1,640, 3% served; one run |
| CPU per member and slot, ms | 5.8, 6.2, 7.1 | 6.7, 7.2, 8.2 | 6.1, 6.5, 6.1 | 45 |
| MB a slot | 1.7 to 1.9 | 2.8 to 3.1 | 1.7 to 1.9 | 71 |
| Regions | 204 / 247 | 172 / 216 | 245 / 287 | 1,826 / 3,935, none served |
| Regions with loss | 257 / 318 | 170 / 213 | 240 / 359 | 1,991 / 3,944, none served |

All-to-all saves two one-way trips, and in the simulator, which charges no CPU, it wins: 164 against 246 ms at 80 ms. On real processes its messages alone take 38 ms of CPU per member, and with a period of 2 s it gives 357 / 408.
With a check of each vote (`78bfb04`: 120,600 checks a slot) it gave no result within 70 s, even with a period of 10 s.

The tree halves the coordinator's CPU and gains nothing else at 300; across regions its extra hops cost 40 ms.

Four collectors are a real gain across regions, and hide loss completely, because every member gets each certificate from the nearest of four. They cost 15% more CPU and 60% more traffic, and on that branch
stamp carrying never stops in one simulator test. One coordinator already meets the 300 ms goal across regions, so it stays. A consortium with lossy links should start from that commit.

After a 20 s split on one host, the last member was current in 2.0 s with one coordinator, 1.8 s with four collectors, 1.5 s with the tree and 2.6 s all-to-all, which then served only 71%. These are single runs, and two runs of
the product differed by 0.6 s, so they show no gain: the time is spent on links.

## CometBFT

Unmodified v1.0.1 as a library, one process for each validator, Ed25519, empty blocks, no mempool or RPC, with fsync on the same disk; single runs of 20 to 25 s on the one host. The time is from the proposal to
each validator's commit, and includes no client.

| Validators, peers each | Proposal to commit | Blocks a second | CPU per validator and block | Traffic per block | Signed header |
| --- | --- | --- | --- | --- | --- |
| 100, 6 | 236 / 495 | 1.8 | 86 ms | 30 MB | 10.9 kB |
| 300, 6 | 1,581 / 2,440 | 0.58 | 173 ms | 224 MB | 27.7 kB |
| 300, 4, with slower gossip | 1,357 / 1,781 | 0.68 | 137 ms | 132 MB | 27.2 kB |

The coordinator's column above was measured on that host in the following minutes. Only these two tunings were tried; a better one on tmpfs has been reported at 652 ms.
