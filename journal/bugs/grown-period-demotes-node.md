# A longer period sent a new client's digests to a partner

Found by a model testing stamp deadlines.

- **How it showed:** after the period had grown to 4 s, Go clients with deadlines of up to 3.2 s demoted their healthy first node.
- **Cause:** the time after which a node counts as silent came from the period of the genesis.
- **Fix:** like the other default timeouts, it is computed again after fetching that node's handovers.
- **Test:** `client.GrownPeriodDoesNotDemoteHealthyNode`.
- **Cost:** one request for handovers when a stamp request with a deadline has taken 1.55 s, at the defaults.
- **Test crash:** see [its own entry](expired-timers-crash-race-detector.md).
