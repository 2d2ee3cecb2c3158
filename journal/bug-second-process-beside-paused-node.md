# A second process votes while the first is paused

Open. Found by a model testing restarts. The first process was stopped with SIGSTOP for 2.5 to 4 s. A second one reached `voting` in 34 of 34 runs.
After SIGCONT both voted for up to 0.2 s, and in 11 runs the first halted. No run convicted the member.

**Cause.** Only a signed answer to its probe halts a process, and a paused process signs nothing.

**Test.** `sim.KnownIssueSecondProcessVotesWhileFirstIsPaused`.
