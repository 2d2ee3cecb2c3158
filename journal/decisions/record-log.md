# One implementation for the record logs

## Problem

The handover, seal, overflow and evidence logs each framed and wrote their own records, and had drifted apart. Only the handover log replaced a file with an
unreadable sector. Tests injected disk faults through two kinds of hook.

## Options

| Option | Result |
| --- | --- |
| One new format, with a migration | Rejected. `handovers.log` is a documented input of `--handovers`, and `validated.mac` covers its bytes. The four old readers would stay, beside a fifth. |
| One implementation with the layout as a parameter | Chosen. No stored byte changes. |
| A file interface in place of the hooks | Rejected. bbolt accepts only an `*os.File`, so the evidence table would keep a hook. One hook type, `diskfault.Hook`, serves all stores. |

`recordlog.Format` frames all four. `recordlog.File` opens, writes, syncs, watches and replaces the first three.

## What stays separate

- What to do after a damaged record. Handovers depend on their predecessors, so reading stops. Seals have fixed slots. The overflow log searches for the next
  valid offset, because it may hold the only copy of a delivered batch.
- The segments of received statements keep their own append. `recordlog.File` needs an owner that can write the whole content again, and these entries are in memory only until the evidence table has them.
- The vote log and the archive, whose checksums cover a position.
