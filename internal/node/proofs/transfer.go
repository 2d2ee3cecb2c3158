package proofs

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"laketon.example/laketon/internal/backoff"
	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/evidence"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/transport"
	"laketon.example/laketon/internal/wire"
)

const (
	// The interval between two passes over the members doubles between these limits while a quorum has all transfers.
	minTransferInterval = time.Second
	maxTransferInterval = time.Minute
	maxUploadCount      = 64
	// uploadInterval keeps the uploads to one member within its rate of queries.
	uploadInterval = 250 * time.Millisecond
	// maxQueuedTransferCount bounds the received transfers that wait for the machine.
	maxQueuedTransferCount = 16
	// maxOlderUploadCount limits the older transfers that one member gets in a pass, so that a flood delays no new proof.
	maxOlderUploadCount = 4
)

// transferLists holds the transfers of one pass.
type transferLists struct{ latest, older []evidence.Transfer }

// uploader gives the members the evidence of a node whose own member has left, and which therefore has no link.
type uploader struct {
	service    *Service
	getAddress func(protocol.MemberID) string
	// rotatedAddresses adds receivers to those whose addresses membership has.
	rotatedAddresses *rotatedAddressBook
	// confirmed holds the hashes of the current transfers that each member has confirmed.
	confirmed map[protocol.MemberID]map[protocol.Hash]bool
	// origins holds the signatures of the current transfers, by their hashes.
	origins map[protocol.Hash]*uploadOrigin
	// receiverReached is signalled when a receiver answers a claims query for the first time, or after a failure.
	receiverReached chan struct{}
}

func newUploader(service *Service) *uploader {
	rotatedAddresses := newRotatedAddressBook(service.config.Trust, service.config.GetAddress)
	return &uploader{
		service: service, rotatedAddresses: rotatedAddresses, confirmed: make(map[protocol.MemberID]map[protocol.Hash]bool),
		receiverReached: make(chan struct{}, 1), getAddress: rotatedAddresses.findAddress,
	}
}

// runTransfers waits for the member to leave, and then sends for as long as statements are retained.
func (sender *uploader) runTransfers(ctx context.Context) {
	if !channels.WaitForSignal(ctx, sender.service.departed) {
		return
	}
	var claimReaders sync.WaitGroup
	defer claimReaders.Wait()
	ctx, cancel := context.WithTimeout(ctx, protocol.RetentionTime)
	defer cancel()
	claimReaders.Go(func() { sender.runAddressQueries(ctx) })
	claimReaders.Go(func() { sender.runClaimReaders(ctx) })
	for interval, isFirstPass := minTransferInterval, true; ; isFirstPass = false {
		if interval = sender.waitForPass(ctx, interval); ctx.Err() != nil {
			return
		}
		transfers, err := callMachine(ctx, sender.service, func(machine *evidence.Machine) transferLists {
			// The announced statements are verified before the more numerous others can delay them.
			if isFirstPass {
				return transferLists{latest: machine.ListTransfers()}
			}
			expected := machine.ListExpectedTransfers()
			return transferLists{latest: append(machine.ListTransfers(), expected...), older: machine.ListOlderTransfers()}
		})
		if err != nil {
			return
		}
		if interval = backoff.DoubleDelay(interval, 0, maxTransferInterval); !sender.sendTransfers(ctx, transfers) {
			interval = minTransferInterval
		}
	}
}

// waitForPass waits for interval and returns it. A signal on receiverReached ends the backoff, and the result is then minTransferInterval.
func (sender *uploader) waitForPass(ctx context.Context, interval time.Duration) time.Duration {
	backoffContext, cancel := context.WithTimeout(ctx, interval)
	defer cancel()
	if channels.WaitForDelay(ctx, minTransferInterval) && interval > minTransferInterval && channels.WaitForSignal(backoffContext, sender.receiverReached) {
		return minTransferInterval
	}
	return interval
}

// runClaimReaders answers the claims of each receiver until ctx ends. It does not wait for the uploads, whose passes can be a minute apart.
func (sender *uploader) runClaimReaders(ctx context.Context) {
	var readers sync.WaitGroup
	defer readers.Wait()
	for hasReader := make(map[protocol.MemberID]bool); channels.WaitForDelay(ctx, minTransferInterval); {
		for _, id := range sender.listReceivers(sender.service.config.Trust.GetLatestVerifier().MemberSet) {
			if !hasReader[id] {
				hasReader[id] = true
				readers.Go(func() { sender.runClaimAnswers(ctx, id) })
			}
		}
	}
}

