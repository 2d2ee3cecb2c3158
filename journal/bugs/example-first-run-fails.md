# The Python and Java examples failed at a pruning gateway, or beside another run

Found by a model testing the examples.

- **How it showed:** a first run stored `first_batch`, which the gateway then pruned, so every later run got 410. Two overlapping runs left a ledger that never completed. The Python example sent its token to `http_proxy`.
- **Cause:** a new ledger was saved at the oldest batch, nothing locked it, and `urllib` honours that variable.
- **Fix:** a new ledger is saved once it has reached the present, and starts again if its first batch is pruned meanwhile. Both lock the ledger. Python uses no proxy.
- **Test:** `check_payments_file` in `.ci/steps/gateway-examples` has the lock and the proxy. Only the original reproduction covers pruning, which needs 2,400 batches.
- **Cost:** a first run that is killed repeats its replay.
