# A partner's late handover blocked the first node's stream

Found by a model testing the watch's second stream.

- **How it showed:** after a failover, a partner that answered `/v1/handovers` 4.5 s late stopped both clients' watches, although the first node had every certificate.
- **Cause:** a watch fetched handovers only from the sender of the event, and reads no stream meanwhile.
- **Fix:** while it waits for a partner's handovers, it polls the first node every 50 ms. One request would not do, because the first node may get the handover later than the partner.
  Go now keeps the first result of verifying an event again, since the evidence decoder returns each proof only once.
- **Tests:** `client.WatchTakesHandoverFromEarlierNode`, "a watch takes a handover" in `verifier/test/failover.test.ts`.
- **Cost and limits:** up to 20 requests a second to the first node during that wait, and pages that both serve are verified twice. A member set that does not exist needed [another fix](unknown-member-set-delays-watch.md).
