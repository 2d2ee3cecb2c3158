# A waiting node ignored a repeated rotation

**Found** by a model testing the recovery from a lost key file. The operator repeated `members rotate` after the start, and the node stayed `not_a_member` once that rotation was in effect.

**Cause.** The wait for admission read the key file once.

**Fix.** It reads the file every two to four periods, and searches the member sets again for new keys.

**Test.** `cli.WaitingNodeReadsRepeatedRotation`.

**Cost.** None. An unchanged file is not decrypted again.
