# The status page misjudged dropped files

Found by a model testing the page in Chromium.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A stamped, forged certificate with the key `"\u0065ncoded"` was "Original". | A file's kind came from a substring. | Escapes are decoded first. |
| An invoice with a key `"encoded"` was "Refused", and another product's `genesis.json` or checkpoint blocked all later checks. | The same. | A document needs a known type and a hexadecimal encoding, and a root of trust a key or network id. |
| A stamped genesis matched no receipt, and a file of several receipts did not say which applies. | Only the remaining files were compared, by whole file. | All are, by document. |
| An RFC 3161 token and its original were "Refused". | They were parsed as JSON. | They are "Not checked". |
| An explanation stayed outdated, or denied a trace that a dead node could not serve. | It was fetched once, and every error read alike. | It is fetched again, and shows the error. |

A model testing these fixes forged an encoding with a letter O or `0x`, and passed any DER file as a token. A key `header_hash` now marks a document too, and a token needs its content type. It also passed a proxy's error as `genesis.json`, which now counts as the genesis unless it is an original. Accepting any letters as an encoding would refuse invoices with a base64 attachment again.

A second model stamped a bundle of over 1 MiB, whose receipt was then "for none of the dropped files", because a file that the page did not verify was not hashed either. Every file is hashed now. Its stamped mail, tar file and audit report were "Refused", because they enclosed a certificate. Such an original is "Not checked" now, with the name of its receipt. "Original" would give a forged certificate with one leading character a tick.

A third model dropped an empty `checkpoint.json` beside a receipt, which was then "Valid" under the node's genesis. That name now follows the rule of `genesis.json`. So an altered original of that name stops all checks, instead of being "Not the original".

**Rejected.** Parsing the file to classify it: a forger then only has to add a trailing comma. Marking a valid certificate beside an unrelated receipt as "Not the original": users drop such sets together, so the receipt says that it matches none.

**Tests.** `web/test/files.test.ts`.
