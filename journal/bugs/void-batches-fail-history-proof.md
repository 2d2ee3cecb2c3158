# A long run of void batches made honest history proofs invalid

Found by a model testing [the longer bundles for entry proofs](entry-proof-not-linked.md).

**Symptom.** After 300 void batches behind a handover, a node that had lost its handovers could import from no honest node: "the bundle of batch 32 has over 256 certificates".

**Cause.** A bundle of one batch had gained up to 7,200 certificates, but observers and `import` still refused more than 256.

**Fix.** Their limit now follows the exporter's. A parameter that asks for the longer bundle was rejected: released programs that link an entry proof would not send it.

**Test.** `observer.HistoryProofMayIncludeLongRunOfVoidBatches`.

**Cost.** A faulty source can send 7,456 certificates for each proof. An observer of an earlier release still refuses such a bundle, and must be upgraded.
