# A lagging node reported voting

Found by a model testing the freshness of answers.

- Symptom: with its inbound peer traffic 2 s late, a node reported `voting` and `/readyz` 200, while it signed no certificate and answered 503 `catching-up` for the latest batch.
- Cause: the survey's catch-up set `IsCatchingUp`, but not the state.
- Fix: a voting node that advances 8 batches within one catch-up reports `recovering` with `catching_up`. A shorter one would also occur after each batch at a long round trip.
  Its health reports and its part in member changes still follow whether it would sign.
- Test: `TestLaggingNodeReportsRecoveringAndCanVote`.
- Cost and limits: such a node reports `voting` for its first 7 batches, 3.5 s by default.
