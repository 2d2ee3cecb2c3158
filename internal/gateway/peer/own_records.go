package peer

import (
	"context"
	"errors"
	"slices"

	"laketon.example/laketon/internal/protocol"
)

// OwnRecords holds the newest known records of this gateway's member, from any process.
type OwnRecords struct {
	// Active is the zero value while none is known.
	Active Record
	// Predecessor is the active record before Active if that has another address, or else nil.
	Predecessor *Record
	// Secondaries holds the unexpired records of superseded processes, also if Active has a newer identity key.
	Secondaries []Record
}

// FindSecondary returns the secondary record of the process with processID, or nil.
func (records OwnRecords) FindSecondary(processID uint64) *Record {
	if index := slices.IndexFunc(records.Secondaries, func(secondary Record) bool { return secondary.ProcessID == processID }); index >= 0 {
		return &records.Secondaries[index]
	}
	return nil
}

// MayPredecessorTakeEntries is false once that process has signed a secondary record since Active. An earlier one may be from a rotation.
func (records OwnRecords) MayPredecessorTakeEntries() bool {
	if records.Predecessor == nil {
		return false
	}
	secondary := records.FindSecondary(records.Predecessor.ProcessID)
	return secondary == nil || secondary.Batch < records.Active.Batch
}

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
	records := OwnRecords{Predecessor: network.directory.findPredecessor(held)}
	if held.active != nil {
		records.Active = held.active.Record
	}
	for _, secondary := range held.secondaries {
		if !network.directory.hasExpired(secondary) {
			records.Secondaries = append(records.Secondaries, secondary.Record)
		}
	}
	return records
}

// FindEarlierDrainingGateway returns the last record of another gateway of this member whose pending entries precede this one's, or nil.
// A record also expires while the node or the peers are down, so it counts until it is passed to AbandonRecord.
func (network *Network) FindEarlierDrainingGateway() (earlier *Record, isExpired bool) {
	own, records, held := network.credential.Load().record, network.FindOwnRecords(), network.directory.findRecords(network.options.Member)
	ownSecondary := records.FindSecondary(own.ProcessID)
	isLatest := own.Role == RoleActive && (ownSecondary == nil || ownSecondary.Role != RoleDraining)
	for _, secondary := range slices.Backward(held.secondaries) {
		// A process has stopped if a later one listens at its address. One that has taken over from its successor keeps its start batch while it drains.
		hasStopped := secondary.Address == own.Address || secondary.Address == records.Active.Address && secondary.GetStartBatch() != records.Active.GetStartBatch() ||
			slices.ContainsFunc(held.secondaries, func(later *verifiedRecord) bool {
				return later.Address == secondary.Address && later.Batch > secondary.Batch
			})
		isExpired := network.directory.hasExpired(secondary)
		if secondary.Role == RoleDraining && !hasStopped && (isLatest || secondary.ProcessID < own.ProcessID) && !network.directory.hasRetiredKey(secondary) &&
			(!isExpired || secondary.Batch > network.abandonedBatch.Load()) {
			return &secondary.Record, isExpired
		}
	}
	return nil, false
}

// AbandonRecord makes FindEarlierDrainingGateway ignore the expired records up to that one.
func (network *Network) AbandonRecord(record *Record) { network.abandonedBatch.Store(record.Batch) }

// RefreshOwnRecords asks the connected peers for the records of this member, and reports whether more than f of them have answered before ctx ends.
func (network *Network) RefreshOwnRecords(ctx context.Context) bool {
	set := network.options.Trust.GetLatestVerifier().MemberSet
	missingCount := min(protocol.ComputeFaultLimit(len(set.Members))+1, len(set.Members)-1)
	if network.CountPeers() < missingCount {
		return false
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answered, requestCount := make(chan bool, len(set.Members)), 0
	for index := range set.Members {
		member := set.Members[index].ID
		if link, active := network.getLink(member), network.directory.findRecords(member).active; member != network.options.Member && active != nil && link.outbound.Load() != nil {
			requestCount++
			go func() { answered <- network.exchangeRecords(ctx, link.transport, active.Address, nil) }()
		}
	}
	for ; requestCount > 0 && missingCount > 0; requestCount-- {
		if <-answered {
			missingCount--
		}
	}
	return missingCount == 0
}
