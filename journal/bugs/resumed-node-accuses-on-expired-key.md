# A resumed node accused on an expired key

Found by a model testing clocks and pauses. Nodes that were paused across a key's expiry served an uploaded proof on it for 0.4 s. Nobody was convicted.

- **Cause:** the 3 s in which a linked node would learn a later header included the pause.
- **Fix:** they start again after 3 s without a tick of the evidence machine.
- **Test:** `evidence.ResumedNodeAccusesNobodyOnExpiredKeys`.
- **Cost:** after a pause, an accusation on keys that may have expired waits up to 3 s.
