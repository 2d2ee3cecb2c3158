# A second process votes while the first is paused

Fixed by [log nonces](../decisions/log-nonces.md). Found by a model testing restarts. The first process was stopped with SIGSTOP for 2.5 to 4 s. A second one reached `voting` in 34 of 34 runs.
After SIGCONT both voted for up to 0.2 s, and in 11 runs the first halted. No run convicted the member.

**Cause.** Only a signed answer to its probe halts a process, and a paused process signs nothing.

**Failed attempt.** Peers delayed a member's new link while its old one was open. A standby's takeover looks the same to them, and went from 1.0 to 6.1 s, against a target of 3.

**Not tried.** The same with a flag on the wire that exempts lease holders. A shorter pause limit than 5 s, after which the first process would recover again; that turns every hiccup of a busy host into two lost rounds.

**Test.** `sim.SecondProcessWaitsWhileFirstIsPaused`.
