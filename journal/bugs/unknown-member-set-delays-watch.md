# A partner's unknown member set delayed a watch by 5 s

Found by a model testing the watch's second stream.

- **How it showed:** after a failover, a partner sent a certificate of a member set that does not exist, and withheld its handovers. Both clients waited one request timeout.
- **Cause:** during that wait a watch read no stream, and the first node has no such handover.
- **Fix:** after 50 ms the watch also opens a stream to the first node. If that delivers the valid next certificate while the member set is still unknown, the watch takes it and leaves the partner.
- **Rejected:** leaving the partner on the first node's denial, or on a batch that it serves outside a stream. A lagging first node could then end every honest fetch without advancing the watch.
- **Tests:** `client.PartnerWithUnknownMemberSetDoesNotDelayWatch`, "a partner that names an unknown member set" in `verifier/test/failover.test.ts`.
- **Cost:** one more stream during such a wait. Each such partner still costs 50 ms and a connection.
