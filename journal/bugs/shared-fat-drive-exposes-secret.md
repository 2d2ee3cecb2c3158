# A secret on a shared FAT drive was accepted

Found by a model reading the check of secret files.

**Symptom.** On FAT and exFAT, a key file that every user could read was used without a message.

**Cause.** The mount options fix the modes there, and the check was skipped.

**Fix.** On Linux the check is skipped only if FUSE or a directory above the mount excludes other users. Otherwise the refusal names `umask=077`.

**Test.** `atomicfile.MountIsSharedUnlessFUSEOrParentExcludesOthers`. On exFAT through FUSE, a default mount was refused, and one with that option or under a private directory was accepted. The kernel's drivers were not tried.

**Cost.** A drive that root has mounted with the default options must be mounted again. `keygen` still writes to it; the first command that reads the secret refuses.
