# A ready joiner cannot vote at its handover

Found by a model testing member changes.

**How it showed.** One of five members was down, and a joiner with a copied directory replaced another. The new set had a connected quorum, and certified nothing.

**Cause.** A joiner without a restart marker needs `q` witnesses, but its readiness counted as one of the `q` that a change needs.

**Fix.** The query for its readiness says whether the other ready members are a quorum. If not, a node or signer without a marker declines, and the change stays pending.

**Rejected.** Requiring that quorum for every joiner would block an admission to four members while one is down, which a joiner with a marker completes.

**Tests.** `sim.ChangeWaitsUntilJoinerWithoutMarkerHasWitnesses`, `signer.ApplicantHasMarkerOnlyFromKeygen`.

**Cost.** Such a joiner signs about a period later, once the members' own signatures have arrived.
