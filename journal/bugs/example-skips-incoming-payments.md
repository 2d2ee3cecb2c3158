# The Python and Java examples skipped incoming payments

Found by a model integrating a firm from the manual.

- **How it showed:** a run without a new payment of the firm read no batch, and left a balance of -100 instead of 400. An empty file was refused.
- **Cause:** the loop ended once the firm's own payments were settled.
- **Fix:** it also reads through `applied_batch`, and saves the ledger once a second instead of for each batch.
- **Test:** `.ci/steps/gateway-examples`.
- **Cost:** none.
