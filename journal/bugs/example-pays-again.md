# The Python and Java examples paid again after a lost disk

Found by a model integrating a firm from the manual.

- **How it showed:** with `data_dir` and the ledger lost, every old payment became final a second time.
- **Cause:** a new ledger passed the present batch as `first_attempt_batch`, which claims that its keys are new. The snippets of the manual did so too on a second run, or omitted the field.
- **Fix:** a ledger omits the field until the stream has shown its first payment, so a gateway that has forgotten keys refuses. From then on it passes its own position in the stream. The snippets store their batch before the first post. No client library fills the field in.
- **Test:** `.ci/steps/gateway-examples` covers a lost ledger. Only the original reproduction covers the loss beyond the replay, which needs 1,250 batches.
- **Cost:** a new ledger on a gateway that has forgotten keys needs a `first_attempt_batch` line from its operator.
