# The stream stopped although its data existed

Found by two models, testing the gateway and its protocol.

| How it showed | Cause | Fix | Test in `gateway` |
| --- | --- | --- | --- |
| The storers of an unread batch lost their shards, and all gateways stayed before it. | The leader kept no copy, and a gateway served only applied batches. | The leader syncs the batch to `proposals/` before it seals. `GET batches/N` serves that, and prefetched content. | `StreamContinuesIfAllStorersLoseShardOfUnreadBatch` |
| After a change that replaced all members, the joiners never caught up. | They asked only the latest member set for batches and states. | They then ask the members that have left since the batch. | `StreamContinuesAfterChangeThatReplacesAllMembers` |
| With that fix, joiners that first found each other never reached the leavers. | They stopped bootstrapping at a quorum among themselves. | They continue until their stream has passed the handover. | the same |
| A firm returned after the other nodes had pruned its node's gap, and its gateway never caught up. | It asked peers only for a certificate that its node called pruned. | It asks them after any failure of its node. | `GatewayGetsCertificateThatItsNodeHasMissed` |
| A lying leader sealed with the signatures of two superseded gateways, and no active one got the batch. | Superseded gateways signed, and nobody asked them. | They sign no shard. Since they learn late that they are superseded, readers also ask them. | `SupersededGatewaySignsNoShard`, `ReadersGetBatchThatOnlySupersededGatewayServes` |

- **Rejected:** voiding an unreadable batch by a timeout or a flag, because another gateway may have served it. Without any copy the stream still stops: `KnownIssueStreamStopsWithoutAnyCopy`.
- **Cost:** a leader writes each batch once more, beside the dispersal, and does not seal if that fails.
