# `check` counted pruned batches, and passed two listeners on one port

Found by a model testing the operator's commands.

**Symptom.** It warned of 65,536 missing batches, and exited with 0 for a configuration that cannot start.

**Cause.** It opened the archive without `retained_batch_count`, and tested each address alone.

**Fix.** It passes the retention, and compares the resolved addresses, which also works while the node runs.

**Test.** `cli.CommandsOnStoredHistory`, `cli.CheckReportsEachFaultAndWritesNothing`.

**Cost.** None.
