# Commit 7ba868cf beside adf0ba4 and 24168be

[Performance](../../docs/performance.md) has the method and the companions. Times are in ms.

| 300 healthy processes on one host | Wait p50 | Wait p99 | CPU per member and slot | Age of the certified time, p50 |
| --- | --- | --- | --- | --- |
| [adf0ba4](baseline.md), one run of 1,200 slots on another day | 75 | 125 | 5.4 | 68 |
| 24168be, three runs of 30 slots | 94, 74, 74 | 145, 99, 90 | 7.3, 6.5, 6.2 | 76, 60, 59 |
| 7ba868cf, alternating with those | 36, 43, 37 | 76, 68, 64 | 10.0, 11.1, 10.1 | 18, 20, 16 |

The median wait halved, and the CPU time rose by half. Much of the gain is a shift of phase: the prepare votes now precede the slot.
With 150 members in emulated regions, a time request's p99 was 66 ms longer than at 24168be when healthy, and 197 longer at six sites. A final seal came 590 and 215 ms sooner.
Three runs of 6f51969d on another, nearly idle host had less CPU time, 8.1 to 8.4, and a p99 of 69, 40 and 47. The difference was not traced.

Commit 24168be still fails without London: it served 5% and had an early certificate, in a run with 17% of steal. The present code served all pairs, without steal.

**The size for one host.** At 926321c2, 300 members behind the router served 100% of `pace-silent-both-losses` at a p99 of 333, 10% of `peak-london-down` and 37% of `pace-lying-coordinators`,
with 6 to 20% of steal. With 150 members they served 100%, 100% and 95%, so the table uses 150.

**Lying coordinators miss their target without steal too.** In both runs of 40 slots at 150 members, about two slots were late. They have no traces.
[A traced run on separate machines](long-runs-on-machines.md) showed liars that kept their role for five to eight slots while their batches took 380 to 430 ms.

**Three single runs were worse than [earlier ones](figures-after-24168be.md), and none was traced or repeated.** The observer answered 99.3% of 20,000 requests a second at a p99 of 4.6 s,
but all of them within 0.66 s in the next case, which adds subscribers. The switch took 16.2 s instead of 11.8 to 14.8. At 100,000 requests a second, 6 of 30 slots were missed instead of none.
The last two had 9% and 6% of steal.
