# One liar holds a signer's new node, although the signer has the members' addresses (open)

Found by a model testing the signer with real processes at 107d4fe6. It is a regression of 17c0f112: 26c1d5de started after 11 s.

**How it showed.** All members had moved since the genesis. A firm's node died, a handover passed, and the firm started a node with an empty `data_dir` at a new address, without `bootstrap_addresses`.
One genesis address showed the handover's certificate without its page. The new node took the lease, and had no API and no vote after 60 s.
An honest waiting joiner at that address had the same effect. Without that port the node was current after 0.3 s.

**Cause.** While the node [waits for a shown handover](flood-hides-handover-of-few-ports.md), `addSignerHandovers` takes only handovers from the signer, which lacks this one.
The shared page with the members' signed addresses is read in `runServices`, after the wait.

**Why it is not fixed.** There was no time for a fix and its testing, and none was attempted. The tester proposed to pass the address records of the shared page to `listedSources`.

**Test.** `KnownIssueLiarHoldsNewNodeDespiteSignerAddresses` in `internal/signer/remote`, with a control without the liar. It does not check the lease.
