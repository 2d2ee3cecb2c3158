# `import` stored a forged history after an honest source's failures

Found by a model testing `import` through proxies, without a pin in `member.set`. The honest source sent three 502s or one HTML page. The other source had retired keys, and omitted its handover at first or had none. Its history was stored, twice with exit status 0.

**Cause.** [The first fix](import-ignores-unanswered-source.md) refused only a chain that was visibly longer than the failed source's. An invalid answer counted as an answer, and excused its source from supplying a batch.

**Fix.** Nothing is stored until every source has sent valid handovers, and a latest batch that the longest chain verifies. Only the stored or pinned history excuses a source: it must contradict handovers of that source that verify from the genesis on, or exclude its latest batch.

**Tests.** `observer.ImportStoresNothingUntilEverySourceHasAnswered`, `observer.ImportDoesNotSkipSourceAfterInvalidAnswer`, `observer.OnlyPinnedHandoverRefutesLaterBatchOfItsMemberSet`. `observer.ImportAcceptsSourcesThatLackHandovers` is the control.

**Late handovers.** That fix was incomplete, as a model testing `import` found with one outdated page of handovers from the honest source. Verifying its latest batch fetched the real handovers into a copy that was discarded, so the forged batch or handover of a source listed first was stored. Those handovers now enter the comparison, and every latest batch is verified again, in at most three passes. If no source served the pinned or lost handovers for the comparison, the import also accepts none afterwards. Tests: `observer.ImportComparesHandoversFetchedForLatestBatch`, `observer.ImportRefusesPinnedHandoverServedAfterComparison`. `observer.ImportStoresHandoversFetchedForLatestBatch` is the control.

**Cost.** One failing or faulty source blocks the import until it is repaired or omitted. Each source gets two more requests, and after an invalid answer its handovers are verified from the genesis on. Late handovers repeat the two requests. The import must be repeated if they arrive in all three passes, or if the pinned one is late at every source.

**Limit.** If neither `member.set` nor an honest source has the handover that retired the keys, nothing distinguishes a forged continuation from the real one.
