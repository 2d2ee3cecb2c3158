# A standby counted reachable members as unreachable

Found by a model testing the remote signer. In each case a stall lasted, because the lease stayed at a partitioned holder.

| Not counted | Cause | Fix |
| --- | --- | --- |
| members with local keys | They declined the nodes query, and the answer that stood in for theirs lacked `HasSigner`. | Every node answers that query. |
| members without a batch since their start | A head query told a declining node from a proxy without a node. | A directory query does, which every release answers. |
| most members, with hundreds of standbys | The surveys exceeded a peer port's 8 queries a second. | Nodes queries have a limit of their own. |

- **Tests:** `node.SurveyReachesMembersWithLocalKeysAndWithoutHead`, `transport.NodesRequestsHaveTheirOwnRateLimit`.
- **Cost:** a peer port gives up to 512 further small answers a second. A node of an earlier release still gives 8 in all.
