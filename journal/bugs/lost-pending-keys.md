# `rotate` refused its own key file after the loss of pending keys

Found by a model testing the operator's procedures. A key file was lost during a rotation. `submit` refused the next rotation, and after the handover `rotate` refused the recreated file.

**Cause.** `rotate` works offline, so it repeated the pending key sequence. It then took other keys under the member's sequence for another member's file.

**Fix.** It accepts a file with one rotated generation that no member uses. The node's refusal says to run `rotate` again, which takes the next sequence.

**What remains.** The first new rotation still repeats the sequence. One derived from the clock (reasoned, not built) would have to apply to every rotation, because a file from a backup repeats it too.

**Tests.** `cli.RotateAcceptsRecreatedFileAfterLostKeysTookEffect`, `RotationReplacesPendingRotationOfLostKeys`, `RotateRefusesRotatedKeyFileOfAnotherMember`. **Cost.** None.
