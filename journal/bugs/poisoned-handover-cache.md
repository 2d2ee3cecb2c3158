# A refused document corrupted the handover cache

Found by a model testing the audit tools.

- **Symptom.** After one refused `verify`, commands refused every honest node, and `stamp --with-handovers` printed a handover that no node had.
- **Cause.** The client compared one cached handover with the node's, and trusted all before it. A member set's hash does not cover the header that named it, so real handovers can follow a false one.
- **Fix.** The client fetches every handover. The cache saves only the signature checks of identical bytes.
- **Rejected.** Saving the cache only after success: a false handover can verify.
- **Test.** `TestRememberedHandoversNeverReplaceThoseOfNode`. It replaces a test that required the skipping.
- **Cost.** A command without `--handovers` or `--checkpoint-file` downloads and parses all handovers.
