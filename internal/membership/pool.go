package membership

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

const (
	// maxRotationsPerEpoch bounds the unsolicited rotations that are verified for one member.
	maxRotationsPerEpoch = 2
	// dueWindowCount is the windowCount from which this member acknowledges no set that omits a request.
	dueWindowCount = 1
)

// requestState is what a verified request carries besides its content.
type requestState struct {
	validated []*protocol.ValidatedRecord
	// isLocal marks a request that was submitted to this node, which stores it and keeps forwarding it.
	isLocal bool
	// windowCount is the number of windows that have opened since the request was pooled.
	windowCount int
}

type verifiedChange struct {
	*protocol.ApprovedChange
	requestState
	hash protocol.Hash
	// hasMissedWindow is set once it has lacked readiness throughout a window.
	hasMissedWindow bool
	// joiningKeys holds the identity keys of Joining.
	joiningKeys map[protocol.PublicKey]bool
}

type verifiedRotation struct {
	*protocol.Rotation
	requestState
	// arrival orders rotations when an offer has no room for all.
	arrival uint64
}

// pool holds the verified requests that are not yet in effect.
type pool struct {
	checker  Checker
	verifier *protocol.Verifier
	// changes is in ascending order of expiry and hash. It has no limit, so that replayed changes
	// cannot displace one. Each needed a quorum of owners.
	changes []*verifiedChange
	// rotations holds each member's latest. No two share a key, so all fit in one set.
	rotations      map[protocol.MemberID]*verifiedRotation
	rotationCounts map[protocol.MemberID]int
	arrivalCount   uint64
	// usedKeys holds all keys of verifier's set, and identityKeys its identity keys.
	usedKeys     keySet
	identityKeys map[protocol.PublicKey]bool
}

func newPool(checker Checker) pool {
	return pool{checker: checker, rotations: make(map[protocol.MemberID]*verifiedRotation), rotationCounts: make(map[protocol.MemberID]int)}
}

func (requests *pool) findChange(hash protocol.Hash) *verifiedChange {
	if index := slices.IndexFunc(requests.changes, func(held *verifiedChange) bool { return held.hash == hash }); index >= 0 {
		return requests.changes[index]
	}
	return nil
}

// listRotations returns the rotations in order of arrival.
func (requests *pool) listRotations() []*verifiedRotation {
	return slices.SortedFunc(maps.Values(requests.rotations), func(a, b *verifiedRotation) int { return cmp.Compare(a.arrival, b.arrival) })
}

type keySet map[string]bool

func listOnlineKeys(record *protocol.MemberRecord) []string {
	return []string{string(record.IdentityKey[:]), string(record.TicketKey[:]), string(record.VoteKey[:])}
}

func (keys keySet) addRecord(record *protocol.MemberRecord) {
	for _, key := range append(listOnlineKeys(record), string(record.OwnerKey[:])) {
		keys[key] = true
	}
}

// areKeysUnused reports whether the online keys of record differ from each other and from keys.
func (keys keySet) areKeysUnused(record *protocol.MemberRecord) bool {
	return record.IdentityKey != record.TicketKey && !slices.ContainsFunc(listOnlineKeys(record), func(key string) bool { return keys[key] })
}

func (requests *pool) setVerifier(verifier *protocol.Verifier) {
	requests.verifier, requests.usedKeys, requests.identityKeys = verifier, keySet{}, make(map[protocol.PublicKey]bool)
	for index := range verifier.MemberSet.Members {
		record := &verifier.MemberSet.Members[index].MemberRecord
		requests.usedKeys.addRecord(record)
		requests.identityKeys[record.IdentityKey] = true
	}
}

func (requests *pool) countWindow() {
	clear(requests.rotationCounts)
	for _, held := range requests.changes {
		held.windowCount++
	}
	for _, held := range requests.rotations {
		held.windowCount++
	}
}

// isReadinessSigner reports whether identityKey is that of a member, or of a firm that a pooled change admits.
func (requests *pool) isReadinessSigner(identityKey protocol.PublicKey) bool {
	return requests.identityKeys[identityKey] || slices.ContainsFunc(requests.changes, func(held *verifiedChange) bool { return held.joiningKeys[identityKey] })
}

// checkRotation applies the checks that need no signature.
func (requests *pool) checkRotation(rotation *protocol.Rotation) error {
	if err := requests.verifier.CheckRotation(rotation); err != nil {
		return err
	}
	if !requests.usedKeys.areKeysUnused(&rotation.Record) {
		return fmt.Errorf("%w: rotation of member=%d repeats a key, expected three new ones", protocol.ErrInvalidChange, rotation.Member)
	}
	return nil
}

// checkRotationIsNew returns nil if rotation can join the pool, or replace its member's pooled one.
func (requests *pool) checkRotationIsNew(rotation *protocol.Rotation) error {
	record := &rotation.Record
	if held := requests.rotations[rotation.Member]; held != nil && held.Record.KeySequence >= record.KeySequence {
		return fmt.Errorf("%w: key_sequence=%d, expected more than the pending %d; to replace that rotation, run members rotate again",
			protocol.ErrInvalidChange, record.KeySequence, held.Record.KeySequence)
	}
	for id, held := range requests.rotations {
		keys := []protocol.PublicKey{held.Record.IdentityKey, held.Record.TicketKey}
		if id != rotation.Member && (held.Record.VoteKey == record.VoteKey || slices.Contains(keys, record.IdentityKey) || slices.Contains(keys, record.TicketKey)) {
			return fmt.Errorf("%w: the pending rotation of member=%d uses one of its keys", protocol.ErrInvalidChange, id)
		}
	}
	return requests.checkRotation(rotation)
}

