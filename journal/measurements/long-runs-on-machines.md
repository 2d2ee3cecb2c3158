# Long runs on separate machines

## Questions

1. Do the healthy, silent, lying and London-down cases meet their limits in three runs of 600 slots? [The first runs](early-round-on-machines.md) had 180 slots each, and no liar coordinated.
2. Which step between the release of the commit votes and the client causes the tail?
3. What do gateways carry, and do 1,000 members serve their slots with 333 liars, when one host's cores are not the limit?

One host cannot answer these: 300 members behind the lab's router exhaust its 32 cores.
Nor can it lose power, or partition real networks, for the histories of `hosts-combined` and `hosts-gateways`. Those need 60 machines, and the other cases 30.

## Where the healthy tail arises

One run of 80 slots of `pace-healthy` at f4e6cd8e, with `--log-level debug`, on 30 virtual machines of 4 vCPUs. Its wait was 60 ms at p50 and 193 at p99.
The round traces and the clients' records split each wait into steps. *Steal* is the share of a machine's time in which its vCPUs waited for the hypervisor. Cells are p50 / p99 in ms.

| Machine | Steal | Commit vote sent | Certificate received | Pairing | Archive's sync and stream | Client's check | Wait |
| --- | --- | --- | --- | --- | --- | --- | --- |
| region 0 | 0.2% | 0 / 1 | 35 / 45 | 2 / 6 | 2 / 5 | 2 / 4 | 42 / 51 |
| region 1 | 0.8% | 0 / 2 | 42 / 58 | 2 / 8 | 2 / 9 | 2 / 8 | 49 / 69 |
| region 2 | 0.8% | 0 / 1 | 50 / 57 | 2 / 8 | 3 / 8 | 2 / 8 | 59 / 69 |
| region 1 | 12% | 1 / 8 | 43 / 78 | 3 / 22 | 6 / 54 | 2 / 18 | 57 / 146 |
| region 2 | 56% | 3 / 53 | 68 / 144 | 5 / 91 | 39 / 162 | 7 / 100 | 135 / 322 |

The ten machines with under 3% of steal had a p99 of 51 to 87 ms, and the nine with over 20% one of 180 to 346. Every step grows with steal, also the client's pure computation.
The median round was prepared 56 ms before its slot, so no rule of the round causes the tail.

The path after the certificate was left unchanged. Without steal it takes 7 ms: one pairing at the node, one sync of a preallocated file, and one pairing at the client.
Syncing during the pairing would save about 2 ms, but would put unverified certificates in the archive.
The rest is the trip. A quorum of 200 needs every member of two regions or the sum of the third, so it usually waits for the longer trip, of 30 or 40 ms.

## Failed runs before the final code

| Scenario, commit | Result | Cause |
| --- | --- | --- |
| `pace-lying-coordinators` without independent loss, f4e6cd8e | 80% served; p50 280 ms; 86% under honest coordinators | The liars withhold their votes, so each phase needs 200 of 201 members, and waited 100 to 200 ms for the machine with 62% of steal. Rounds of 400 to 480 ms drained a delay of one slot only in seven. |
| `gateway-regions`, f4e6cd8e | 4,000 of 15,000 entries a second; 55 void batches in 60 slots | Entries of a void batch made the next one larger. Each gateway still received 6 to 9 MB a second. |
| the same at f1235ca4, with congestion control | about 8,500 of 15,000 a second, and 4,500 with 99 censors; at 7,500, p50 1.4 s and p99 6.3 s from acknowledgement to stream; no missed slot | Leaders collected for 210 to 430 ms, and needed 150 to 400 more for 2 to 3 MB. The largest firms' runs missed the collection. The nodes' p99 was 152 to 211 ms, against 97 without gateways. |
| `hosts-combined`, f4e6cd8e | every promise held; 74% served after a power loss of three machines | [expelled members were not readmitted](../bugs/skipped-rounds-prolong-expulsion.md) |
| `hosts-gateways`, ab1ab3e8 | identical streams, in order; 48 of 201 firms still had a backlog at the end | 89 of 153 batches were void. The checker also judged the streams of applications that a real power loss had ended, which is fixed. |

Two mistakes were in the method. Some clocks drifted by 10 ms in four minutes, so later runs slew them every 5 s, which holds them within 1 ms.
And a run that started while its predecessor with the same genesis was ending never certified a batch: its members saw their own later votes, and rightly reported a lost vote log.

## The final runs

[Performance](../../docs/performance.md#across-regions) has the runs of 7ba868cf. Seven sets of 30 machines ran side by side, and the median machine had 8 to 12% of steal.
That may have been a mistake: one set alone had a healthy p99 of 92 ms at be4ed232, and of 117 with 99 silent. But one set alone also had 193 at f4e6cd8e.
No run had both commits on the same machines, so a regression since be4ed232 is not excluded.

The simulator ran 10,000 scenarios of each of its three suites, at 7f52fded with the change of 7ba868cf. That takes `-seeds 20000` for `TestHandoverSeeds`, and 50000 for `TestCombinedSeeds`.
None broke a safety property. Handover seed 6464 missed its limit on progress, and is a known issue.
