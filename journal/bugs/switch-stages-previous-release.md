# The documented switch staged the previous release

Found by a model that followed the manual through an upgrade.

**Symptom.** With the installed release's archive still in the working directory, `tar` got two names and extracted nothing. The next line staged the old program, and `check` and the timer succeeded. The firm would have restarted the old protocol at the switch.

**Cause.** The manual said to put the new archive there, and `release/` kept the last extraction. CI ran the commands with one archive, and stopped at the first error, which a shell with pasted commands does not.

**Fix.** The commands empty `release/` first, extract only after a correct checksum (another model had staged a truncated program), and end by showing the staged version, and the text says to replace the archive. The manual also names the gateway's restart, which it had omitted.

**Test.** `.ci/steps/operations` pastes the commands beside a second archive.
