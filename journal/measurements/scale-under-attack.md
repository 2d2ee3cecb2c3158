# 1,000 members with 333 liars

## Problem

On the 60 machines of the reference network, `scale-thousand-liars` served 4 to 9%, and the last proof took 25 to 32 s against the promised 10.
A machine holds 17 members. Its tunnel takes over a core, and saturates near 20,000 packets a second. While the liars withhold their votes, all 667 honest members are needed, so one overloaded machine fails the round.

## Wrong guesses

- *Evidence frames.* They were the most frequent kind, 88 for each member and slot. But a later run had only 21, and served 5% too.
- *The floods.* With 30 frames a second from each liar in place of 200, 9% were served and proofs took 32 s.

## What the traces and profiles showed

**The search for invalid shares.** The members with late proofs were collectors, and one pass of such a node's voting loop took up to 2.6 s. In its profile, 3.3 of 4.75 s went to the search.
With about 70 forgers among 667 shares, all 16 sums are invalid, and every share is checked singly. The prepare, commit, skip and complaint tallies each did that at the same time, on four goroutines each, and went on after their round had ended.
The evidence machine bisected the same forgers' late votes in one step.

A collector now runs one job at a time. A job clears one block of 64 shares in order of signer, and offenders leave all tallies. With three tallies of 199 shares, a quarter of them invalid, that is 323 sums against 651. One tally alone costs more, 247 against 217.
The evidence machine bisects only up to the first invalid share. The same collector then spent 0.3 of 4.6 s on such checks.

**A flood that follows the coordinator.** Next, about 20 honest coordinators in a row proposed 0.4 s or more too late, because each was sent up to 67,000 datagrams a second until it had expelled the flooders itself.
Skip certificates stayed quick, so the [cap on the wait for a proposal](../decisions/pacemaker.md) stayed near 0.4 s, and no batch was certified for 18 s. The cap now begins with the eighth attempt, as does the one attempt in eight without it.
A flooder is also expelled after a burst of 75 datagrams in place of 180. The two changes ran together, so their gains are not separated.

**Proofs one by one.** On the three slowest machines, proofs that the median member had after 6 s took 10 to 15 s. A reader now verifies eight with one final exponentiation: 0.8 to 0.9 ms each against 1.4 to 1.8, in three runs of each benchmark.
The runs on machines do not show a gain.

## Runs of `scale-thousand-liars`

The liars draw their behaviours from the batch number, which start-up varies. So no two runs had the same attack, and a last proof under 3 s may only mean that no conflict needed claims. The first five runs had traces on.

| Build | Machines, seconds | Served | Longest gap | Last proof | Busiest node: cores, MB |
| --- | --- | --- | --- | --- | --- |
| `6c672a2`, checked without two machines' histories | 60, 35 | 8.0% | 13.3 s | 24.8 s | 0.37, 143 |
| the same with floods of 30 a second | 60, 35 | 9.4% | 20.8 s | 32.2 s | 0.43, 166 |
| bounded searches | 60, 35 | 4.3% | 18.6 s | 12.3 s | 0.30, 162 |
| and the later cap and the smaller burst, as in `062cb7a` | 60, 40 | 5.0% | 11.1 s | 2.5 s | 0.29, 136 |
| `feb29b1` | 197, 60 | 34.5% | 3.8 s | 1.9 s | 0.40, 138 |
| `746cacf`; one machine's clock was up to 4 s behind | 60, 60 | 5.5% | 24.7 s | some missing after 62 s | 0.25, 170 |
| proofs in batches, as in `dd168a3`; clocks up to 1.1 s ahead | 60, 40 | 4.3% | 14.5 s | 12.5 s | 0.27, 144 |

An earlier attempt on 200 machines began 40 s late and without one machine, and is not counted. The two with the most steal were then left out.

