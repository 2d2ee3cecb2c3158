# A later reply withdrew a witness

Found by a model running 15,000 simulator seeds: five stalled with one member in `vote_log_unconfirmed`.

**Cause.** A liar had replied from the member's round, and then from the next, whose certificate it withheld. The second reply replaced the first, and did not count.

**Fix.** A peer's lowest claim in a recovery keeps counting as a reply. The horizon still uses only the claims of voting peers.

A sixth stall, seed 1121 of `TestCombinedSeeds`, was the simulator's: its operator counted the replies to an earlier nonce, because one of them arrived last.

**Test.** `consensus.ReplyFromLaterRoundWithdrawsNoWitness`.
