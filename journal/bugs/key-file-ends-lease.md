# Reading an encrypted key file ended the holder's session

Found by a model testing a key rotation at a signer.

- **How it showed:** the holder lost its session, and logged that the key file lacked its keys.
- **Cause:** the signer decrypted the file on the goroutine that reads the session, so heartbeats went unanswered.
- **Fix:** those calls have a goroutine of their own in each session.
- **Test:** `signer/remote.SlowKeyFileDelaysNoOtherCall`.
- **Cost:** that goroutine.
