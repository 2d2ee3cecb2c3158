package peer

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"laketon.example/laketon/internal/backoff"
	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

const (
	minGossipDelay = 100 * time.Millisecond
	maxGossipDelay = 5 * time.Second
	// connectInterval spreads the handshakes with hundreds of peers over seconds.
	connectInterval = 20 * time.Millisecond
)

// RunGossip exchanges records, and keeps a connection to every known gateway so that a leader needs no handshakes, until ctx ends.
func (network *Network) RunGossip(ctx context.Context) {
	var calls sync.WaitGroup
	// An address that accepts connections but does not answer must not delay the others.
	addresses, isBootstrapping := network.options.BootstrapAddresses, make([]atomic.Bool, len(network.options.BootstrapAddresses))
	var isCallingSibling atomic.Bool
	defer calls.Wait()
	for delay := time.Duration(0); ctx.Err() == nil; {
		records := network.directory.listRecords()
		// An expired record still has the address of a gateway that may have a newer one.
		members := slices.DeleteFunc(network.directory.listMembers(), func(held memberRecords) bool {
			return held.active == nil || held.active.Member == network.options.Member
		})
		rand.Shuffle(len(records), func(i, j int) { records[i], records[j] = records[j], records[i] })
		rand.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
		for _, index := range rand.Perm(len(addresses)) {
			if network.needsBootstrap() && !isBootstrapping[index].Swap(true) {
				calls.Go(func() {
					defer isBootstrapping[index].Store(false)
					network.exchangeWithAddress(ctx, addresses[index], records)
				})
				break
			}
		}
		if address := network.findSiblingAddress(); address != "" && !isCallingSibling.Swap(true) {
			calls.Go(func() {
				defer isCallingSibling.Store(false)
				network.exchangeWithAddress(ctx, address, records)
			})
		}
		for index, held := range members {
			record, link := held.active, network.getLink(held.active.Member)
			if network.closeOutdated(link); index > 0 && link.outbound.Load() != nil || link.isConnecting.Swap(true) {
				continue
			}
			var sent recordList
			if index == 0 {
				sent = records
			}
			calls.Go(func() {
				defer link.isConnecting.Store(false)
				network.exchangeRecords(ctx, link.transport, record.Address, sent)
			})
			channels.WaitForDelay(ctx, connectInterval)
		}
		delay = network.waitForGossip(ctx, delay)
	}
}

// needsBootstrap is false once the gateway is connected to a quorum. Any two such gateways share an honest peer, through which records spread.
// That does not hold across member sets, so it stays true while the stream precedes a handover whose leavers may be the only holders of a batch.
func (network *Network) needsBootstrap() bool {
	for _, handover := range slices.Backward(network.options.Trust.ListHandovers()) {
		if handover.Certificate.Header.Batch <= network.options.GetAppliedBatch() {
			break
		} else if removed := handover.Update.Removed; len(removed) > 0 && !slices.Contains(removed, network.options.Member) {
			return true
		}
	}
	return network.CountPeers()+1 < network.options.Trust.GetLatestVerifier().QuorumSize
}

// waitForGossip waits for minGossipDelay, and then for delay or a new record. It returns the next delay.
func (network *Network) waitForGossip(ctx context.Context, delay time.Duration) time.Duration {
	channels.WaitForDelay(ctx, minGossipDelay)
	ctx, cancel := context.WithTimeout(ctx, delay)
	defer cancel()
	if channels.WaitForSignal(ctx, network.directory.changed) {
		return 0
	}
	return backoff.DoubleDelay(delay, minGossipDelay/16, maxGossipDelay)
}

// exchangeWithAddress is exchangeRecords with a gateway whose member is not known.
func (network *Network) exchangeWithAddress(ctx context.Context, address string, records recordList) {
	transport := network.newTransport(nil, func(*connection) {})
	defer transport.CloseIdleConnections()
	network.exchangeRecords(ctx, transport, address, records)
}

// exchangeRecords returns the records with which the gateway at address has answered, or false if it has not.
func (network *Network) exchangeRecords(ctx context.Context, transport *http.Transport, address string, records recordList) (received recordList, isAnswered bool) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	answer, err := network.callAddress(ctx, transport, address, postRecords, 0, codec.Encode(&records), maxRecordListSize)
	if err == nil {
		received, err = network.addRecords(answer)
	}
	if err != nil {
		network.options.Logger.Debug("exchange gateway records", "address", address, "error", err)
	}
	return received, err == nil
}

// addRecords stops at the first invalid signature, so that a list costs at most one needless verification.
func (network *Network) addRecords(encoded []byte) (records recordList, err error) {
	if err := codec.Decode(encoded, &records); err != nil {
		return nil, err
	}
	counts := make(map[protocol.MemberID]int, len(records))
	for _, record := range records {
		if counts[record.Member]++; counts[record.Member] > maxCountOfMember {
			return nil, fmt.Errorf("%w: member=%d has over %d records", protocol.ErrMalformed, record.Member, maxCountOfMember)
		}
		if err := network.directory.addRecord(record); errors.Is(err, protocol.ErrInvalidSignature) {
			return nil, err
		}
	}
	return records, nil
}

// receiveReport adds the report in a list from AnnounceRecord. That has a rate of its own, because a faulty member's new records can make honest gossip exceed gossipRate.
func (network *Network) receiveReport(link *link, request *Request) error {
	const maxAnnouncementSize = 2 + 2*(120+maxAddressSize)
	if request.BodySize <= 0 || request.BodySize > maxAnnouncementSize {
		return nil
	}
	encoded, err := request.ReadBody(maxAnnouncementSize)
	if err != nil {
		return err
	}
	var records recordList
	if err := codec.Decode(encoded, &records); err != nil || len(records) != 2 || records[1].Member != request.Sender || records[1].Role == RoleActive || !link.reportRate.Allow() {
		return err
	}
	return network.directory.addRecord(records[1])
}

func (network *Network) handleRecords(ctx context.Context, request *Request) ([]byte, error) {
	link := network.getLink(request.Sender)
	if request.BodySize <= len(codec.Encode(&recordList{})) || !link.gossipRate.Allow() || link.isReceivingRecords.Swap(true) {
		if err := network.receiveReport(link, request); err != nil {
			return nil, err
		}
		held, err := network.waitForStoredRecords(ctx, request.Sender)
		if err != nil {
			return nil, err
		}
		records := recordList(network.directory.listValidRecords(held))
		for _, secondary := range held.secondaries {
			if !slices.Contains(records, secondary.Record) && !network.directory.isMisdated(secondary) {
				records = append(records, secondary.Record) // A restarted successor needs the last report, however old.
			}
		}
		records = append(records, network.directory.listPredecessors(held)...)
		return codec.Encode(&records), nil
	}
	request.ReleaseAfterAnswer(func() { link.isReceivingRecords.Store(false) })
	encoded, err := request.ReadBody(maxRecordListSize)
	if err != nil {
		return nil, err
	}
	received, err := network.addRecords(encoded)
	if err != nil {
		return nil, err
	}
	isReceived := make(map[Record]bool, len(received))
	for _, record := range received {
		isReceived[record] = true
	}
	missing := slices.DeleteFunc(network.directory.listRecords(), func(record Record) bool { return isReceived[record] })
	return codec.Encode(&missing), nil
}
