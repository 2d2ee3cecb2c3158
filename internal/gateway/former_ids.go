package gateway

import (
	"errors"
	"fmt"
	"os"

	"laketon.example/laketon/internal/atomicfile"
	"laketon.example/laketon/internal/gateway/queue"
	"laketon.example/laketon/internal/protocol"
)

// A queue has only the keys of its own member id. So it takes a new key only with a first_attempt_batch after each batch in which
// the firm may have had another id. Any removed member may be the firm under another name.
//
// Earlier releases compared names. Their data directories keep that rule, because their applications may lack first_attempt_batch.
// See journal/bugs/new-member-id-repeats-payments.md.

// joinedAfterRemovalFileName is empty. It precedes the first keys of a member that was admitted with or after a removal.
const joinedAfterRemovalFileName = "joined_after_removal"

// priorRemovals describes the removals from member sets with gateways, up to a member's admission.
// Each field is the batch after the last such removal of its kind, or 0.
type priorRemovals struct {
	ofAnyMember, ofSameName, atAdmission uint64
}

func (gateway *gateway) findPriorRemovals() (removals priorRemovals) {
	endBatchByName := map[string]uint64{}
	for _, handover := range gateway.config.Node.GetTrustStore().ListHandovers() {
		endBatch := handover.Certificate.Header.Batch + 1
		previous := gateway.Chain.FindVerifier(endBatch - 1).MemberSet
		if previous.NextMemberID > gateway.Member {
			break
		}
		var removed []protocol.MemberID
		if previous.Parameters.HasGateway() {
			removed = handover.Update.Removed
		}
		removals.atAdmission = 0
		for _, member := range removed {
			removals.ofAnyMember, removals.atAdmission, endBatchByName[previous.FindMember(member).Name] = endBatch, endBatch, endBatch
		}
		if admitted := gateway.Chain.FindVerifier(endBatch).MemberSet.FindMember(gateway.Member); admitted != nil {
			removals.ofSameName = endBatchByName[admitted.Name]
		}
	}
	return removals
}

// setKeyFloor sets MinKeyFloorBatch and RequiresFirstAttemptBatch. It precedes the opening of the queue.
func (gateway *gateway) setKeyFloor(options *queue.Options) error {
	removals := gateway.findPriorRemovals()
	if removals.ofAnyMember == 0 {
		return nil
	}
	markerPath := gateway.getPath(joinedAfterRemovalFileName)
	_, markerErr := os.Stat(markerPath)
	_, keysErr := os.Stat(gateway.getPath(queue.KeysDirectoryName))
	isMarkerMissing := errors.Is(markerErr, os.ErrNotExist)
	if isOfEarlierRelease := isMarkerMissing && keysErr == nil; isOfEarlierRelease {
		options.MinKeyFloorBatch, options.RequiresFirstAttemptBatch = max(removals.ofSameName, removals.atAdmission), removals.ofSameName > 0
		return nil
	}
	options.MinKeyFloorBatch, options.RequiresFirstAttemptBatch = removals.ofAnyMember, true
	if !isMarkerMissing {
		return nil
	}
	if err := atomicfile.WriteFile(markerPath, nil, 0o600); err != nil {
		return fmt.Errorf("create %s: %w", markerPath, err)
	}
	return nil
}