**The last two runs failed further checks.** A script kept setting each machine's clock from a round trip through the tunnel, which is wrong while that is overloaded. The nodes logged the offsets above. The checker takes each machine's clock as true, and orders events by it.
The first run failed `progress`, `time_bound` and `gapless_streams`, the last of them at a member of the machine that was behind. That machine's proofs came after up to 40 s; why some were missing was not established.
The second failed `time_answers` three times, by 80 to 120 ms, at clients on two machines that logged offsets of up to 540 and 690 ms, and `gapless_streams` once, with two events apparently in reverse order. Neither was repeated with steady clocks.
Clocks should be set only before a run.

`proved_convicted` failed in both runs of 60 s. A header convicts two members, so over about 230 cannot be convicted within 60 s even at full pace.

## Other rows

- `evidence-no-quorum` at 1,000 members took 9.9 s on `746cacf` and 13.3 s with proofs in batches. In the latter, the late proofs did not exist until 10 to 13 s after the heal, and then reached everyone within 1.6 s.
  Each needs the link between its two witnesses. With 17 members on 4 cores, a node redials 35 peers a second, so one pass over its 665 dead or separated peers takes up to 19 s.
  That fits the delay, but was not tested by switching the pacing off. A node with its own machine has none.
  The rate's floor wrongly counted only one machine's members. It now gives 50 a second there, which has not run on machines.
- The sizes from 100 to 600, and the healthy runs, are from `746cacf`. The storm and the overload ran with the changes of `062cb7a`.
- `pace-silent-both-losses` at 300 members is no slower: 206 / 249 ms, against 220 / 274 and 228 / 299 before. A run just before it served 48%, while one machine's clock was still 2 s behind.
- A coordinator of 300 healthy members uses 0.22 to 0.28 cores, with a flat profile: a quarter reads datagrams, a fifth is the scheduler, and a sixth sends. Reading in batches every 2 ms gave 0.23, and was not kept.
- Under request overload the busiest member is offered about 16,000 requests a second, which with acknowledgements is more than its tunnel carries. It used 0.94 cores. Nothing was changed; [request-overload.md](../decisions/request-overload.md) has the attempts.
- With a paused coordinator, every `not-included` came from the paused member itself. Those requests arrived up to 0.5 s before its pause of 2 s, and their timeout of 2.6 s ended before a header covered them.

## What breaks next

1. **Each new coordinator learns the liars anew.** Neither a flood nor an invalid share can be proved to another node. On 197 machines, a new coordinator's passes took 100 to 300 ms, it was replaced, and its successor began from nothing: 121 of 230 rounds failed.
   Untried: a coordinator that reads datagrams only from the members whose shares were in the last certificate until it has proposed.
2. **The coordinator's network.** The lab's flooders stop when their link is closed. Real ones need not, and only a filter upstream helps then.
3. **Traffic within the budgets.** Liars sent each honest member up to 220 false carry requests and conflicting votes a slot, more than its honest traffic. Proved liars kept their links; [they no longer do](../decisions/budgets-by-role.md).
4. **Audit responses.** Each liar may fetch one in every round, by computation 0.9 Gbit/s from a coordinator. An honest member may need one in every round too, so no limit was added.
5. **Convictions**, at two a header.

## At 992dd19

On 60 machines without loss, and with clocks that were set only from undelayed replies: 1,000 healthy members had a p99 of 243 ms. `evidence-no-quorum` took 5.0 s at 600 members and 8.9 s at 1,000,
against 13.3 s before the fix of the redial rate. With liars, 600 members served 76% and had all proofs in 2.8 s; 1,000 served 7% and took 13.3 s. No check of time failed.

## The runs with stepped clocks, reconstructed

19 members with 6 liars of every behaviour ran for 60 s on one host, while honest clocks stepped by -4 s, 1.1 s and 0.6 s and the checker's clock stayed steady. No check failed.
The same history was then checked with the instants of four members shifted for 8 s, as an unrecorded step of their machine's clock shifts them.
A shift of -4 s failed `time_bound` and `gapless_streams`, and one of 1.1 s failed `gapless_streams`; both also failed checks of leaderless reports.
So the checker's own clock suffices to explain those two failures. Those of `progress` and `time_answers` were not reproduced in either way.
