# The Python and Java examples settled a truncated amount

Found by a model integrating a firm from the manual.

- **How it showed:** the writer had flushed `p2,3,25` of `p2,3,2500000`, and 25 became final. The next run reported nothing.
- **Cause:** a line counted without its line feed, and the ledger kept only a count of settled lines.
- **Fix:** an incomplete line waits. The ledger keeps a checksum of the settled lines, and the stream's data is compared with the file. The ledger is locked, and a byte order mark or blank line is accepted.
- **Test:** `check_payments_file` in `.ci/steps/gateway-examples`.
- **Cost:** a file without a final line feed has its last payment ignored, with a message.
