# Stamp trees and carrying

A time answer must be provably younger than its request, a coordinator must not be able to keep a member's requests out,
and neither may cost the voting loop much. The busiest of 300 members gets about 1,600 requests a slot.

## What makes an answer fresh

The first plan was one tree of the clients' leaves. It has a hole: a client that repeats a nonce, or stamps a known
digest, gives a lone request a predictable root. A lying coordinator could put that root into a header, have it prepared,
and let it be certified after an outage; the node would then answer a later request with an old time. So every tree
has a random leaf, drawn at the cut. The simulator's clients all use one nonce for that reason. The leaf also hides digests from peers.

## Cost of a cut

| Leaves | One tree at the cut | Groups of 128, built by the request that fills each |
| --- | --- | --- |
| 1,600 | 1.2 to 1.6 ms | 0.06 to 0.41 ms |
| 16,384 | 16 to 32 ms | 0.23 to 0.76 ms |

`BenchmarkCutTree`, three alternating runs at idle priority on a saturated machine; the first column sets `groupLeafCount` to 2^20.
In a quieter moment the groups took 0.04 and 0.13 to 0.15 ms. A receipt has three paths instead of two. In return a
left-out group needs no rehashing, a group's requests wake on one channel, oldest group first, and they share their encoding:
0.7 µs a receipt against 6 to 10 µs for the general encoder (`BenchmarkEncodeReceipt`, 4 members).

## When to cut

A fixed lead of 100 ms adds 100 ms to every answer on a LAN, and is still too short for a member whose clock is 200 ms slow
and 30 ms from the coordinator: it would be carried forever, at 600 messages a slot. The lead now starts at 50 ms, grows by 50 ms
with each miss up to 300 ms, and loses one step in 256 hits. `TestSlowClockNeedsNoLastingCarrying` shows that member
being carried at first and not afterwards. The test first used a LAN, and carrying did not stop. The likely cause is the simulator's
jitter, which lets a reserve's certificate overtake its path, as a TCP link does not; the test now has no jitter.

The root was at first fixed for the whole batch. In a run of 300 processes on an overloaded machine, 13 batches were certified in 30 s
and none of 600,941 requests got a receipt; a batch that outlasts the timeout covers only requests that have expired. A member now
cuts again for the anchor of each retry, and keeps its last eight cuts, because a header of an earlier round may still be repeated.

An engine with nothing pending sets no timer for the cut. The first leaf wakes it.

## Load

`time-requests-load` on 300 processes, with other jobs at idle priority. "Before" has the first version of carrying and a limit of 8,000 requests a second for each node.

| | Before | After |
| --- | --- | --- |
| 20,000 a second: requests answered; p99 | all 601,011; 737 ms | all 598,969; 688 ms |
| p99 wait, against idle | 174 ms, 99 ms | 184 ms, 72 ms |
| 100,000 a second: missed slots of 30; p99 of a refusal | 0; 3.2 s | 2; 2.8 s |

A refusal costs about as much as an answer, because nearly all of both is `net/http` and system calls; the handlers are 14% of the profile at
16,000 requests a second. So a thread now admits 5,000 a second, and an overloaded node on a shared host takes more threads. That has not made
refusals quick in this test. When the rate jumped, the load generator used 19 of the 32 cores and the machine spent 58% of its time in the kernel,
probably opening connections; the generator's own delay counts in the latency. HTTP/2 cost 179 µs a request against 135 µs for HTTP/1.1 at 3,200 a second,
so it saves descriptors, not time. [request-overload.md](request-overload.md) continues this.

## Carrying

In the first version a member broadcast a root over its pending groups after any two misses, and every carrier audited. That was unstable.
When rounds run late no root is sent ahead, a third of the members miss each header, and their broadcasts, replies and audits
(600 messages each) keep the rounds late. Four machines did not recover from one paused coordinator, and the overloaded run above missed 47 of 60 slots;
this mechanism is the inferred cause of both. Now:

1. When a round is failing, a member sends a new root to the next coordinator at once. `TestFailedRoundsCauseNoCarrying` loses the first
   proposal of every batch and sees no carry request.
2. A member that is left out asks 12 random members, who do not audit. If all 300 do so, that is 7,200 messages.
3. It asks everyone, with an audit, only if that has failed and a coordinator certified the batch without a root that it was sent before the slot.
   A late cluster cannot meet this condition.
4. A coordinator that keeps a member's certificates later than the next slot, and also withholds every path, escapes the third step.
   So a member also asks everyone after five consecutive headers that were on schedule (recent, first round, next slot) and covered
   none of its requests. A late cluster has no such run. The member's first requests may time out before that;
   `TestMemberWithLateCertificatesIsCarried` requires a receipt within 3 s of the timeout, and fails without this step.

- Only one honest carrier is certain to hold a path, because the selected anchors and the prepare votes may overlap in one honest
  member. So in the third step every carrier replies.
- A root is carried for up to three batches. A coordinator that delays the member's certificate could otherwise split the carriers between two batches.
- A claim of having been left out cannot be checked, since a coordinator can withhold the path of a root that it included. The
  cost is bounded instead: one leaf and one reply for each peer and batch, and one checked proof for each peer and root.

With 99 liars that claim so in every batch, that is still about 18,000 replies a second, sent in the middle of the slot. Replying with some
probability would lose the one certain carrier, and the claim convicts nobody, so the cost stays.

A slow coordinator that also withheld paths defeated carrying in 29 of 40 runs at 4 and 7 members. The first guess was a gap in the steps above.
The trace showed carriers that audited, held their path and returned nothing. When a certificate arrives after the next cut is due, one call of the engine
commits and cuts, and the pool discarded the committed batch's trees at that cut. It now keeps them until it has handled the commit: 0 of 40.
The defect needed no liar. Any member whose certificate was that late lost the batch's receipts, which probably contributed to the overloaded runs above.

The simulator runs the real pool under eight combinations of censoring, delaying and withholding coordinators at 4, 7 and 31 members,
and no request of a voting member reaches its 2.8 s timeout. Without the carrier's audit, or without the audit's check of the stamp roots,
the first seed fails. With the first version, on 25 processes with 8 liars (`time-requests-censored`, 64 s), all 5,521 requests were answered, with p99 1.41 s.

## False requests

One member could claim in every batch that it was left out, and require an audit. Waiting for the coordinator's own copy of the proposal does not close that: a request
that arrives just before the slot makes an idle member cut its root late, an honest coordinator proposes without it, and the member audits.

| Option | Verdict |
| --- | --- |
| A quota for each requester | Not built. One request in a batch suffices, and 333 members can take turns. |
| Keep cutting on time for a while after any request | Not built. A lost root would still cause an audit. |
| Audit only after a coordinator has left out the carrier's own root | Chosen. A carrier that gets a path answers the request anyway. |

`TestFalseCarryRequestsCauseNoAudit` sweeps 40 requests across the slot, for 30 members in three regions without loss: 2 audits without the rule, none with it.
A member whose root misses two proposals in a row still audits an honest coordinator. A censored member waits one batch longer, within its timeout in every simulated combination.

The first version forgot that it had been left out after any path, or a batch without a cut. A coordinator that withheld all paths and delayed certificates then
made a request time out, because the path from an audit reset the rule. Only a path that comes with a proposal does so now.

With 333 false requests in a batch, the pool's tree and encoded replies take 2.2 to 2.4 ms (`BenchmarkFalseCarryRequests`, three runs on a busy host), which is 0.5% of a core.
The 1,332 frames a second that carry them were not measured on real processes; at 16 µs each they would be 2%.
