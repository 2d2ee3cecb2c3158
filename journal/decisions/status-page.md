# What the status page reads, and who measures it

## Problem

The page should show which members are absent and how long the wait is. Certificates alone give neither.

- A healthy coordinator asks exactly a quorum to vote. In a run of 300 processes with five killed, each of the 16 listed certificates had
  200 signers. A grid drawn from the signer bitmap would have shown 100 absent members instead of five.
- A certificate carries its slot's start, but not its arrival. The browser's time of arrival includes the browser's clock error,
  which can be many times the wait itself (a median of 46 ms in that run).

## Options

Only the chosen one was built.

| Option | Assessment |
| --- | --- |
| Absent means "in none of the last N bitmaps" | A member in reserve need never be asked, so no N separates the two. |
| Estimate the browser's offset from round trips | It adds an error and a network hop, and the plot is empty when the page opens. |
| Read `/metrics` | It has counts and a histogram, but no member and no single slot. |
| Add arrival times to the `certificate` event | A verifier refuses a key that it cannot derive from `encoded`. |
| **One unsigned route, `/v1/overview`** | The node reports its links and the waits that it already computes for its histogram. |

The voting loop pays one small allocation and one atomic store for each batch. All else happens on a request's goroutine.
The answer is a full snapshot, 31,946 bytes with 300 members and about 64 waits, so the page needs no logic for missed updates.

Proofs are fetched when the set of accused changes, not taken from the event stream: a node ends its streams after a fork, which is when
its proofs matter most.

## The verifier

The first verdict at 300 members took 2.4 s in headless Chromium 156 on an AMD EPYC that was also running the cluster (one run).
That includes verifying the genesis. So the verifier runs in a worker, which is loaded (131 kB, against 13 kB of page script) only with the first document.

A verifier that the node serves cannot protect against that node. The page says so, and names the genesis in every verdict, because a
genesis that was dropped and refused leaves the previous one in use.

## The bundle is committed

`go install` cannot run a generator, so the alternatives were Node.js as a build requirement or untyped source without the verifier.
The cost is that each change to `verifier/` needs a rebuild. CI rebuilds the bundle and fails on any difference.

## Stale data, moving rows and a second browser

The page took its latest batch from the event stream and its badge from polling, so a silent stream froze the batch under Voting. A timeout on the stream
cannot tell that from a stall, and `EventSource` hides keep-alive comments. The polled status now decides: the page fetches the certificate that the status names,
and marks the table when the stream lacks that batch for 1.5 s.

The table was rebuilt on each update, and 24 of 30 clicks missed. Keeping each row's element preserves the focus, but a row still moves every 500 ms.
So the table also holds while the pointer or the keyboard focus is in it.

Lookups use the TypeScript client in the page's worker, so the page has no rule of its own about instants or seals.

Playwright drives Debian's unmodified Firefox over WebDriver BiDi. Version 1.66 sends a command that Firefox ESR 153 lacks; 1.60 works, so both browsers share one suite.
At 300 members the tests use the real API server with a signed, generated history, because 300 processes need 16 cores.
