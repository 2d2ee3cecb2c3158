# The documented backup stored a linked key file as a link

Found by a model reading the manual.

**Symptom.** The backup held no keys.

**Cause.** `tar` does not follow symbolic links by default.

**Fix.** The command has `--dereference`.

**Test.** `docs.BackupStoresContentOfLinkedKeyFile`.

**Cost.** A restore creates a regular file.
