# An observer ignored a raised `wait`, and streamed its history as new after a slow start

Found by a model testing observers on a slow network.

| Symptom | Cause | Fix | Test in `internal/observer` |
| --- | --- | --- | --- |
| At a one-way delay of 800 ms, an observer answered no time request, even with `wait=15s`. | Its sources dropped each root after 2.6 s, and a new root started again. | While any request has a raised wait, roots are relayed with the latest deadline. | `TestRelayPassesOnRaisedWait` |
| With one silent source, a subscriber of the first 5 s got every batch from 1. | After 2 s the observer reported a stall instead of a catch-up, which fixed the stream's position. | It is catching up until it has stored a source's latest batch. The first fix also accepted batch 0 from an observer that was itself starting. | `TestObserverIsCatchingUpUntilSourceHasAnswered`, `TestObserverIsCatchingUpBehindStartingObserver` |
| With `allow_stale`, a restored observer denied a batch that it had delivered. | Nothing kept it from answering. The first fix trusted any source's latest batch, though that may lag, and missed batches from the stream. | It denies a batch only once it has been current. | `TestObserverDeniesBatchesOnlyAfterItWasCurrent` |

A source with old batches that was itself catching up [still ended the catch-up](observer-behind-restarted-source.md).
