# The baseline

`baseline` in these entries is commit `adf0ba4`: the first that ran 300 processes for 10 minutes with a p99 wait under 150 ms and
had the simulator with its mutation check. Later speed work is measured against it.

Method: `laketon devnet --members 300` and `laketon-lab measure --duration 10m`, on one virtual machine with 32 vCPUs
(AMD EPYC, Zen 5) and one virtio disk with ext4 without a journal. Compilers and tests ran on the same machine at low
priority during all three runs, so the tails are pessimistic. Each row is one run of 1,200 slots. In each, all 300 members
delivered the same gapless batches with increasing time, and all 360,000 (slot, member) pairs were served within the slot.

| Commit | p50 | p99 | Worst member's p99 | Longest gap | CPU per member per slot | RSS at start, middle, end | Loopback bytes per slot |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `1cf0d6d`, the first that ran | 96.8 ms | 291.7 ms | 331.0 ms | 664 ms | 9.27 ms | 24.2, 26.5, 26.7 MB | 1.35 MB |
| `7a8f986` | 67.7 ms | 151.2 ms | 157.4 ms | 630 ms | 5.04 ms | 23.8, 25.7, 25.9 MB | 1.23 MB |
| **`adf0ba4`** | 74.9 ms | **125.0 ms** | 132.9 ms | 586 ms | 5.42 ms | 23.1, 24.3, 24.5 MB | 1.23 MB |

The first two missed 150 ms, so the baseline already includes the first steps of [round-latency.md](round-latency.md).
The certified time was 68 ms (p50) and at most 123 ms behind the machine's clock at first delivery.

After each run, the coordinator and 98 others were killed: 10 batches followed in 5 s. With 101 killed there was none in 5 s, and
the round was reported as `leaderless` with the reason `no_quorum`. Batches resumed 3.7 to 4.3 s after those 101 were restarted.

The simulator passed seeds 1 to 10,010 at 4 to 31 members and 8 seeds at 300 on `7bf7c86`, which has the baseline's engine.
