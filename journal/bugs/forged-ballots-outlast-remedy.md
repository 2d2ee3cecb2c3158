# The remedy for a forgery left the forged ballots

Found by a model testing the documented remedy on real processes.

**How it showed.** A node had followed retired keys to a higher member set number than the real one, and had been a witness there. Its operator deleted `data/`, `member.set` and the vote log, as the manual said.
The node voted again, but its reservations counted for nobody. A bare quorum stalled, and so did four running members after one reboot.

**Cause.** `votes.ballots` outlasts the vote log by design. It held ballots of the forged set, which no real witness accepts, so no member could pass them.
The restart marker likewise kept the forged position, so that the new log was never confirmed after a restart.

**Fix.** The manual, the known issue and the node's log now name all `votes.*` files and the marker. The node already counts as a lost disk.
It does not drop implausible ballots by itself, because a node that lags behind the real handovers would then forget real ones.

**Test.** The tester's run, with these steps, resumes the bare quorum and the rebooted member. No automated test covers the wording.
