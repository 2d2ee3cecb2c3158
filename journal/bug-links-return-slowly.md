# Links return up to 8 s after heavy loss (open)

Found by a model testing rounds on an emulated network. Batches resume within a few seconds; only the last links are late.

**Cause.** A handshake that began during the loss sits in TCP's backoff for up to 20 s. Its dialer makes no other attempt, and holds the peer's fresh connection back.

**Failed attempt.** During a handshake, the socket got a keep-alive of 1 s and a `TCP_USER_TIMEOUT` of 2 s and four round trips. That ended a handshake whose
packets were all dropped, in a unit test. After 20 s of 75% loss among seven processes, the last link still took 1.1, 5.0, 11.8, 8.6 and 11.9 s, which is no better.
3.5 s after a heal, handshakes were still idle on both connections of one pair. `waitForOwnDial`, the deferrals and the handshake budget, which the
quicker failures use up sooner, are the suspects. The change was undone.

**Not tried.** A second dial beside a stalled one, where the first handshake to finish wins.
