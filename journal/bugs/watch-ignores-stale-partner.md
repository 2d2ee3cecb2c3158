# A watch ignored the later batches of a stale partner

Found by a model testing both client libraries.

- **How it showed:** in an outage, a resumed watch got none of 20 batches that its partner served.
- **Cause:** the polls lacked `allow_stale`, so a stale partner refused them.
- **Fix:** both clients pass it. A model testing that fix found that a partner which has restarted in the outage refuses even so, so after a refusal they ask for the next batch by its number.
- **Test:** `client.WatchTakesLaterBatchFromStalePartner`, and its twin in TypeScript.
- **Cost:** none.
