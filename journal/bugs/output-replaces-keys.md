# Commands destroyed key files

Found by a model testing the operator's commands. The model that fixed it found the last three rows by reading every write.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `export --out` and `checkpoint --out` replaced a key file. | They replaced any file. | `atomicfile.OutputKind` replaces only an empty file or one of the same kind, and no block device. |
| `laketon-lab check --out` could too. | The same. | The same. |
| A `vote_log_file` that named the owner key erased it. | The configuration knows only its own paths, and a short file counted as a truncated log. | A file with data, but neither a log's size nor its magic, is refused. |
| 16 concurrent runs of `members rotate` kept 9 of their 16 keys. | Each read, extended and replaced the file. `keys encrypt` does so around a prompt. | They lock the key file's directory. |

- **Rejected.** Refusing every existing file breaks the scripts that renew a bundle or a checkpoint file.
- **Tests.** `TestOutputFlagReplacesOnlyFileOfSameKind`, `TestOpenLogFileKeepsFileOfAnotherKind`, `TestConcurrentRotationsKeepEveryKey`, and for `laketon-lab check` the end of `TestRunKeepsPromisesUnderLiesAndFaults`.
- **Cost.** A vote log that has lost both its size and its two superblocks must be deleted before the node starts.
