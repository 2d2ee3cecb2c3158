# A leaver's example could not bring its ledger up to date

Found by a model reading the examples.

- **Cause:** the Python and Java examples post before they read the stream, and exit on a dropped or refused entry. After the firm's removal, every run ended there.
- **Fix:** at a gateway in the state `left` they post nothing, read the remaining batches, and then name the first payment that is not settled.
- **Test:** the step `gateway-examples`, against a mock of such a gateway. It failed without the fix.
