# A restored backup took entries without asking enough peers

Found by a model reading the rule for `sole_gateway`.

- **How it showed:** a firm moved to a second gateway, which crashed with a pending entry. A backup of the first, restored by the manual, was `ready` although no peer had told it of the second. It needs one peer to catch up, so the peers that it reaches in time must lie, have lost their records, or run a5c6ce3f.
- **Cause:** the backup has `sole_gateway`, which the original had deleted before its report.
- **Fix:** the manual's restore deletes that file. The gateway then refuses entries until enough peers have answered.
- **Rejected:** binding the file to its inode or change time. A snapshot keeps both, and has the inputs of a restart after a crash.
- **Test:** `gateway.RestoredBackupAmongEarlierPeersKeepsOrder`. No code changed. With the file the gateway is `ready`, and the order holds because the application first posts again what the stream has not shown, as after every old disk.
- **Cost:** a restored gateway refuses entries while too few upgraded peers run, unless peers of a5c6ce3f accept its record or it has `--abandon-earlier-gateways`.
- **The test failed in about one run of eight.** Its mock of a5c6ce3f passed overlapping lists of records to the present handler, which answers the second with the stored records, and so named the crashed gateway. The mock now serializes them. No assertion changed.
