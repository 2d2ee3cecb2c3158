# The examples paid twice after their firm had got another member id

Found by a model testing gateways with real processes.

- **How it showed:** an example was killed after a post. The firm replaced its owner key by leaving and joining, and the next run made all 50 payments final again.
- **Cause:** keys belong to a member id. The joiner's gateway claimed to know all keys since batch 1, and the ledger did not store its id.
- **Fix:** a gateway whose admission has also removed a member refuses a `first_attempt_batch` from before it. The examples store the id before their first post. At a gateway with another id they read the stream, post nothing, and exit with the step to take.
- **A gap,** found by a model testing the fix: a lost ledger passed no `first_attempt_batch`, and paid again. A new ledger now passes 1. A firm that really is new then creates its ledger as after a `key-expired`.
- **Rejected:** that floor for every joiner, whose application may rightly pass an earlier batch. Requiring the field at such a gateway, which would refuse each new firm that omits it.
- **Test:** `gateway.JoinerRefusesRetryOfFirmThatItMayReplace`, which failed without the fix, and the step `gateway-examples`.
- **A second gap,** found by a model reading the fix: a retry without `first_attempt_batch`, or after two separate changes, was final again. A gateway now takes a former member with its own name for its firm. It then requires the field, with a batch after that removal. Test: `gateway.FirmThatRejoinsUnderItsNameRepeatsNoEntry`, which failed without the fix.
- **Cost:** such a firm needs the field for good, as after a lost disk.
- **What remains:** under another name, the gateway has the inputs of a new firm's. Requiring the field of every joiner that replaces a member would refuse the requests of new firms that follow the released manual, as in `replacing_all_members_stops_stream`, and would still miss two separate changes. Test: `KnownIssueFirmThatRejoinsUnderAnotherNameRepeatsEntry`.
