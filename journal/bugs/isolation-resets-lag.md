# A lagging node was ready again after an isolation

Found by a model testing the freshness of answers.

- Symptom: after each interruption of a delayed link, `/readyz` was 200 for up to 1.5 s while the latest batch got 503.
- Cause: an isolated node does not count as catching up, so its snapshot reset `lastCurrentBatch`.
- Fix: an isolated snapshot keeps `lastCurrentBatch`.
- Test: `TestIsolationDoesNotResetTheLagOfANode`.
