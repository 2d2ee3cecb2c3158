# A node with retired keys reported `catching_up` without end

Found by a model testing the operator's tools, on a backup from before a rotation. No alert matched, and the manual pointed to the firewall.

The peers refuse such a node's links, so it never caught up, and the status tested that before the keys. It now first tests the keys of the latest trusted member set, which the node learns without links.

Test: `cli.RetiredKeyFileIsReportedUntilItIsReplaced`.
