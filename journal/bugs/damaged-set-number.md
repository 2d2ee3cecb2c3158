# One flipped bit in `member.set` stopped a node

Found by a model testing restarts. With 1 changed to 9, the node stayed in `catching_up`, also after `recover`.

The file had no checksum, and its number never decreases. It now ends with a CRC-32, and a damaged file is rewritten from the handovers (`handoverlog.DamagedSetNumberIsReplaced`).
No release wrote the earlier format.
