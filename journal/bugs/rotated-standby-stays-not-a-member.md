# A new standby without genesis keys stays `not_a_member`, although its signer has every handover (open)

Found by a model testing the signer with real processes at 107d4fe6. It shows at 26c1d5de too, and needs no liar.

**How it showed.** A second `members rotate` had removed the genesis keys from the signer's key file, and the signer had restarted. No member listened at its genesis address, and there were no `bootstrap_addresses`.
A new standby reported `not_a_member` after 60 s, beside a voting holder. It started with one rotation, without the signer's restart, or beside a port that showed a certificate.
By reading, a firm that has joined after the genesis is affected too.

**Cause.** `awaitAdmission` calls `addSignerHandovers` only through `FetchHandovers`, which returns first if no port shows a certificate.

**Why it is not fixed.** There was no time for a fix and its testing, and none was attempted.

**Test.** `KnownIssueStandbyWithoutGenesisKeysIgnoresSignerHandovers` in `internal/signer/remote`. It rotates once, removes the genesis keys itself, and stops the members instead of moving them. Its control shows that the signer has the handover.
