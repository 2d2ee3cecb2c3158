# Links returned up to 8 s after heavy loss

Found by a model testing rounds on an emulated network. Batches resumed within a few seconds; only the last links were late.

**Cause.** A handshake that began during the loss sat in TCP's backoff for up to 20 s. Its dialer made no other attempt, and held the peer's fresh connection back.
Established links sat in backoff too: some were still silent 9 s after the heal.

**Fix.** A handshake counts as stalled after 1 s if it has lost a packet, and otherwise after 4 s. The first one continues in the background, in case the path allows no quicker one,
and the dialer goes on. A second is aborted only if it has lost a packet, so a paused peer gets two connections in 20 s. `TCP_RTO_MAX_MS` bounds the backoff at 3 s.

**Failed attempts.** During a handshake, the socket got a keep-alive of 1 s and a `TCP_USER_TIMEOUT` of 2 s and four round trips. After 20 s of 75% loss among seven processes,
the last link still took 1.1 to 11.9 s. The first version of the second dial also added four round trips, and took up to 4.1 s. `ss` showed why:
the kernel had measured 2 s on a path of 20 ms, across a retransmitted SYN.

**Tests.** `transport.LinkBeforeStalledHandshakesTimeOut`, `StalledHandshakeCanStillYieldLink`, `UnansweredHandshakeGetsOnlyOneConcurrentDial`, `RetransmissionBackoffIsBounded`.

**Cost.** One more connection for each unlinked peer, and a needless handshake where one takes over 4 s. Above a round trip of 3 s, TCP sends data twice.
Linux before 6.15 lacks the option, so there an established link stays in backoff until it recovers or the monitor closes it.
