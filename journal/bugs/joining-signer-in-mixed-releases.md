# A joiner's signer stalls a network of mixed releases

Found by a model testing member changes. Open: `guard.KnownIssueJoiningSignerStallsMixedReleases`.

Three of four members, one of them on commit 4b3e426, admitted a fifth with a remote signer. Batches stopped at the handover.

**Cause.** A signer without a marker [needs `q - 1` round reports](unconfirmed-joiner-stops-network.md), which earlier releases do not sign.

No fix was built. Needing no reports would rest on the signer's clock alone. Declining readiness needs each member's release, and a joiner has no links yet.
Upgrading the members, starting the missing one or `recover` on the signer should each end the stall (reasoned, not run).