// checkChange applies the checks that need no signature.
func (requests *pool) checkChange(change *protocol.ApprovedChange, headTimeUnixMillis int64) error {
	if _, err := requests.verifier.BuildNextSet(&change.Change, nil); err != nil {
		return err
	}
	if change.ExpiryUnixMillis <= headTimeUnixMillis {
		return fmt.Errorf("%w: it expired at time=%d, and the latest certified time is %d", protocol.ErrInvalidChange, change.ExpiryUnixMillis, headTimeUnixMillis)
	}
	return cmp.Or(CheckJoiningKeys(requests.verifier.MemberSet, &change.Change), requests.verifier.CheckApprovers(change.Approvals))
}

func (requests *pool) verifyRecord(record *protocol.MemberRecord, result *requestState) error {
	validated, err := requests.checker.VerifyRecord(record)
	if validated != nil {
		result.validated = append(result.validated, validated)
	}
	return err
}

// verifyRotation returns rotation as verified, and pools it if it is new.
func (requests *pool) verifyRotation(rotation *protocol.Rotation) (*verifiedRotation, error) {
	held := requests.rotations[rotation.Member]
	if held != nil && *held.Rotation == *rotation {
		return held, nil
	}
	requests.arrivalCount++
	verified := &verifiedRotation{Rotation: new(*rotation), arrival: requests.arrivalCount}
	if err := requests.checker.VerifyRotation(rotation); err != nil {
		return nil, err
	}
	if err := requests.verifyRecord(&rotation.Record, &verified.requestState); err != nil {
		return nil, err
	}
	if requests.checkRotationIsNew(rotation) == nil {
		requests.rotations[rotation.Member] = verified
	}
	return verified, nil
}

// listRequests returns the requests that satisfy isIncluded, as messages.
func (requests *pool) listRequests(isIncluded func(*requestState) bool) (pending []wire.SetRequests) {
	for _, change := range requests.changes {
		if isIncluded(&change.requestState) {
			pending = append(pending, wire.SetRequests{Change: change.ApprovedChange})
		}
	}
	var rotations []protocol.Rotation
	for _, rotation := range requests.listRotations() {
		if isIncluded(&rotation.requestState) {
			rotations = append(rotations, *rotation.Rotation)
		}
	}
	for chunk := range slices.Chunk(rotations, wire.MaxRotationCount) {
		pending = append(pending, wire.SetRequests{Rotations: chunk})
	}
	return pending
}

// planChange returns the steps that verify change, whose approvers are checked, and
// pool it. The result is valid once they have passed. Approvals come first, so a
// change that no quorum approved costs little.
func (n *negotiator) planChange(change *protocol.ApprovedChange) (*verifiedChange, []step) {
	verified := &verifiedChange{ApprovedChange: change, hash: change.ComputeHash(), joiningKeys: make(map[protocol.PublicKey]bool)}
	if held := n.pool.findChange(verified.hash); held != nil {
		return held, nil
	}
	var steps []step
	message := change.BuildApprovalMessage()
	for index := range change.Approvals {
		steps = append(steps, step{signatureCost, func() error { return n.config.Checker.VerifyApproval(&change.Approvals[index], message) }})
	}
	for index := range change.Joining {
		steps = append(steps, step{recordCost, func() error {
			applicant := &change.Joining[index]
			verified.joiningKeys[applicant.IdentityKey] = true
			return cmp.Or(n.config.Checker.VerifyAddress(&applicant.AddressRecord), n.pool.verifyRecord(&applicant.MemberRecord, &verified.requestState))
		}})
	}
	return verified, append(steps, step{buildCost, func() error {
		if n.pool.findChange(verified.hash) == nil && n.pool.checkChange(change, n.head.Header.TimeUnixMillis) == nil {
			if n.config.ArchiveChange != nil {
				n.config.ArchiveChange(change)
			}
			n.pool.changes = append(n.pool.changes, verified)
			slices.SortFunc(n.pool.changes, func(a, b *verifiedChange) int {
				return cmp.Or(cmp.Compare(a.ExpiryUnixMillis, b.ExpiryUnixMillis), bytes.Compare(a.hash[:], b.hash[:]))
			})
			n.applyWaitingReadiness()
		}
		return nil
	}})
}

// handleRequests queues the verification of the requests that are new to this node.
func (n *negotiator) handleRequests(sender *peer, requests *wire.SetRequests) {
	if change := requests.Change; change != nil && change.ChangeCounter == n.verifier.MemberSet.ChangeCounter {
		if verified, steps := n.planChange(change); len(steps) > 0 {
			// A change that does not apply is no fault of its sender, whose head may differ.
			var checkErr error
			check := step{buildCost, func() error {
				checkErr = n.pool.checkChange(change, n.head.Header.TimeUnixMillis)
				return nil
			}}
			isObsolete := func() bool { return checkErr != nil || n.pool.findChange(verified.hash) != nil }
			n.work.queueBackgroundJob(&job{sender: sender, steps: append([]step{check}, steps...), isObsolete: isObsolete})
		}
	}
	for index := range requests.Rotations {
		rotation := &requests.Rotations[index]
		// A member's first rotation is always admitted. During an offer no other is, so that each new offer extends the last.
		isObsolete := func() bool {
			isFinal := n.pool.rotations[rotation.Member] != nil && (n.ownOffer != nil || n.pool.rotationCounts[rotation.Member] >= maxRotationsPerEpoch)
			return isFinal || n.pool.checkRotationIsNew(rotation) != nil
		}
		if !isObsolete() {
			n.work.queueBackgroundJob(&job{sender: sender, isObsolete: isObsolete, steps: []step{{recordCost, func() error {
				_, err := n.pool.verifyRotation(rotation)
				if err == nil {
					n.pool.rotationCounts[rotation.Member]++
				}
				return err
			}}}})
		}
	}
}
