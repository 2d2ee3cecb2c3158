# Oversized requests crashed a gateway

Found by a model testing a gateway's limits.

- **How it showed:** 32 bodies of 8 MiB that listed empty objects ended in `out of memory` under 8 GiB.
- **Cause:** 2.8 million elements were decoded before they were counted, and the limit counted only the bytes on the wire.
- **Fix:** decoding stops at element 4,097. A request reserves three times each byte as it is read, and 512 bytes for each entry, and keeps that until the queue has let go of its entries. At most four proof requests hold a batch.
- **Test:** `httpapi.DecodingStopsAtEntryLimitAndAtMemoryLimit`. The limit on proofs has none.
- **Cost:** 10 bodies of 8 MiB fit at once, instead of 32. A chunked request no longer reserves 8 MiB.
