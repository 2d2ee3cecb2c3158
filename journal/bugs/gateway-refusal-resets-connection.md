# A gateway's refusal of a large body was a connection reset

Found by a model integrating a firm from the manual.

- **How it showed:** Python's and Java's standard clients got a reset instead of 413 or 401, and retried without end.
- **Cause:** those two refusals did not read the body.
- **Fix:** every refusal first reads up to 128 MiB of it.
- **Test:** `httpapi.RefusalFollowsWholeBody`.
- **Cost:** the answer follows the upload.
