# The examples paid twice after their firm had got another member id

Found by a model testing gateways with real processes.

- **How it showed:** an example was killed after a post. The firm replaced its owner key by leaving and joining, and the next run made all 50 payments final again.
- **Cause:** keys belong to a member id. The joiner's gateway claimed to know all keys since batch 1, and the ledger did not store its id.
- **Fix:** a gateway whose admission has also removed a member refuses a `first_attempt_batch` from before it. The examples store the id before their first post. At a gateway with another id they read the stream, post nothing, and exit with the step to take.
- **A gap,** found by a model testing the fix: a lost ledger passed no `first_attempt_batch`, and paid again. A new ledger now passes 1. A firm that really is new then creates its ledger as after a `key-expired`.
- **Rejected:** that floor for every joiner, whose application may rightly pass an earlier batch. Requiring the field at such a gateway, which would refuse each new firm that omits it.
- **Test:** `gateway.JoinerRefusesRetryOfFirmThatItMayReplace`, which failed without the fix, and the step `gateway-examples`.
- **A second gap,** found by a model reading the fix: a retry without `first_attempt_batch`, or after two separate changes, was final again. A gateway now takes a former member with its own name for its firm. It then requires the field, with a batch after that removal. Its test failed without the fix.
- **Cost:** such a firm needs the field for good, as after a lost disk.
- **A third gap:** under another name, the gateway has the inputs of a new firm's. It now takes every member that was removed before or with its admission for its firm, which also deleted the comparison of names. Test: `gateway.FirmThatRejoinsRepeatsNoEntry`, whose two cases with another name failed without the fix.
- **This reverses the rejection above.** A new firm that omits `first_attempt_batch`, or passes 1, now gets `key-expired` at its first request in a network that has had a removal. That is loud and loses nothing, while the alternative pays twice silently, and the producers always pass the field.
- **Also rejected:** refusing only a key and data that a removed member has made final. A joiner replays just 1,200 batches, so older retries would still pass.
- **That rule was wider than needed,** as a model found in its review. At the upgrade it refused every request of a running member that omits the field or passes 1, and it counted removals from before the network had gateways.
  A data directory of an earlier release now keeps that release's rule, and such removals count for nobody. Tests: `gateway.DirectoryOfEarlierReleaseKeepsItsKeyFloor` and `gateway.RemovalBeforeGatewaysSetsNoKeyFloor`.
- **The invariant:** a queue takes a new key only with a `first_attempt_batch` after each batch in which its firm may have made entries final under another id.
- **Rejected:** ending the rule at the member's first final entry, after which a second application or a lost ledger would pay twice. Applying it only to admissions in format version 3, which leaves new networks of version 2 open.
- **What remains:** a firm that rejoined under another name before the upgrade has only the earlier release's protection, until it replaces its data directory. A firm that joins under a second id before its first is removed is two members at once. A producer never moves between member ids, but an application that does so by hand pays twice.
