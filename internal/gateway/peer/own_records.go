package peer

import (
	"context"
	"errors"
	"slices"
	"time"

	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/gateway/entry"
	"laketon.example/laketon/internal/protocol"
)

// OwnRecords holds the newest known records of this gateway's member, from any process.
type OwnRecords struct {
	// Active is the zero value while none is known.
	Active Record
	// Predecessors holds active records of other addresses than that of Active, the oldest first. The last one may have reported.
	Predecessors []Record
	// Secondaries holds the unexpired records of superseded processes, also if Active has a newer identity key.
	Secondaries []Record
	// Expired holds the other secondary records.
	Expired []Record
}

// FindSecondary returns the secondary record of the process with processID, or nil.
func (records OwnRecords) FindSecondary(processID uint64) *Record {
	if index := slices.IndexFunc(records.Secondaries, func(secondary Record) bool { return secondary.ProcessID == processID && secondary.HasTLSKey() }); index >= 0 {
		return &records.Secondaries[index]
	}
	return nil
}

// HasReported reports whether a later record shows that the gateway of earlier takes no entries, or has become active again.
func (network *Network) HasReported(earlier Record) bool {
	resolved, _, err := network.directory.resolveRecord(earlier)
	return err == nil && network.directory.findRecords(network.options.Member).hasReported(resolved)
}

// HasReportedStop reports whether peers take the gateway of the active record for stopped or superseded, although no later one is active.
func (network *Network) HasReportedStop() bool {
	held := network.directory.findRecords(network.options.Member)
	return held.active != nil && (held.hasReported(held.active) || slices.ContainsFunc(held.secondaries, func(report *verifiedRecord) bool {
		return report.Address == held.active.Address && report.Role == RoleAwaiting && !report.HasTLSKey() && report.supersedesRecord(held.active)
	}))
}

// AddRecord verifies a record of an earlier process, and keeps it unless a newer one is known.
func (network *Network) AddRecord(record Record) error { return network.directory.addRecord(record) }

// ProbeActiveGateway reports whether another gateway of this member answers at the address of the active record.
func (network *Network) ProbeActiveGateway(ctx context.Context) bool {
	active := network.directory.findRecords(network.options.Member).active
	if active == nil || active.Address == network.credential.Load().record.Address {
		return false
	}
	_, err := network.callAddress(ctx, network.getLink(active.Member).transport, active.Address, postRecords, 0, nil, maxRecordListSize)
	return err == nil || errors.As(err, new(*supersededError))
}

// FindOwnRecords returns what the directory holds. It asks no peer.
func (network *Network) FindOwnRecords() OwnRecords {
	held := network.directory.findRecords(network.options.Member)
	records := OwnRecords{Predecessors: network.directory.listPredecessors(held)}
	if held.active != nil {
		records.Active = held.active.Record
	}
	for _, secondary := range held.secondaries {
		if !network.directory.hasExpired(secondary) {
			records.Secondaries = append(records.Secondaries, secondary.Record)
		} else {
			records.Expired = append(records.Expired, secondary.Record)
		}
	}
	return records
}

// FindEarlierDrainingGateway returns the last record of another gateway of this member whose pending entries precede this one's, or nil.
// A record also expires while the gateway, the node or the peers are down, so it still counts unless SetSettledBatch covers its process.
func (network *Network) FindEarlierDrainingGateway() (earlier *Record, isExpired bool) {
	own, records, held := network.credential.Load().record, network.FindOwnRecords(), network.directory.findRecords(network.options.Member)
	ownSecondary := records.FindSecondary(own.ProcessID)
	isLatest := own.Role == RoleActive && (ownSecondary == nil || !ownSecondary.MayHaveEntries())
	for _, secondary := range slices.Backward(held.secondaries) {
		// A process has stopped if a later one listens at its address. One that has taken over from its successor keeps its start batch while it drains.
		hasStopped := secondary.Address == own.Address || secondary.Address == records.Active.Address && secondary.GetStartBatch() != records.Active.GetStartBatch()
		isExpired := network.directory.hasExpired(secondary)
		if secondary.MayHaveEntries() && !hasStopped && (isLatest || secondary.ProcessID < own.ProcessID) && !network.directory.isMisdated(secondary) &&
			(!isExpired || secondary.GetStartBatch() > network.settledBatch.Load()) {
			return &secondary.Record, isExpired
		}
	}
	return nil, false
}

// isRefusedAfterRemoval reports whether the member has left, and this gateway's TLS key has no valid record, which it can no longer renew.
func (network *Network) isRefusedAfterRemoval() bool {
	own := &network.credential.Load().record
	return entry.FindRemoval(network.options.Trust, own.Member) != nil && network.directory.authorizeKey(own.Member, own.TLSKey) != nil
}

