# A damaged key file passed `check`, and its node reported `voting`

Found by a model testing the operator's tools. With one changed digit in `vote_seed`, no vote of the node was valid, but it counted in the quorum margin.

Only the identity key was compared with the member's record. Node and signer now compare all three keys, so the node reports `keys_missing` and `check` fails.
The node still starts, so that it picks up a restored or rotated file. A [joiner](joiner-with-damaged-seed.md) compares them before its readiness.

Test: `cli.DamagedVoteSeedIsReportedUntilTheFileIsRestored`.
