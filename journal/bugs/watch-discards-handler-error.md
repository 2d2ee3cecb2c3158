# Go's Watch discarded the handler's error

Found by a model testing the clients.

- Symptom: the handler failed for the last batch of a member set, and `Watch` went on with the next batch instead of returning the error.
- Cause: while it waited for a partner's handover, `fetchEventHandovers` delivered the first node's batch. If the partner's event verified afterwards,
  `verifyWithHandovers` dropped that call's error, and the next delivery overwrote `fatalErr`. `ErrInconsistentHistory` could be lost likewise.
- Fix: `verifyEvent` returns `fatalErr`. The TypeScript watch is a generator and yields nothing during a fetch, so it is not affected.
- Test: `TestWatchReturnsHandlerErrorDuringHandoverFetch`.
- Cost: none.
