# Busy processes starved a gateway at its default priority

Found by a model repeating `gateway-faults` on busy cores, where it passed 2 of 4 runs beside two busy loops for each core of a loaded host.

- **How it showed:** even empty batches took 700 ms and ended void, and the entries' p99 exceeded 30 s.
- **Cause:** at 12 members each gateway needs 2.7% of a core. With a nice value of +10, three other busy processes on its core leave it 3%, and each millisecond of its work then takes 30. The priority that should yield to one node yields to everything.
- **Fix:** +5, and `CPUWeight=33` in the unit file. The scenario is unchanged.
- **A wrong guess:** that leaders which shrink their batches cause the backlog. They shrink after the void batches, and empty batches were void too.

| Busy loops on 4 cores | Nice | Entries' p99, s | Void of about 178 batches |
| --- | --- | --- | --- |
| 8 | +10 | 9.7 | 30 |
| 12 | +10 | 12.6 | 41 |
| 20 | +10 | **56.6** | 121 |
| 20 | +5 | 13.9 | 22 |

- **Test:** `gateway-faults` beside busy loops; each row above is one run with 12 members on a shared host.
- **Cost:** a node that shares one core with its saturated gateway gets three quarters of it instead of nine tenths. With 12 nodes and 12 overloaded gateways on one core, the nodes' median wait was 142 and 278 ms instead of 58 and 147.
