# A later machine's ballot can be lower across a replacement

Found by a model reading the rules for ballots, and shown with the real rules in a unit test. No simulated or real run has shown the fork.

**Cause.** Two logs' ballots are ordered by an honest witness of both. After a change that replaces two or more members, the witnesses of two sets may share only liars.
One liar can also raise a ballot by four rounds. So a machine that had its witnesses just before the handover could keep a higher ballot than one that had them just after it.
The second machine's witnesses would then reserve the same rounds for both. The model of reservations covered one member set, and so missed it.

**Fix.** Each member set adds 2^20 to the round of a ballot, which exceeds the 1,024 rounds by which a witness lets a ballot lead. The order across sets no longer depends on a common witness.

**Test.** `restart.BallotOfNextSetSupersedesRaisedOne`.

**Cost.** None. Stored ballots stay valid, and are lower than any new one.
