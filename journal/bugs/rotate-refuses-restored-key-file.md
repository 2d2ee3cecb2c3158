# `rotate` refused a key file that was restored during a pending rotation

Found by a model testing key rotations. A `rotate` on the restored file repeated the pending key sequence. Once the pending rotation took effect, every further `rotate` refused the file as another member's.

**Cause.** Other keys under the member's current key sequence were accepted only in a recreated file.

**Fix.** A file is the member's if the latest of its keys that any member set lists is that member's. Keys are removed only from a file that holds the current ones.
The refusal of any other file names a remedy that loses no key: rename it, and run `rotate` again.

**Test.** `cli.RotateAcceptsKeyFileRestoredDuringPendingRotation`.

**Cost.** `rotate` reads every member set. Such a file keeps its retired keys until the next rotation.
