# A member on a disk snapshot contradicted its votes

Found by a model testing restarts with four processes. One honest member was restored from a snapshot, and one liar claimed the same old state.
Twelve batches got two certificates. With no liar, a restored member skipped a round in which it had committed, and was accused.

## Cause

If no quorum of others was voting, `AdvanceRecovery` trusted the vote log after four periods and `q - 1` replies. A snapshot's log looks intact,
and `q - 1` others need not include an honest member that saw the lost votes.

## Fix

A log is *unconfirmed* unless it matches a digest in tmpfs, which the signer rewrites before it returns each signature. A member with an
unconfirmed log needs replies from `q` others, and must reach their rounds, before it signs anything. Once every batch with an open seal is above
its horizon, it logs the horizon as its floor, which confirms the log. So does `recover`. `keygen` writes the marker of the empty log.

The first version overwrote the marker whenever another log was opened. A mistaken start on an old disk then left the right disk unconfirmed too.
The marker now stays until the old log signs in a round in which the right one could still sign.

Suppose that the member held a certificate of round `r`. At least `q - 1` others signed it. Those and `q` repliers are drawn from `n - 1` members,
so they share `2q - n`, which is over `f`. One of them is honest and has an intact log, which restarts it in round `r` or later.
The member therefore reaches a round `R` of at least `r`. Its lost commit votes are in rounds up to `R`, and its other lost votes in rounds up to `R + 1`.
It signs only skip votes in `R` and `R + 1`, and nothing below. If a commit certificate holds a lost vote, the same count shows that `R` is above that round.

## What remains

One conflict is left: a skip vote in `R` against a lost commit vote in `R`, if no replier has left `R`. With `f` liars besides, it can fork the chain.

No rule avoids it and also resumes after a power loss everywhere. Let half of the honest members prepare in `R`, and let the liars deny having done so.
In one history the power fails now. In the other, the liars first show a prepare certificate to this member alone, which commits and is then restored.
Its disk and all messages are equal in both. In the first, no prepare certificate can form, so `R` ends only if the honest members skip it.
`TestKnownIssueRestoredMemberSkipsUnwitnessedCommitVote` shows the conflict. The simulator's oracle excuses this one vote, where it used to excuse
any rolled-back member that was still recovering after four periods. Where the honest rest are a quorum, it now also rolls back a member beside `f` faulty ones.

A snapshot of memory restores the marker and the process too, which can sign before any clock or peer shows the gap. A marker also says nothing about votes on another machine.
[Stale machines](stale-machine.md) has the failed attempts and the argument.

## Rejected (reasoned, not built)

| Option | Why not |
| --- | --- |
| Inode numbers, change times, mount ids | A block device or file system snapshot keeps them, and some roll back while mounted. |
| A record of a clean shutdown | A snapshot of a stopped node holds it. |
| A restart counter that peers remember | A snapshot of a running node holds the current value. |
| `n - f - 1` replies | At `3f + 1` members it is the old rule. At `3f + 2` it includes a witness, but one member that is cut off with the prepare certificate then causes the remaining conflict. |
| `q` replies at every start | With one of four members down, a process restart would stall the cluster. |
| Replies from all | One dead member of 300 would block the recovery from a power loss everywhere. |

## Cost

One SHA-256 and one write to tmpfs for each vote, and one floor after each reboot. At 300 members the 200 honest others suffice.
At `3f + 1` and `3f + 2` members, a rebooted member waits for its operator while `f` others withhold their replies. The simulator plays that operator, only at those sizes and only for intact disks.

## Tests

`TestRestoredMemberWaitsForWitnessOfLostBatches` and `TestRestoredMemberDoesNotSkipRoundOfLostCommitVote` report a commit and a skip vote in one round without the fix.
`TestOnlyRebootNeedsQuorumOfOthers` and `TestWitnessesConfirmLogForLaterRestarts` pin the cost, and `TestMarkerConfirmsOnlyLatestLog` the marker.

[Abstentions](../decisions/abstentions.md) have since closed the skip of an unwitnessed commit vote.
