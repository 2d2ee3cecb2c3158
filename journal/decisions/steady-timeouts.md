# Timeouts that cover the tail

## Problem

With a third absent, a phase lasts as long as the second-longest stall among the others. The phase timeout follows the second largest of 8 samples, so about one phase in five exceeds its estimate.

1. **False depositions made the tail.** If `f` liars complain, a sixth of the members complete a complaint certificate. It races the prepare certificate, and the repeat then times out too. One simulated batch took 3 s.
2. **Real failures were detected slowly.** The same stalls make timers late, which [extends every deadline](overload.md#the-scheduling-delay) by up to 0.75 s a phase.

## Rules

None applies on a local network, where the coordinator collects the commit votes and could cause each of them.

| Name | Rule |
| --- | --- |
| memory | The phase timeout of a deadline is at least the longest of the last 128 commit phases, up to half a period. |
| doubling | It doubles, up to 0.6 periods, while a prepared header awaits its repeat. |
| prompt complaints | Late timers do not delay a complaint in a batch's first three attempts, unless one of the last 16 batches outlasted its slot. |

## What failed

- **Prompt complaints that also ignored the backoff.** The backoff alone covers delays that no sample shows. With prepare votes that take 330 ms, the cluster then never stopped deposing coordinators: `sim.ClusterTooSlowForItsTimeoutsSettles`.
  By itself, without the memory, that version served 92.5% instead of 97.8% under false complaints, with a gap of 9.9 s.
- **Doubling on a local network.** With syncs of 200 ms, `sim.SlownessThatAllMembersMeasureDeposesNoCoordinator` had two failed rounds.
