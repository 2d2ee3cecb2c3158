# The page reported false outages and gave false advice

Found by a model testing the status page.

- **How it showed:** a member that had left saw an outage, a frozen peer caused firewall advice, "Voting" stood beside a negative margin, and six tabs made a node unreachable. A receipt seemed to match any file beside it, and a bundle with "genesis" in its name blocked verification. The table kept an old reason, skipped batches, and stayed held after a touch.
- **Cause:** the page took the node's survey and its count of unanswered probes as facts about the network. Each tab's stream held one of the browser's six connections. A file's name selected its type.
- **Fix:** a node outside the member set shows no view of the voters. Peers that were linked but unable to vote in the last minute are subtracted from the UDP count. A margin that contradicts the state is not shown. An update that takes 1 s closes the stream. A verdict says that no file was compared. Only the exact name `genesis.json` marks a damaged genesis. The table starts again after a gap.
- **Test:** `web/test/advice.test.ts` and `web/test/files.test.ts`. The first test of the six streams waited only for new batches, and passed without the fix, because the page recovered after each 10 s timeout.
- **Cost:** with six visible tabs, an update can take a second. A recovering peer can hide the advice about a blocked one for a minute.
