# A faulty node made its restored signer contradict its votes

Found by a model testing the signer. A signer's disk was restored from a snapshot that was 8 s old. Its node named the signer's own round as the horizon,
replayed the later certificates, and got a skip vote for each of 17 rounds. Every peer then held a proof against the member.

## Cause

Recovery replies are unsigned, so `SetHorizon` could only trust the node. A receipt was required only for a log that was visibly lost, and skip votes were exempt from the horizon.

## Fix

A [confirmed](restored-snapshot.md) log prevents every conflict by itself. For any other log the guard derives a horizon of its own, and signs nothing new before it has one:

- A receipt for its nonce shows that no earlier process held a certificate of the receipt's round. Skip votes are allowed from that round on, and other statements two rounds later.
- A stalled network gives no receipt. The node then relays *round reports*, in which other members sign their round and the guard's nonce. The guard counts a report only
  once it has reached that round, and needs `q` of them. A guard reports its own round, whatever its node asks.

A floor from the node is not logged while the log is unconfirmed, because that would confirm it.
The guard now has the same limits as a node with local keys. `TestKnownIssueRestoredGuardSkipsUnwitnessedCommitVote` shows the remaining conflict.

A report must not be below a logged vote. A guard that had lost its handovers dropped the certificates in its log, and then replaced them with a checkpoint of the genesis.
It now keeps them until the handovers arrive, and until then signs no report and takes no checkpoint (`TestLoggedRoundIsRestoredOnceLostHandoversArrive`).

## Wrong guesses

- The two new peer messages seemed to need a new protocol version. A node of the second version drops an unknown kind without a penalty, and one of the first is not sent them.
  A signer ends the session on an unknown method, so that protocol did get a version.
- A receipt at every start (reasoned, not built) would never arrive after a power loss everywhere.
- `recover` without any batch waits for all members. Once `recover` also served intact logs, that stalled two simulated networks with silent liars at their genesis.
  It now gives a lost log a floor of round 1, and only such a log waits.

## Tests and cost

`TestRestoredGuardTakesNoHorizonOnNodesWord`, `TestReceiptExcludesSkipVotesOfEarlierRounds` and `TestWitnessesCountOnlyAcrossLaterHandover` fail without the guard's check.
`TestRebootedSignersResumeWithQuorumOfOthers` covers the exchange. Six members with four signers were upgraded one process at a time, in both orders.
After a kill of all of them and the loss of their markers, five of the six certified three more batches within 4.4 s.

A healthy round costs nothing more. In a stall, a rebooted signer needs an upgraded node and `q` upgraded other members, or `recover`.

[Abstentions](../decisions/abstentions.md) have since closed the skip of an unwitnessed commit vote.
