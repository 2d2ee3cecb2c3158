# The two verifiers disagreed

Found by a model testing the audit tools.

| The second verifier | Cause | Fix |
| --- | --- | --- |
| refused the output of `--with-handovers` as `--handovers`, and handovers that a checkpoint file covers | It read the file as one ordinary document. | `verifyHandoverFile` follows the Go rules. |
| refused a file of over 16 MiB with one document on each line | The format page lacked the larger limit. | Both state 256 MiB. |
| loaded a checkpoint file with a changed start time, and then accepted a false slot | Only the network id covers the start time, and it had no genesis. | The file carries the genesis set. One without it needs the genesis. |

- **Rejected.** Still loading a file without the genesis set by itself: a forger would remove the key.
- **Tests.** `TestVerifiersGiveExpectedVerdictsOnHandovers`, `verifier/test/checkpoint.test.ts`.
- **Cost.** A checkpoint file is about twice as large, and commit 4b3e426 refuses the new key.
