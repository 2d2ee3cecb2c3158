# A lagging node understates what its member has reserved

Found by two models reading the rules for reserved rounds, and shown in a test of the engine. No run has shown a conflict.

**Cause.** A process does not store its reservations. It assumed that its predecessor had reserved the rounds after its own first position.
A standby that takes the lease can be behind the signer's latest vote. As a witness it then reported too early a round, so a second machine's horizon could lie within the rounds of the first.

**Fix.** It uses the later of its position and the latest logged vote. For a vote of a member set that it lacks, it assumes the longest reservation.

**Test.** `consensus.LaggingHolderReportsRoundsOfPreviousHolder`.

**Cost.** None. A requester still limits each claim to the rounds after its own.
