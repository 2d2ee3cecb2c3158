# An observer behind a restarted source streamed history as new

Found by a model testing chained observers.

**Symptom.** An observer and its source, another observer with old batches, started together. A stream without a start position began at the batch after those.

**Cause.** Any stored batch of a source ended the catch-up, and a source that was catching up had the status of one in a stalled network.

**Fix.** The status has the field `catching_up`. Only a source without it ends the catch-up, and so does being current. The observer asks such a source again every second, because in a stall no event marks the end.
Refusing every stale source instead would keep an observer catching up throughout a stall.

A model then showed the same symptom with a member behind a partition, which has caught up as far as it knows and answered first. So the catch-up also lasts until every source has answered or failed once (`observer.ObserverIsCatchingUpUntilEverySourceWasAsked`).

A model showed that one faulty source could then prolong the catch-up in a stall for minutes, with a high batch and a slow 503 for each probe, and a silent one by two timeouts. A source now counts as asked 5 s after its status, or once its query for handovers has timed out (`observer.FaultySourceDoesNotProlongCatchUp`).
The price: beside a source behind a partition, an honest one that is slower than that no longer keeps the observer catching up.

**Tests.** `observer.ObserverIsCatchingUpUntilRestartedSourceHasCaughtUp`. It and `ObserverIsCatchingUpUntilSourceHasAnswered` also require that the catch-up ends.

**Cost.** Behind members that have all restarted without a quorum, the observer stays catching up as they do. A source of an earlier release omits the field, and is judged as before.
