# Standing out for a silent gateway was reported as taking part

Found by a model integrating a firm from the manual.

- **How it showed:** a member without its gateway led 0 of 75 batches, while `laketon lottery` and `laketon_standing_out` said that it took part.
- **Cause:** both read only the stored setting.
- **Fix:** both include the engine's judgement at its last commit, and the answer gains `gateway_absent`. Only a voting node judges: a model testing the fix found that a standby, which signs nothing, always reported it.
- **Test:** `cli.EntriesOfDevnetGatewaysSurviveKillAndAreProved`.
- **Cost:** an older `laketon lottery` refuses that field while it is present.
