# A healthy standby met two critical alerts

Found by a model testing the remote signer.

- **How it showed:** `LaketonQuorumLost` and `LaketonHistoryMissing` held for as long as a node was a standby.
- **Cause:** without links it counted no voter, and could not fetch the batches from before its start.
- **Fix:** a standby reports its holder's survey, and both rules exempt it. Its count of missing batches is true, and stays.
- **Tests:** `deploy/alerts_test.yml`, `signer/remote.StandbyAdoptsRequestLotterySettingAndQuorumMargin`.
- **Cost:** a holder with a standby surveys its peers every 5 s, as for a scrape.
