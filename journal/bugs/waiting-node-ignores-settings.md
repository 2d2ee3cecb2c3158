# A starting or waiting node ignored reloads and a setting, or died of SIGHUP

**Found** by a model testing the API and the start. A waiting joiner never reloaded its certificate and ignored `api_allow_cleartext_token`. SIGHUP killed a node that was decrypting its keys.

**Cause.** The wait for admission was a second start with its own API configuration, and reloads began after it. The signal handler was installed after the decryption, in the signer too.

**Fix.** Reloads start with the credentials, both servers share one configuration, and `run`, `signer` and `observe` handle SIGHUP first.

**Test.** `node.WaitingNodeReloadsCredentials`, `node.WaitingNodeFollowsCleartextTokenSetting`, `node.HangupSignalDuringStartEndsNoProcess`.

**Cost.** None.
