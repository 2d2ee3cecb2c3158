# A seal lag of 1 missed slots that `genesis` promised

**Found** by a model testing the accepted parameters on real processes.

**Symptom.** At a round trip of 265 ms, 7 to 17% of the slots had no batch and 70% of the immediate seals were void. `genesis` printed full pace up to 300 ms.

**Cause.** The limit assumed three trips for a batch. A lag of 1 chains no anchor, so it takes four, and the seal a fifth before the next opening. The default lead put that opening before the certificate's arrival.

**Fix.** With a lag of 1, new parameters need a round trip of at most 0.36 periods, and at most 0.9 together with the lead. The default lead respects that. Stored networks open as before.

**Cost.** A stored network beyond those limits must meet them with its next change of parameters.

**Test.** `config.SealLagOfOneLimitsRoundTripAndLead`.
