# A damaged gateway identity was loaded

Found by a model reviewing the gateway's files.

- **How it showed:** a changed bit in the record made the gateway sign a new, active one, so a superseded gateway lost its rank. One in the member made it call its directory foreign.
- **Cause:** `identity` had no checksum.
- **Fix:** it is a checksummed record. A file of a5c6ce3f is still read, must have the TLS key of its record, and is replaced at the first start.
- **Test:** `gateway.EachChangedByteOfIdentityStopsStart`, and `gateway.ReleasedDirectoryOpensWhole` for the earlier format.
- **Cost:** none.
