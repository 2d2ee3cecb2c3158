# Batches without a seal lower the capacity (open)

Found by a model that [measured the seal hold](../decisions/seal-hold.md).

- **How it shows:** if no leader seals, six simulated sites with slow machines serve 90% without London.
- **Cause:** a batch without a seal holds back the second after it for 0.7 periods.
- **Fix:** the hold now ends with the seal. A shorter hold would void seals that take 250 ms.
- **Test:** `sim.KnownIssueUnsealedBatchesLowerCapacity`.
