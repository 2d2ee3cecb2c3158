# The default round after 981e2424

Commit fcdadbc5 (*new*) adds [rules for silent collectors and coordinators](../decisions/silent-collectors.md), steadier timeouts and one router for all sends.
A model that wrote none of them compared its default round with that of 981e2424 (*old*) on real processes.

No promise was violated in 28 runs. The new round was as good as the old one with lying collectors and on a healthy network, and the two series with silent members disagree.
**With 99 liars of every behaviour, its longest gap was longer in both pairs of runs: 3.2 and 3.3 s against 2.2 and 1.0 s.**

## Method

One otherwise idle virtual machine of 32 cores for each series. The commits alternated, old first, each with its own `laketon-lab` except in series 2.

```sh
# Series 1: three clusters at once
taskset -c 0-13 laketon-lab run collectors.json --seed SEED --out a &
taskset -c 14-25 laketon-lab run scenarios/peak-six-sites-silent.json --members 60 --duration 70s --seed SEED --out b &
taskset -c 26-31 laketon-lab run scenarios/pace-healthy.json --members 45 --duration 70s --seed SEED --out c &
# Series 2: seeds 1 to 3 at once, on 10 cores each, with the new clients and checker for both commits
taskset -c CORES new/laketon-lab run scenarios/peak-six-sites-silent.json --lab COMMIT/laketon-lab --members 60 --duration 70s --seed SEED --out d
# Series 3: alone
laketon-lab run scenarios/lying-members.json --duration 35s --seed SEED --out e
```

`collectors.json` has 27 liars, so that a quorum of 61 remains during each kill. Its seeds were selected to concentrate the liars:
14 and 13 of Frankfurt's 17 members (163523 and 54094), and 11 of Singapore's 12 (427753).

```json
{
  "members": 90, "seed": 1, "duration": "70s", "parameters": {"epoch_length": 16},
  "network": {"six_sites": true, "loss_share": 0.001},
  "liars": {"count": 27, "behaviours": ["silent_collector", "selective_collector", "false_complaints", "withheld_votes"]},
  "load": {"seals": {}, "phases": [{"time_requests_per_second": 200, "stamps_per_second": 200}]},
  "faults": [{"at": "15s", "every": "20s", "until": "60s", "action": "kill", "target": {"random": 2, "from": "honest"}, "duration": "3s"}],
  "expect": [{"min_served_share": 0.9}]
}
```

## Results

Each cell is old / new, and times are in ms. *Steal* is how long the virtual cores waited for the host's during the whole run, in seconds. A run has 140 slots, or 70 in series 3.

| Series | Scenario | Seed | Served, % | Missed slots | Wait p99 | Longest gap | Time request p99 | Steal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | lying collectors | 163523 | 100 / 100 | 0 / 0 | 347 / 165 | 755 / 600 | 1,180 / 1,049 | 27 / 4 |
| | | 427753 | 100 / 100 | 0 / 0 | 164 / 168 | 755 / 608 | 1,049 / 1,049 | 1 / 1 |
| | | 54094 | 100 / 100 | 0 / 0 | 183 / 164 | 618 / 598 | 1,049 / 1,049 | 1 / 1 |
| 1 | `pace-healthy` | 1 | 100 / 100 | 0 / 0 | 87 / 82 | 572 / 560 | 770 / 770 | 27 / 4 |
| | | 2 | 100 / 100 | 0 / 0 | 78 / 80 | 545 / 548 | 770 / 770 | 1 / 1 |
| | | 3 | 100 / 100 | 0 / 0 | 78 / 76 | 560 / 545 | 770 / 770 | 1 / 1 |
| 1 | `peak-six-sites-silent` | 1 | 100 / 100 | 0 / 0 | 218 / 254 | 568 / 575 | 1,081 / 1,081 | 27 / 4 |
| | | 2 | 100 / 100 | 0 / 0 | 183 / 206 | 564 / 582 | 1,081 / 1,081 | 1 / 1 |
| | | 3 | 100 / **99.36** | 0 / 0 | 180 / **384** | 537 / 591 | 1,081 / 1,081 | 1 / 1 |
| 2 | `peak-six-sites-silent` | 1 | 100 / 100 | 0 / 0 | 241 / 230 | 602 / 598 | 1,114 / 1,114 | 151 / 101 |
| | | 2 | 100 / 100 | 0 / 0 | 261 / 224 | 613 / 605 | 1,114 / 1,114 | 151 / 101 |
| | | 3 | **97.30** / 100 | 0 / 0 | **702** / 228 | 903 / 611 | 1,147 / 1,114 | 151 / 101 |
| 3 | `lying-members` | 1 | 91.28 / 91.28 | 3 / 4 | 2,201 / **2,807** | 2,154 / **3,208** | 2,163 / 2,294 | 73 / 30 |
| | | 2 | 97.88 / **92.89** | 1 / 5 | 819 / **2,784** | 1,029 / **3,306** | 1,016 / 2,064 | 10 / 3 |

Both commits missed the wait limit of `pace-healthy` (70 ms) in every run, and the time request limit (1,100 ms) in series 2. Each missed the limits on served share and wait once with silent members.

## Open

- The longer gaps in `lying-members` were not traced, and two pairs do not establish a regression. The new runs had less steal, so the host does not explain them.
  Liars coordinated 8 and 4 rounds of the old runs, and 7 and 6 of the new ones. The new liars also have more behaviours in their code. Repeat with more seeds, and read the rounds of the longest gap with `--log-level debug`.
- With silent members, the new p99 was higher in all three quiet pairs and lower in all three pairs of series 2. That series changed the lab and also had much more steal, so it does not clear the new round.
- The old round served every slot with lying collectors too, and no run recorded whether a member bypassed its collectors. These runs show no harm from that rule, but neither its gain nor that it was triggered.
- 140 slots cannot show 99.9%.
