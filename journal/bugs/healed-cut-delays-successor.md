# A cut that had long healed delayed the member's next process by 6 s

Found by a model testing restarts on real processes, at e28eb862.

**How it showed.** A member was cut off for 5 s. Minutes later it stopped cleanly and started without its marker. It reported `previous_link_open`, and voted after 6.4 s instead of 0.9 s.

**Cause.** The transport named the unreachable process for ever, so the registrar took that process's next close for another cut.

**Fix.** The transport names it for 10 s, which exceeds the 8 s after which a process that is still cut off stops signing.
Clearing the name when the process links again was rejected: the registrar needs it at that moment, to make the process the owner again.

**Test.** `TestUnreachableProcessIsReportedForLimitedTime` in `internal/transport`.
