# A restart or pause across a handover stalled a connected quorum

Found by a model testing restarts. A member that had once been rebooted was stopped during a handover. With one of four members down, it stayed in `vote_log_unconfirmed`.

**Cause.** Every rebooted log gets a floor, and a floor confirmed a log for no later set, because [retired keys](retired-keys-horizon.md) may have supplied it.

**Fix.** The marker holds the time of the floor. The log stays confirmed if the floor's set ended after that time and above the floor. A running process already applied that rule to its horizon.
Exempting every floor of an intact log (reasoned, not built) is unsafe: a snapshot rolls back `member.set` too.

**Test.** `guard.FloorConfirmsLogOnlyAcrossLaterHandover`.

**Cost.** Eight bytes in the marker. A floor within twice the time bound of the handover still needs witnesses.
