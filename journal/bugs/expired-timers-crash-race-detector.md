# Expired timers crashed the race detector

Found by a repeated run of the tests of `internal/client` under `-race`, which once ended with SIGSEGV in the detector.

- **Cause:** Go 1.26 runs a timer that is created expired in a synctest bubble at once, on a race context that the whole bubble shares. Two at once corrupt it.
- **Shown by:** a program without any project code, in which eight goroutines of one bubble loop on `<-time.After(0)`. It ended in a failed internal check of the detector in two of two runs of 6 s, and did not with 1 ns. The SIGSEGV itself did not repeat.
- **Fix:** the client's timeouts, hedges and sleeps, and the tests' delayed answers, create no expired timer. Programs outside a bubble were never affected.
- **Tests:** `client.ElapsedTimeoutCreatesNoExpiredTimer` and `ZeroHedgeDelayCreatesNoExpiredTimer` force the cause. The crash itself depends on chance.
