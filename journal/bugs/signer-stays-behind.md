# A lagging signer stayed behind in a stall

Found by a model reading the code, and reproduced only with a proxy that withholds certificates from the signer. Three connected members of four certified nothing in 60 s.

**Cause.** A node resent missing certificates only with the next new one, and asked for a refused skip vote only once.

**Fix.** If a reported lag lasts ten periods and 5 s, the node reconnects. The new lease sends the certificates and starts a recovery.

**Test.** `signer/remote.LaggingSignerCatchesUpInStall`.

**Cost.** A node whose signer cannot catch up reconnects at that interval.
