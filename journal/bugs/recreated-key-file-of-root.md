# A rotation by root recreated a key file that the node could not read

Found by a model testing the manual.

**Cause.** A replaced file keeps its owner, but a lost one was created as root's.

**Fix.** Root gives a new key file to the owner of the `votes.log` beside it. Without that file it stays root's, because a directory's owner may be another person.

**Test.** `cli.RecreatedKeyFileBelongsToOwnerOfVoteLog`.

**Cost.** None.