// isAwaitedAfterRemoval reports whether the member has left, and sender is a gateway of it that has neither drained nor been abandoned, and whose address has no later TLS key.
// Other members cannot know that, so only this gateway can give it the batches that decide its entries.
func (network *Network) isAwaitedAfterRemoval(sender *Record) bool {
	if sender.Member != network.options.Member || entry.FindRemoval(network.options.Trust, sender.Member) == nil {
		return false
	}
	held := network.directory.findRecords(sender.Member)
	records := slices.Concat([]*verifiedRecord{held.active}, held.secondaries, held.predecessors)
	return slices.ContainsFunc(records[1:], func(record *verifiedRecord) bool {
		isRevoked := slices.ContainsFunc(records, func(later *verifiedRecord) bool {
			return later != nil && later.Address == record.Address && later.HasTLSKey() && later.TLSKey != record.TLSKey && later.supersedesRecord(record)
		})
		isAwaited := record.MayHaveEntries() || record.Role == RoleActive && !held.hasReported(record)
		return isAwaited && !isRevoked && record.TLSKey == sender.TLSKey && record.GetStartBatch() > network.settledBatch.Load()
	})
}

// SetSettledBatch makes FindEarlierDrainingGateway ignore the expired records of the processes that have started up to batch.
func (network *Network) SetSettledBatch(batch uint64) { network.settledBatch.Store(batch) }

// AcceptEmptyAnswers makes RefreshOwnRecords count the peers of commit a5c6ce3f, which list no record.
func (network *Network) AcceptEmptyAnswers() { network.acceptsEmptyAnswers.Store(true) }

// RefreshOwnRecords asks the connected peers for the records of this member, and reports whether CountRequiredAnswers of them have answered before ctx ends.
// An answer counts only if it shows that the peer has stored this gateway's record or a later one, or after AcceptEmptyAnswers.
func (network *Network) RefreshOwnRecords(ctx context.Context) bool {
	return network.requestOwnRecords(ctx, network.acceptsEmptyAnswers.Load())
}

// ConfirmOwnRecord is RefreshOwnRecords as after AcceptEmptyAnswers. A peer of commit a5c6ce3f answers only if it authorizes this gateway's TLS key.
func (network *Network) ConfirmOwnRecord(ctx context.Context) bool {
	return network.requestOwnRecords(ctx, true)
}

func (network *Network) requestOwnRecords(ctx context.Context, acceptsEmptyAnswers bool) bool {
	requiredCount := network.CountRequiredAnswers()
	return network.CountPeers() >= requiredCount && network.exchangeWithPeers(ctx, nil, false, acceptsEmptyAnswers) == requiredCount
}

// CountRequiredAnswers returns the number of peers that a seal needs, and at least a majority of them, so that two gateways of a member hear from a common peer.
func (network *Network) CountRequiredAnswers() int {
	memberCount := network.options.Trust.GetLatestVerifier().GetMemberCount()
	peerCount := memberCount - 1
	return min(max(protocol.ComputeStorerThreshold(memberCount)-1, peerCount/2+1), peerCount)
}

// AnnounceRecord sends the secondary record announced to all peers, after that of this gateway. It returns once one of them lists it, none answers, or ctx ends.
// A peer ignores reports beyond their rate, and a new record has just closed the connections.
func (network *Network) AnnounceRecord(ctx context.Context, announced Record) {
	const retryDelay = 100 * time.Millisecond
	isListed := func(held *verifiedRecord) bool {
		return held.Address == announced.Address && held.Batch >= announced.Batch
	}
	for network.exchangeWithPeers(ctx, recordList{network.credential.Load().record, announced}, true, true) > 0 {
		network.exchangeWithPeers(ctx, nil, false, network.acceptsEmptyAnswers.Load())
		if slices.ContainsFunc(network.directory.findRecords(network.options.Member).secondaries, isListed) || !channels.WaitForDelay(ctx, retryDelay) {
			return
		}
	}
}

// exchangeWithPeers returns the number of answers, up to CountRequiredAnswers. Unless dialsPeers, it asks only the connected peers, and counts like RefreshOwnRecords.
func (network *Network) exchangeWithPeers(ctx context.Context, records recordList, dialsPeers, acceptsEmptyAnswers bool) (answerCount int) {
	set, requiredCount := network.options.Trust.GetLatestVerifier().MemberSet, network.CountRequiredAnswers()
	own := network.credential.Load().record
	isCurrent := func(listed Record) bool { return listed.Member == own.Member && listed.Batch >= own.Batch }
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answered, requestCount := make(chan bool, len(set.Members)), 0
	for index := range set.Members {
		member := set.Members[index].ID
		link, active := network.getLink(member), network.directory.findRecords(member).active
		if member != network.options.Member && active != nil && (dialsPeers || link.outbound.Load() != nil) {
			requestCount++
			go func() {
				received, isAnswered := network.exchangeRecords(ctx, link.transport, active.Address, records)
				answered <- isAnswered && (dialsPeers || len(received) == 0 && acceptsEmptyAnswers || slices.ContainsFunc(received, isCurrent))
			}()
		}
	}
	for ; requestCount > 0 && answerCount < requiredCount; requestCount-- {
		if <-answered {
			answerCount++
		}
	}
	return answerCount
}

// findSiblingAddress returns the address of another gateway of this member with which this one should exchange records, or "".
// Peers dial only the active gateway, so after a restart another one may know no peer, or only other superseded ones.
func (network *Network) findSiblingAddress() string {
	if records := network.FindOwnRecords(); records.Active.Address != network.credential.Load().record.Address {
		return records.Active.Address
	} else if len(records.Predecessors) > 0 && network.needsBootstrap() {
		return records.Predecessors[len(records.Predecessors)-1].Address
	}
	return ""
}
