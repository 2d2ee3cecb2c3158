# A voter with a slow clock can blame the network

Found by a model reading [the fix for postdated headers](../decisions/every-scenario.md#a-postdated-header-is-no-disagreement-of-clocks). Open.

**Symptom.** In a simulated bare quorum with packet delays of 50 or 100 ms, a member whose clock was 400 ms behind reported `network_delay` in some rounds. With a correct clock it reported no failure. With the default delays, lags of 0.4 to 3.8 s gave no `network_delay`.

**Cause.** A coordinator postdates a late header by up to its allowance, so a header that is under 2.25 s ahead of the voter's clock has two explanations.

**No fix.** The earlier rule, which used the voter's own allowance, blamed correct clocks in 8 of 16 runs. Consulting the peers' clock samples was not attempted.

**Test.** `sim.KnownIssueSlowClockReportsNetworkDelay`.
