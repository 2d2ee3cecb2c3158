# A node reported `voting` while its signer refused every statement

Found by a model testing the signer, with a signer that had restarted on an old key file, and with one whose disk was full at a handover.

The node knew only the keys that the signer had listed earlier, and logged both refusals at debug level.
It now has the key file read again at each lease and after `ErrKeysMissing`, and reports `keys_missing` until the signer signs. When the keys return it takes a new grant,
because the signer may not have opened its vote log. A failed write of the handovers is `ErrLogFull`. Each lease costs one more call.

Tests: `cli.RetiredKeyFileIsReportedUntilItIsReplaced`, `cli.SignerThatCannotStoreAHandoverIsReported`.
