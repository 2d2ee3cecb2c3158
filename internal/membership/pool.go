package membership

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"

	"laketon.example/laketon/internal/wire"
	"laketon.example/laketon/protocol"
)

const (
	// maxChangeCount bounds the changes held for one ChangeCounter. Each needed a quorum of owners.
	maxChangeCount = 4
	// maxRotationsPerEpoch bounds the unsolicited rotations that are verified for one member.
	maxRotationsPerEpoch = 2
	// forwarderCount is the expected number of members that forward other nodes' requests to the next coordinator.
	forwarderCount = 4
)

// requestState is what a verified request carries besides its content.
type requestState struct {
	validated []*protocol.ValidatedRecord
	// isLocal marks a request that was submitted to this node, which stores it and keeps forwarding it.
	isLocal bool
}

type verifiedChange struct {
	*protocol.ApprovedChange
	requestState
	hash protocol.Hash
}

type verifiedRotation struct {
	*protocol.Rotation
	requestState
	// arrival orders rotations when an offer has no room for all.
	arrival uint64
}

// pool holds the verified requests that are not yet in effect.
type pool struct {
	// changes is in ascending order of expiry and hash.
	changes []*verifiedChange
	// rotations holds each member's latest.
	rotations      map[protocol.MemberID]*verifiedRotation
	rotationCounts map[protocol.MemberID]int
	arrivalCount   uint64
	// usedKeys holds the keys of the current member set, once they are needed.
	usedKeys keySet
}

