# A watch returned to a faulty stream

Found by a model testing the clients and observers.

- Symptom: 8 of 134 batches were void behind a proxy that held back the first node's events.
- Cause: the failback tested only a lookup.
- Fix: both clients return only after a probe stream has delivered a timely certificate.
- Test: `TestWatchReturnsToFirstNode`.
- Cost and limits: one more request every four periods while away from the first node.
- A [second stream](trailing-first-node.md) has since replaced the probe.
