# A timed run of `segmentlog.FuzzOpen` failed without an input

Seen once by a model, which lost the message. It is no fault of the product.

- **How it showed:** 60 runs of 15 s passed. Of 45 runs of 1 s with 8 workers on busy cores, one failed with only `context deadline exceeded`, and wrote no input.
- **Cause, by reading Go's `internal/fuzz`:** at the end of `-fuzztime`, the coordinator suppresses the deadline's error only if its derived context has ended too, and that can be later.
- **Fix:** none is needed. `-fuzztime` with a count, such as `100000x`, sets no deadline.
