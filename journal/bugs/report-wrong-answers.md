# The service report omitted files, hid releases and charged a stop to a coordinator

Found by models testing the operator's tools.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| `--out` lacked the files that were passed. | Only the downloads were saved. | It saves both. | `cli.TestReportShowsStoppedMemberAndClockOffsetAlsoOffline` |
| 15 liars made an honest release `unknown`. | An observation kept 32 releases. | It admits two for each member. Earlier releases refuse a record with over 32. | `observing.TestClaimedReleasesDisplaceNoOther` |
| One liar added unknown hours. | One observer made an interval count. | It needs over `f`. | `observation.TestByzantineObserversMoveNoCellOutsideHonestRange` |
| A planned stop of 25 s became one coordinator's wait. | A new process counted its wait from the last batch before the stop. | The time before the start is a pause, which the report omits. | `trace.TestTimeBeforeStartCountsAsPauseOfEveryBatchDueInIt` |
