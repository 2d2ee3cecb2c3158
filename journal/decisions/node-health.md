# Knowing who can vote

## Problem

A node with a full disk answered `/readyz` with 200, and so did one whose clock read 1970. The quorum margin counted links: it showed +2 while
three of seven members were frozen and rounds had stalled. The upgrade rule, to restart only while the margin is above 0, could therefore stall a cluster.

## A node's own state

The engine does not know about disks or other clocks, so the node adds three reasons to its state. They use the existing state `recovering`,
because clients of 0fbfac0 refuse an unknown state.

- `vote_log_full` starts at the signer's refusal. Starting at the first failed archive write would be earlier, but the node still votes until its log
  is full, and the margin would be too low. That failure has its own metric and alert.
- `vote_log_slow` is evaluated by the reader of the status, because a sync that never returns produces no event.
- `clock_offset` cannot rest on the median of 31 sampled peers: with 99 of 299 skewed one way, about 2% of samples have a Byzantine majority (computed).
  A node whose median is beyond the bound asks every peer, and is not ready once more than `n - q` of the fresh answers are too.

The monotonic clock is `CLOCK_BOOTTIME`. Go's own stops during a suspend. A jump of the wall clock alone cannot tell a suspend
from a step of the time source, which the engine treats differently. So a jump only prompts the system call, as does each new second.

## The other members

| Option | Messages a node handles, 300 members (computed) | Verdict |
| --- | --- | --- |
| Signers of recent certificates | 0 | A certificate holds one quorum, often the same, so the margin would read 0. |
| The coordinator publishes whose anchors it got | under 1 a slot | A Byzantine coordinator would decide everyone's alerts, and an anchor needs no disk. |
| Heartbeats from all to all, every 5 s | 60 a slot | Several times the messages of a member's round on one host, and up to 5 s old. |
| **Ask when someone looks** | 0; about 460 for each scrape of all nodes | Kept. |

A scrape asks the members outside the latest certificate, those whose last answer was bad or is missing, and 16 signers in rotation, for the state of their archives.
It waits up to 1 s, so the value that an operator reads before a restart is about a second old at most. At one scrape in 15 s on every node, that is 15 messages a slot.
A Byzantine member can claim that it votes; nothing short of needing its vote shows otherwise.

After two periods without a certificate, and then at doubling intervals, a node asks 8 peers, and everyone if most of those are silent. The first version always
asked everyone, which puts 180,000 messages into the retry that would end the stall. A node is isolated if the members that it does not hear from are a quorum.
Counting links alone misses a link that is up and delivers nothing.

## The log

The voting loop wrote its log lines itself, so a full pipe stopped rounds. Lines are now formatted by the caller and written by one goroutine from a queue of 1 MiB.
With a full pipe, four nodes certify 20 batches in 10 s. Queueing `slog` records instead would format their values later, while the caller may change them.
Making the descriptor non-blocking would change it for every process that shares the pipe, and does nothing for a file.

## Seals

A seal is written when it is verified, and synced at shutdown. A sync for each seal would add a third to the two syncs of a slot. The page cache covers a kill,
and after a power loss the leader's vote log still holds the seal. The checkpoint was no place for seals: it is written every 16 batches, and a seal is open for 2.
