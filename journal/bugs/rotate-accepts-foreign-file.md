# `rotate` changed the key file of another member or network

Found by a model testing key rotations. Given the twice-rotated key file of a firm in another network, `rotate` added keys to it and exited 0. Commit 4b3e426 refused it.
Both accepted another member's file if its key sequences differed.

**Cause.** A file was refused only if it had other keys for the member's current key sequence. Since a [recreated file](rotate-refuses-twice-rotated-file.md) may be rotated twice,
every file without listed keys was exempt unless it began at sequence 0. Nothing in the file told the two apart.

**Fix.** `rotate` records the network and the member with each generation that it adds. Unless the file has the member's current keys, the latest generation
that a member set lists or that has a holder decides, whatever its key sequence. An unlisted file from `keygen` is refused.

**Tests.** `cli.RotateRefusesUnlistedKeysOfAnotherHolder`, `cli.RotateRefusesForeignKeyFileWithoutHolder`.

**Cost.** An optional field, which earlier releases ignore and drop. As in 4b3e426, a recreated file that such a release rotated twice is refused once the lost keys take effect.

**Follow-up.** A rotated file without a holder and without listed keys was still judged by its key sequences, which another member's file has too. It now needs `--adopt-key-file` (`TestRotateRefusesForeignFileOfEarlierRelease`).
It has the same content as the member's own file that an earlier release recreated, and refusing that would cost the keys of a pending rotation.
