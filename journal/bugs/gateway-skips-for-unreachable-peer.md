# A gateway skipped batches and deleted its stream because one peer was down

Found by two models testing the gateway. A gateway returned while the only peer with its next batch was down for 3 s. It jumped 1,200 batches ahead and deleted all that it had stored.

`f + 1` reports of pruning counted as proof, whatever the other failures were. A skip now needs a report from every other member, and goes by the lowest of them.
Otherwise the reader retries and logs the members that may hold the batch. `--skip-pruned-batches` accepts `f + 1` reports. The old segments move to a subdirectory. A first version renamed `batches/`, which may be a mount point.

`n − f` reports, or minutes of failures, were rejected: the only holder can be the silent member.

Cost: one absent or lying member makes a skip manual. Test: `gateway.UnreachableHolderCausesNoSkip`.
