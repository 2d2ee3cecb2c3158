package membership

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/wire"
)

// A network counts as stalled once its latest batch is older than both of these.
const (
	minStallDuration    = 30 * time.Second
	minStallPeriodCount = 20
)

// SubmitRequests verifies requests at once, stores them and sends them to everyone. It refuses
// those that it can tell will not take effect. Submitting a pending request again is harmless.
func (m *Manager) SubmitRequests(requests *wire.SetRequests) error {
	// A named request takes effect even if it expires before its handover.
	if named := m.getNamedCandidate(); named != nil && named.containsRequests(requests) {
		return nil
	}
	if m.isNamedSetMissing() && m.negotiator.rebuildFromSubmission(requests) {
		return nil
	}
	err := m.poolRequests(requests)
	if err != nil && m.isNamedSetMissing() {
		return fmt.Errorf("%w; this node lacks the named member set %s: if the request is part of it, submit the other parts to this node", err, m.named.Header.NextMemberSetHash)
	}
	return err
}

func (held *candidate) containsRequests(requests *wire.SetRequests) bool {
	if change := requests.Change; change != nil && (held.requests.Change == nil || held.requests.Change.ComputeHash() != change.ComputeHash()) {
		return false
	}
	return !slices.ContainsFunc(requests.Rotations, func(rotation protocol.Rotation) bool { return !slices.Contains(held.requests.Rotations, rotation) })
}

// sendPendingChanges lets a new link, whose node may have restarted, refuse a change beside a pending one.
func (n *negotiator) sendPendingChanges(receiver protocol.MemberID) {
	// With this many expected senders, none is honest in about one of 40,000 cases. The submitter's node always sends.
	const senderCount = 16
	for _, held := range n.pool.changes {
		if held.isLocal || n.config.Random.IntN(n.verifier.GetMemberCount()) < senderCount {
			n.actions.sendMessage(&wire.SetRequests{Change: held.ApprovedChange}, receiver)
		}
	}
}

func (m *Manager) poolRequests(requests *wire.SetRequests) error {
	accepted := &wire.SetRequests{Rotations: requests.Rotations}
	if change := requests.Change; change != nil {
		if err := m.negotiator.pool.checkChange(change, m.head.Header.TimeUnixMillis); err != nil {
			return err
		}
	}
	if err := errors.Join(m.checkQuorums(requests.Change), checkCompetingChanges(requests, m.getNamedCandidate(), &m.negotiator.pool)); err != nil {
		return fmt.Errorf("%w: %w", protocol.ErrInvalidChange, err)
	}
	if requests.Change != nil {
		verified, err := m.negotiator.addLocalChange(requests.Change)
		if err != nil {
			return err
		}
		// If the change was already pooled, the submitted approvals are not the verified ones.
		accepted.Change = verified.ApprovedChange
	}
	for index := range requests.Rotations {
		if err := m.negotiator.pool.addLocalRotation(&requests.Rotations[index]); err != nil {
			return err
		}
	}
	if err := m.negotiator.saveState(); err != nil {
		return err
	}
	m.actions.sendMessage(accepted, m.peers.listLinked(nil)...)
	return nil
}

// checkQuorums returns nil if the current set is certifying batches, and the set of change, which may be nil, could too.
func (m *Manager) checkQuorums(change *protocol.ApprovedChange) error {
	const stallAdvice = "only a quorum of running members can certify a handover: restore it, then submit again"
	isLinked := func(member *protocol.Member) bool {
		return member.ID == m.config.Self || m.peers.getPeer(member.ID).isLinked
	}
	if err := checkNextQuorum(m.verifier.MemberSet, &protocol.Change{}, "linkedCount", isLinked); err != nil {
		return fmt.Errorf("%w; a standby has no links, so use the node that holds the lease; otherwise %s", err, stallAdvice)
	}
	age := min(time.UnixMilli(m.now.GetUnixMillis()).Sub(time.UnixMilli(m.head.Header.TimeUnixMillis)), m.now.Monotonic-m.startedAt)
	// A stall for lack of the named set ends only through submissions.
	if age > max(minStallDuration, m.scalePeriod(minStallPeriodCount)) && !m.isAwaitingSet() {
		return fmt.Errorf("this node has seen no batch for %s; %s", age.Truncate(time.Second), stallAdvice)
	}
	if change != nil {
		if err := checkNextQuorum(m.verifier.MemberSet, &change.Change, "linkedOrJoiningCount", isLinked); err != nil {
			return fmt.Errorf("the new member set could certify no batch: %w", err)
		}
	}
	return nil
}

