# A retry became final twice once its key was forgotten

Found by models testing the gateway. After the older segment of `keys/` was deleted, `key_floor_batch` stayed 1 and a retry passed as new.
So did a retry without `first_attempt_batch` after 4,194,304 later keys. A damaged last key record, or a backup of a running gateway, blocked every start.

The index claimed keys that it lacked, and a queue behind the stored stream was taken for pruning.

- A gap in the sequences raises the floor to the next record's batch. The start then reads the keys of the gap from `batches/`, as far as that reaches, and lowers it again.
- Once any key is forgotten, a new key needs `first_attempt_batch` for good. A time limit would only postpone the duplicate.
- A missing end is replayed from `batches/` before the API answers. If those batches are pruned, the cursor in `acknowledged_serials` shows whether the pending entries can stay.

Cost: a program that omits the field gets 409 after that many keys, a lost disk, or a gap in `keys/` that is older than the stored batches.

Tests: `queue.RetryOfForgottenKeyIsRefused`, `gateway.OnlineBackupOpensInAnyOrderOfItsFiles`, `gateway.LostKeysBeforeRetentionKeepPendingEntries`.
