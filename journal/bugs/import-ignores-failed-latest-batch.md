# One failed request made `import` copy nothing and succeed

Found by a model testing the operator's commands.

**Symptom.** It printed "complete up to batch 53" while the source held 94.

**Cause.** The evidence survey discards the error of the latest batch, so the member's own latest batch became the target.

**Fix.** The request is made up to three times, and falls back to earlier batches. `import` copies those, and exits with 1 if it ends below the batch that a source reports.

**Test.** `observer.ImportNeedsLatestBatchOfSource`.

**Cost.** A source that lies about its batch makes `import` exit with 1 until it is left out.