// runAddressQueries follows the members' moves and the later handovers until ctx ends. Those add receivers, and remove none.
func (sender *uploader) runAddressQueries(ctx context.Context) {
	for channels.WaitForDelay(ctx, baseClaimsInterval) {
		verifier := sender.service.config.Trust.GetLatestVerifier()
		source := verifier.MemberSet.Members[rand.N(verifier.GetMemberCount())].ID
		// The joiners may outlast all those members. They get at most half of the queries, because they may be forged.
		if joiners := sender.rotatedAddresses.listLaterReceivers(); rand.N(len(joiners)+max(len(joiners), verifier.GetMemberCount())) < len(joiners) {
			source = joiners[rand.N(len(joiners))]
		}
		request := codec.Encode(&wire.DirectoryRequest{SetNumber: sender.rotatedAddresses.getSetNumber(source), HasNamedSet: true})
		encoded, err := transport.SendQuery(ctx, sender.getAddress(source), verifier.NetworkID, request)
		if directory := new(wire.Directory); err == nil && codec.Decode(encoded, directory) == nil {
			sender.service.config.MergeAddresses(directory.Addresses)
			if err := sender.rotatedAddresses.adoptDirectory(source, directory); err != nil {
				sender.service.config.Logger.Debug("a member's directory is invalid", "source", source, "error", err)
			}
		}
	}
}

// listReceivers returns the members of set in random order, and then the others that left at its handover and the later joiners, which may hold a conflict's other half.
func (sender *uploader) listReceivers(set *protocol.MemberSet) (ids []protocol.MemberID) {
	for _, index := range rand.Perm(len(set.Members)) {
		ids = append(ids, set.Members[index].ID)
	}
	return slices.Concat(ids, sender.listOtherLeavers(set), sender.rotatedAddresses.listLaterReceivers())
}

// listOtherLeavers returns the members, other than this one, that left at the handover to set.
func (sender *uploader) listOtherLeavers(set *protocol.MemberSet) (ids []protocol.MemberID) {
	for _, member := range sender.service.config.Trust.GetVerifier(max(set.Number, 1) - 1).MemberSet.Members {
		if member.ID != sender.service.config.Self && set.FindMember(member.ID) == nil {
			ids = append(ids, member.ID)
		}
	}
	return ids
}

// encodeUploads leaves transfers unsigned while the signer is unreachable, so that their proofs and comparisons do not wait for it.
func (sender *uploader) encodeUploads(transfers []evidence.Transfer) (bodies [][]byte) {
	origins := make(map[protocol.Hash]*uploadOrigin)
	var signingErr error
	for index := range transfers {
		hash := computeTransferHash(&transfers[index])
		origins[hash] = sender.origins[hash]
		if origins[hash] == nil && signingErr == nil {
			origin := &uploadOrigin{id: sender.service.config.Self}
			origin.signature, signingErr = sender.service.config.SignUpload(hash)
			if signingErr == nil {
				origins[hash] = origin
			}
		}
		bodies = append(bodies, codec.Encode(&upload{transfer: transfers[index], origin: origins[hash]}))
	}
	sender.origins = origins
	return bodies
}

// sendTransfers reports whether some receivers lack a transfer, although a quorum has all.
func (sender *uploader) sendTransfers(ctx context.Context, lists transferLists) (needsBackoff bool) {
	bodies := sender.encodeUploads(slices.Concat(lists.latest, lists.older))
	hashes, isCurrent := make([]protocol.Hash, len(bodies)), make(map[protocol.Hash]bool)
	for index, body := range bodies {
		hashes[index] = sha256.Sum256(body)
		isCurrent[hashes[index]] = true
	}
	verifier := sender.service.config.Trust.GetLatestVerifier()
	var uploads errgroup.Group
	var failureCount atomic.Int64
	var hasBacklog atomic.Bool
	uploads.SetLimit(maxUploadCount)
	for _, id := range sender.listReceivers(verifier.MemberSet) {
		if sender.confirmed[id] == nil {
			sender.confirmed[id] = make(map[protocol.Hash]bool)
		}
		confirmed := sender.confirmed[id]
		maps.DeleteFunc(confirmed, func(hash protocol.Hash, _ bool) bool { return !isCurrent[hash] })
		uploads.Go(func() (err error) {
			olderCount := 0
			for index, hash := range hashes {
				if confirmed[hash] {
					continue
				}
				if index >= len(lists.latest) {
					olderCount++
				}
				if olderCount > maxOlderUploadCount {
					hasBacklog.CompareAndSwap(false, err == nil)
					break
				}
				uploadErr := transport.SendUpload(ctx, sender.getAddress(id), verifier.NetworkID, bodies[index])
				confirmed[hash], err = uploadErr == nil, cmp.Or(uploadErr, err)
				if uploadErr != nil && !errors.Is(uploadErr, transport.ErrUploadUnconfirmed) {
					break
				}
				channels.WaitForDelay(ctx, uploadInterval)
			}
			if err != nil && verifier.MemberSet.FindMember(id) != nil {
				failureCount.Add(1)
			}
			return err
		})
	}
	err := uploads.Wait()
	if err != nil {
		sender.service.config.Logger.Debug("some members have not taken this node's evidence", "member_count", failureCount.Load(), "error", err)
	}
	return err != nil && !hasBacklog.Load() && verifier.GetMemberCount()-int(failureCount.Load()) >= verifier.QuorumSize
}
