# A firm that was removed while down never learned its entries' outcome

Found by two models, testing the gateway and following the manual.

- **How it showed:** a running gateway stayed `ready` after its node returned as a non-member, and acknowledged more entries. After a restart it stayed `catching-up`, and answered 503 to every lookup.
- **Causes:** the watch looked for a removal only at its start; peers refused a former member after 64 batches; and its node fetches no certificates that it has missed.
- **Fix:** a watch without certificates polls the handovers. Peers serve a former member, under its last key, the batches up to its handover, and the gateway gets missing certificates from them. Until it has read its last run's batch, it answers stored final keys and lists its queue as `undecided`.
- **Rejected:** deciding from a sealed state, which names no keys; and `dropped` after a timeout.
- **Test:** `gateway.FirmRemovedWhileDownLearnsOutcomeOfEachEntry`, `chain.WatchReportsRemovalThatNodeDoesNotStream`.
- **Cost:** a new status in the API. A former member's leaked last key reads the stream up to its handover, while peers retain that. It no longer reads the 64 batches after it.
