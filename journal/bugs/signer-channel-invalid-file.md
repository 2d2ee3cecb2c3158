# An invalid certificate file blocked new connections to the signer

Found by a model reading the signer.

**Symptom.** A reconnection failed while a file was truncated or a key pair was half replaced.

**Cause.** Both ends read the files for each connection and kept no previous value.

**Fix.** Each end keeps its last valid key pair and, independently, its last valid trusted certificates, and logs the error.

**Test.** `config.InvalidChannelFileKeepsPreviousValue`.

**Cost.** An emptied or deleted file withdraws no certificate from a running process.
