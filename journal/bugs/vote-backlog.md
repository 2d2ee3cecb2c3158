# A slow disk made every vote 20 s late at a ready node

Found by models testing the rounds and the storage. At 350 ms a write, the member's seals ended void, and the stop of another member stalled the network for almost 30 s.

A batch needs two writes, so the signing queue filled with votes of past rounds. Each single write stayed below the limit for `vote_log_slow`.
The limit now includes the time in the queue. The queue drops duplicate votes, and those that the engine would no longer send. It keeps its order, and every horizon, proposal and seal.
Calls to a remote signer were already timed from their request, and are not dropped.

Tests: `node.ObsoleteVotesAreNotLogged`, `node.TimeInSigningQueueCountsAsSlowWrite`.
