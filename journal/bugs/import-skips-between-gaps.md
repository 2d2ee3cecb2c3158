# `import` skipped the batches between two gaps of its source

Found by a model testing `import`.

**Symptom.** Repeated imports from the last copy of a history never fetched them.

**Cause.** A gap was requested only at its two ends.

**Fix.** When no source supplies an end, each is probed inside the gap in bit-reversed order.

**Test.** `observer.ImportCopiesBatchesBetweenGapsOfSource`.

**Cost.** Up to 4,096 requests for each gap that a source cannot fill, every ten minutes. In a longer gap the search goes on only while the gap exceeds the source's own count of missing batches, so a short run can be missed there.
