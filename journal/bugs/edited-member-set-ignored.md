# An edited `member.set` was silently ignored

Found by a model testing restores on real processes.

- **How it showed:** the file had gained CRLF or a byte order mark, or lost its final newline. `check` passed, `import` stored a history that retired keys had forged, and the node served it.
- **Cause:** the reader compared raw bytes, and took any difference or read error for a missing file.
- **Fix:** it decodes the text and ignores white space. The file exists only after a handover, so a damaged or unreadable one beside a data directory without any is now an error. With stored handovers it is a warning, and the file is replaced.
- **Tests:** `handoverlog.EmptyLogAcceptsEditedSetNumberAndRefusesDamagedOne`, `DamagedSetNumberIsReplaced`.
- **Cost:** a node that has lost its handovers and has a damaged `member.set` waits for its operator.
