# `rotate` refused a recreated key file that was rotated twice

Found by a model testing key rotations. A key file was lost during a pending rotation, and `rotate` ran twice on its replacement. Once the pending rotation took effect, `rotate` refused the file as another member's.

**Cause.** A file without any listed key counted as recreated only with exactly one generation.

**Fix.** It may have any number, if the first has a key sequence above 0.

**Test.** `cli.RotateAcceptsRecreatedFileThatWasRotatedTwice`.

**Cost.** That rule [accepted foreign files](rotate-accepts-foreign-file.md), and a recorded holder has replaced it.
