# Keys stayed readable in a support bundle, a temporary file and a FUSE mount

Found by a model testing the operator's tools.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A `--log` kept an owner key and the given passphrase. | The redactor knew no owner key, and learned the passphrase only from a decryption. | It reads the passphrase by itself, and redacts every seed field. | `support.TestBundleHasDiagnosticsAndNoSecret` |
| A killed `members rotate` left the keys in clear text, also after `keys encrypt`. | Nothing removed a temporary file. | Each command that locks the key file removes them. | `cli.TestKeyCommandsRemoveKeysOfKilledCommand` |
| A key file of mode 0755 was accepted on any FUSE mount. | The execute bit was taken for FAT. | The mount's type decides. `fuseblk` still hides its format. | `atomicfile.TestOnlyFATMountsLackModes` |
