# Frames of single nodes above 384 members

## Problem

With [group collectors](group-collectors.md), the busiest of 1,000 healthy members handled 3,047 frames in a slot, and the coordinator of 3,000 handled 7,024.
With 333 liars on 125 machines of 40,000 packets a second, 80 to 90% of the slots were served.

All figures are from `TestPace`, one run each, which costs 2 to 25 minutes. They cannot show 99.9%. Its report now lists what the busiest node sent and received, by kind.

## Causes

- The healthy maximum was a leader: two copies of its ticket and its seal, each to 999 members.
- One late proposal at the start made members send their anchors directly for 32 periods or more.
- Under the cap, the liars' own broadcasts come first. Carry requests and votes to every honest member are 300,000 frames in a slot, or about 250 ms of each shared machine's cap.
  The round then fails, and everyone falls back to the coordinator. It received 11,640 frames and sent 5,641, and so did its successors, nearly.

Wrong guess: audits. The simulator counted 200 requests a slot, but the coordinator answered 6 on average.

## Changes

They apply only above 384 members, except the last.

| Change | Effect |
| --- | --- |
| 1. Further copies of a ticket go to a sample of 32 | 1,000 healthy, 10 slots: the busiest node fell from 3,047 to 1,125 frames. No other change acts in that run. In 60 slots the maximum was 2,125, at a collector that announced a ticket. |
| 2. The anchors' bypass begins with 2 periods, and decays | 3,000 healthy: the coordinator fell from 7,024 to 2,227 frames. That run had all changes, but no anchor went directly. A leader's ticket and seal were still 6,117. |
| 3. Successors get skip votes only on a retry, and early anchors once | Not run alone. With 1, 2 and a first form of 4, the first successor's worst slot fell from 14,415 to 8,475 frames. |
| 4. No repeated anchor once the proposal is known, and no answer to one while TCP delivers the own copy | Not run alone. |
| 5. A direct anchor goes out once, and the bundles are its second copy | Alone, at 250 machines: a round that had failed in two runs while all liars were late succeeded. |
| 6. The simulator sends nothing on a link that an expulsion has closed, like the transport | Alone, at 125 machines: the first burst fell from 160,000 to 138,000 carry requests. That case still lost slots. |

The first form of 1 had no report from the sample. A burst of loss on the announcer's uplink would then have let a faulty coordinator pass over the ticket.
The repair now takes a round trip longer than a blind copy. The first form of 4 also ignored explicit requests, which a member sends when its vote needs the own copy.

## The packet cap

333 liars with every behaviour, 40,000 packets a second for each machine. Liars share the machines, and their packets count too.

| Members on a machine | Lies begin | Code | Slots | Served | Wait p99, ms |
| --- | --- | --- | --- | --- | --- |
| 8 | before the cap | before | 60 | 90% | 1,774 |
| 8 | before the cap | all changes | 40 | 95% | 891 |
| 4 | under the cap; the first coordinator lies | all changes | 40 | 97.5% | 762 |
| 2 | under the cap | without 5 | 40 | 100% | 140 |
| 2 | under the cap; the first coordinator lies | all changes | 40 | 100% | 242, in that coordinator's slot |

Where the liars' own packets fill a queue for longer than three phase timeouts, a round fails whatever honest members send.
Once, such a failure split the next round between skip and commit votes, which cost 1.6 s with no packet dropped.
[Performance](../../docs/performance.md#scale-under-attack) has the runs on the final code.

## Not changed

| Option | Why not |
| --- | --- |
| Tickets and seals through relays | It alone gets every slot below `n` frames, but makes the lowest-ticket and seal promises depend on the relays. A leader's ticket and seal are `2n` frames within about one period. |
| Fewer carry replies | A reply answers one request, so it amplifies nothing, but 333 liars get 210,000. A faulty coordinator can give a path to one honest carrier only, so any sample or rate limit weakens the censorship guarantee. |
| Claims through relays | A member received only 8 to 14 evidence frames in a slot, of about 100. |
| The coordinator asks for missing votes | In a burst all are missing, so it would ask everyone. |
| A stamp path in a datagram of its own | It would cut the coordinator's fan-out from about 3,000 packets to 1,000. There was no time to build it. |
