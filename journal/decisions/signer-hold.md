# A remote signer holds the commit vote

## Problem

No certificate may exist before the honest median clock has reached its time. A node that holds its own commit vote keeps that promise, but a
compromised node with an honest signer would count among the `f`. The signer must withhold the signature. It must also log the vote at once,
so that the sync stays off the wait, and its ordered calls must go on: a chained anchor is signed during the hold.

## Options

These were compared by reasoning; only the last was built.

| Option | Defect |
| --- | --- |
| Sleep in the ordered worker, as for an early prepare vote | It blocks anchors and certificates for up to the lead. |
| Defer the response of the signing call | The hold counts as a slow vote log, and can outlast the 5 s timeout of a call at long periods. |
| Refuse, and let the node ask again at the header's time | It adds a round trip to the wait, and more if the two clocks differ. |
| Log and refuse; a second call waits outside the queue | One more call a slot. The release costs one one-way trip. |

The decision is in the guard, on every request for a commit vote. It keeps no state for the hold, so a repeat, a restart and a new lease need no rule.
The time comes from the header of the guard's own prepare certificate; a node that withholds the header gets no vote.
The waiting call ends after 500 ms and asks the guard again, so a clock step or a lost lease is noticed.

## Check

`TestNodeThatAsksEarlyGetsNoCommitVoteBeforeSignersTime` runs nodes whose clocks are 700 ms ahead of the signer's. It fails when the guard's comparison is disabled.
