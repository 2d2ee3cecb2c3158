package gateway

import (
	"context"
	"crypto/ed25519"
	"fmt"

	"laketon.example/laketon/internal/gateway/chain"
	"laketon.example/laketon/internal/gateway/core"
	"laketon.example/laketon/internal/gateway/peer"
	"laketon.example/laketon/internal/protocol"
)

// signRecord returns this process's record for batch, signed by the node.
func (gateway *gateway) signRecord(ctx context.Context, batch *chain.Batch, role peer.Role) (record *peer.Record, err error) {
	record = &peer.Record{
		Member: gateway.Member, Batch: batch.Number, Role: role, ProcessID: gateway.processID,
		TLSKey: protocol.PublicKey(gateway.identity.getTLSKey().Public().(ed25519.PublicKey)), Address: gateway.config.PeerAddress,
	}
	if record.Signature, err = gateway.Chain.SignWithIdentity(ctx, protocol.GatewayRecord, batch.Number, record.ComputeDigest()); err != nil {
		return nil, err
	}
	return record, record.VerifySignature(batch.Verifier)
}

// renewRecords publishes a record that supersedes those of earlier processes, and keeps it valid until ctx ends.
// Once it finds the record of a later process, it publishes only secondary records.
func (gateway *gateway) renewRecords(ctx context.Context) {
	for batch := range gateway.Chain.IterateLatest(ctx) {
		active, secondary := gateway.Peers.FindOwnRecords()
		// A record before the fence may be that of a process that has stopped.
		if fenceBatch := gateway.FenceBatch.Load(); active.ProcessID != gateway.processID && fenceBatch > 0 && active.Batch >= fenceBatch && !gateway.IsSuperseded.Swap(true) {
			gateway.Queue.RefuseNewKeys(fmt.Errorf("%w: its peer_address=%s", core.ErrSuperseded, active.Address))
			gateway.Logger.Error("a newer gateway of this member has started; this one refuses new entries and delivers its pending ones",
				"active_peer_address", active.Address, "batch", active.Batch, "pending_count", len(gateway.Queue.GetSnapshot().Pending))
		}
		if role, isDue := gateway.selectRole(batch, active, secondary); isDue && batch.HasMember(gateway.Member) {
			gateway.ReportFailure(core.OperationNode, gateway.publishRecord(ctx, batch, role))
		}
	}
}

// selectRole returns the role of this process, and whether it needs a new record, given the member's newest records.
func (gateway *gateway) selectRole(batch *chain.Batch, active, secondary *peer.Record) (role peer.Role, isDue bool) {
	if !gateway.IsSuperseded.Load() {
		signer, member := gateway.Chain.FindVerifier(active.Batch).MemberSet.FindMember(gateway.Member), batch.Verifier.MemberSet.FindMember(gateway.Member)
		return peer.RoleActive, active.ProcessID != gateway.processID || signer == nil || member == nil || signer.KeySequence != member.KeySequence
	}
	if role = peer.RoleDrained; len(gateway.Queue.GetSnapshot().Pending) > 0 {
		role = peer.RoleDraining
	}
	if secondary == nil || secondary.ProcessID != gateway.processID {
		return role, secondary == nil || role == peer.RoleDraining && secondary.Role != role
	}
	return role, secondary.Role != role || secondary.Batch+peer.SecondaryBatchCount/2 <= batch.Number
}

func (gateway *gateway) publishRecord(ctx context.Context, batch *chain.Batch, role peer.Role) error {
	record, err := gateway.signRecord(ctx, batch, role)
	if err != nil {
		return err
	} else if role == peer.RoleActive {
		gateway.ReportFailure(core.OperationDisk, gateway.storeRecord(record))
	}
	return gateway.Peers.SetRecord(*record)
}