func newPool() pool {
	return pool{rotations: make(map[protocol.MemberID]*verifiedRotation), rotationCounts: make(map[protocol.MemberID]int)}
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

// checkRotation applies the checks that need no signature.
func (m *Manager) checkRotation(rotation *protocol.Rotation) error {
	if err := m.verifier.CheckRotation(rotation); err != nil {
		return err
	}
	if m.pool.usedKeys == nil {
		m.pool.usedKeys = keySet{}
		for index := range m.verifier.MemberSet.Members {
			m.pool.usedKeys.addRecord(&m.verifier.MemberSet.Members[index].MemberRecord)
		}
	}
	if !m.pool.usedKeys.areKeysUnused(&rotation.Record) {
		return fmt.Errorf("%w: rotation of member=%d repeats a key, expected three new ones", protocol.ErrInvalidChange, rotation.Member)
	}
	return nil
}

// isChangeCurrent reports whether change is unexpired and for the current member set.
func (m *Manager) isChangeCurrent(change *protocol.Change) bool {
	return change.ChangeCounter == m.verifier.MemberSet.ChangeCounter && change.ExpiryUnixMillis > m.head.Header.TimeUnixMillis
}

// checkChange applies the checks that need no signature.
func (m *Manager) checkChange(change *protocol.ApprovedChange) error {
	if _, err := m.verifier.BuildNextSet(&change.Change, nil); err != nil {
		return err
	}
	if !m.isChangeCurrent(&change.Change) {
		return fmt.Errorf("%w: it expired at time=%d, and the latest certified time is %d", protocol.ErrInvalidChange, change.ExpiryUnixMillis, m.head.Header.TimeUnixMillis)
	}
	return m.verifier.CheckApprovers(change.Approvals)
}

func (m *Manager) prunePool() {
	maps.DeleteFunc(m.pool.rotations, func(_ protocol.MemberID, held *verifiedRotation) bool { return m.checkRotation(held.Rotation) != nil })
	m.pool.changes = slices.DeleteFunc(m.pool.changes, func(held *verifiedChange) bool { return m.checkChange(held.ApprovedChange) != nil })
}

func (m *Manager) verifyRecord(record *protocol.MemberRecord, result *requestState) error {
	validated, err := m.config.Checker.VerifyRecord(record)
	if validated != nil {
		result.validated = append(result.validated, validated)
	}
	return err
}

// verifyRotation returns rotation as verified, and pools it if it is its member's latest.
func (m *Manager) verifyRotation(rotation *protocol.Rotation) (*verifiedRotation, error) {
	held := m.pool.rotations[rotation.Member]
	if held != nil && *held.Rotation == *rotation {
		return held, nil
	}
	m.pool.arrivalCount++
	verified := &verifiedRotation{Rotation: new(*rotation), arrival: m.pool.arrivalCount}
	if err := m.config.Checker.VerifyRotation(rotation); err != nil {
		return nil, err
	}
	if err := m.verifyRecord(&rotation.Record, &verified.requestState); err != nil {
		return nil, err
	}
	if m.isRotationNew(rotation) {
		m.pool.rotations[rotation.Member] = verified
	}
	return verified, nil
}

func (m *Manager) isRotationNew(rotation *protocol.Rotation) bool {
	held := m.pool.rotations[rotation.Member]
	return (held == nil || held.Record.KeySequence < rotation.Record.KeySequence) && m.checkRotation(rotation) == nil
}

// planChange returns the steps that verify change, whose approvers are checked, and
// pool it. The result is valid once they have passed. Approvals come first, so a
// change that no quorum approved costs little.
func (m *Manager) planChange(change *protocol.ApprovedChange) (*verifiedChange, []step) {
	verified := &verifiedChange{ApprovedChange: change, hash: change.ComputeHash()}
	if held := m.pool.findChange(verified.hash); held != nil {
		return held, nil
	}
	var steps []step
	message := change.BuildApprovalMessage()
	for index := range change.Approvals {
		steps = append(steps, step{signatureCost, func() error { return m.config.Checker.VerifyApproval(&change.Approvals[index], message) }})
	}
	for index := range change.Joining {
		steps = append(steps, step{recordCost, func() error {
			applicant := &change.Joining[index]
			return cmp.Or(m.config.Checker.VerifyAddress(&applicant.AddressRecord), m.verifyRecord(&applicant.MemberRecord, &verified.requestState))
		}})
	}
	return verified, append(steps, step{buildCost, func() error {
		if m.pool.findChange(verified.hash) == nil && m.checkChange(change) == nil {
			m.pool.changes = append(m.pool.changes, verified)
			slices.SortFunc(m.pool.changes, func(a, b *verifiedChange) int {
				return cmp.Or(cmp.Compare(a.ExpiryUnixMillis, b.ExpiryUnixMillis), bytes.Compare(a.hash[:], b.hash[:]))
			})
			m.pool.changes = m.pool.changes[:min(len(m.pool.changes), maxChangeCount)]
		}
		return nil
	}})
}

// handleRequests queues the verification of the requests that are new to this node.
func (m *Manager) handleRequests(sender *peer, requests *wire.SetRequests) {
	if change := requests.Change; change != nil && m.isChangeCurrent(&change.Change) && m.verifier.CheckApprovers(change.Approvals) == nil {
		if _, steps := m.planChange(change); len(steps) > 0 {
			m.queueBackgroundJob(sender, steps)
		}
	}
	isNeeded := func(rotation *protocol.Rotation) bool {
		return m.isRotationNew(rotation) && m.pool.rotationCounts[rotation.Member] < maxRotationsPerEpoch
	}
	for index := range requests.Rotations {
		if rotation := &requests.Rotations[index]; isNeeded(rotation) {
			m.queueBackgroundJob(sender, []step{{recordCost, func() (err error) {
				if isNeeded(rotation) {
					if _, err = m.verifyRotation(rotation); err == nil {
						m.pool.rotationCounts[rotation.Member]++
					}
				}
				return err
			}}})
		}
	}
}

// SubmitRequests verifies requests at once, stores them and sends them to everyone.
// Submitting a request again is harmless.
func (m *Manager) SubmitRequests(requests *wire.SetRequests) error {
	if err := m.addLocalRequests(requests); err != nil {
		return err
	}
	if err := m.saveState(); err != nil {
		return err
	}
	m.sendMessage(requests, m.listLinked(nil)...)
	return nil
}

func (m *Manager) addLocalRequests(requests *wire.SetRequests) error {
	if change := requests.Change; change != nil {
		verified, steps := m.planChange(change)
		if err := m.checkChange(change); err != nil {
			return err
		}
		if err := runSteps(steps); err != nil {
			return fmt.Errorf("%w: %w", protocol.ErrInvalidChange, err)
		}
		if verified.isLocal = true; m.pool.findChange(verified.hash) == nil {
			return fmt.Errorf("%w: %d changes that expire earlier are pending, and the first to take effect voids this one", protocol.ErrInvalidChange, maxChangeCount)
		}
	}
	for index := range requests.Rotations {
		rotation := &requests.Rotations[index]
		if err := m.checkRotation(rotation); err != nil {
			return err
		}
		verified, err := m.verifyRotation(rotation)
		if err != nil {
			return fmt.Errorf("%w: %w", protocol.ErrInvalidChange, err)
		}
		if held := m.pool.rotations[rotation.Member]; held != verified {
			return fmt.Errorf("%w: key_sequence=%d, expected more than the pending %d", protocol.ErrInvalidChange, rotation.Record.KeySequence, held.Record.KeySequence)
		}
		verified.isLocal = true
	}
	return nil
}

// ListPending returns the requests that are not yet in effect, or only those submitted to this node.
func (m *Manager) ListPending(isLocalOnly bool) (pending []wire.SetRequests) {
	for _, change := range m.pool.changes {
		if change.isLocal || !isLocalOnly {
			pending = append(pending, wire.SetRequests{Change: change.ApprovedChange})
		}
	}
	var rotations []protocol.Rotation
	for _, rotation := range m.pool.listRotations() {
		if rotation.isLocal || !isLocalOnly {
			rotations = append(rotations, *rotation.Rotation)
		}
	}
	for chunk := range slices.Chunk(rotations, wire.MaxRotationCount) {
		pending = append(pending, wire.SetRequests{Rotations: chunk})
	}
	return pending
}

// forwardRequests repairs what receiver missed of the first broadcast.
func (m *Manager) forwardRequests(receiver protocol.MemberID) {
	for _, requests := range m.ListPending(m.config.Random.IntN(m.verifier.GetMemberCount()) >= forwarderCount) {
		m.sendMessage(&requests, receiver)
	}
}