// checkCompetingChanges returns nil unless another change would void requests. A pending change
// stops competing once it has missed a window, so that one that is never ready blocks no other.
func checkCompetingChanges(requests *wire.SetRequests, named *candidate, pending *pool) error {
	for _, rotation := range requests.Rotations {
		if named != nil && named.MemberSet.FindMember(rotation.Member) == nil {
			return fmt.Errorf("member=%d is not in the set that takes office at the end of this epoch", rotation.Member)
		}
	}
	if requests.Change == nil {
		return nil
	}
	hash := requests.Change.ComputeHash()
	if named != nil && named.requests.Change != nil {
		if namedHash := named.requests.Change.ComputeHash(); namedHash != hash {
			return fmt.Errorf("change %s takes effect at the end of this epoch and voids this one: propose it again after that", namedHash)
		}
		return nil
	}
	for _, held := range pending.changes {
		if pending.findChange(hash) == nil && !held.hasMissedWindow {
			return fmt.Errorf("change %s is pending, and only one of the two can take effect: wait for its outcome", held.hash)
		}
	}
	return nil
}

func (n *negotiator) addLocalChange(change *protocol.ApprovedChange) (*verifiedChange, error) {
	if err := n.pool.checkChange(change, n.head.Header.TimeUnixMillis); err != nil {
		return nil, err
	}
	verified, steps := n.planChange(change)
	if err := runSteps(steps); err != nil {
		return nil, fmt.Errorf("%w: %w", protocol.ErrInvalidChange, err)
	}
	verified.isLocal = true
	return verified, nil
}

func (requests *pool) addLocalRotation(rotation *protocol.Rotation) error {
	if err := requests.checkRotation(rotation); err != nil {
		return err
	}
	verified, err := requests.verifyRotation(rotation)
	if err != nil {
		return fmt.Errorf("%w: %w", protocol.ErrInvalidChange, err)
	}
	if requests.rotations[rotation.Member] != verified {
		return requests.checkRotationIsNew(rotation)
	}
	verified.isLocal = true
	return nil
}

// BuildReport returns the members' addresses and the state of the requests.
func (m *Manager) BuildReport() *document.Membership {
	set := m.verifier.MemberSet
	report := &document.Membership{
		MemberSetNumber: set.Number, PendingChanges: []protocol.Hash{}, PendingRotations: []protocol.MemberID{}, Notices: slices.Clone(m.negotiator.notices.recent),
	}
	if m.named != nil {
		report.NextMemberSetHash = &m.named.Header.NextMemberSetHash
	}
	if named := m.GetNamedSet(); named != nil && set.Parameters.HasGateway() {
		report.LeavingMembers = append([]protocol.MemberID{}, set.ComputeUpdate(named.MemberSet).Removed...)
	}
	for _, change := range m.negotiator.pool.changes {
		report.PendingChanges = append(report.PendingChanges, change.hash)
	}
	for _, rotation := range m.negotiator.pool.listRotations() {
		report.PendingRotations = append(report.PendingRotations, rotation.Member)
	}
	for _, member := range set.Members {
		report.Addresses = append(report.Addresses, document.MemberAddress{Member: member.ID, Address: m.GetAddress(member.ID)})
	}
	return report
}
