package rules

import (
	"cmp"
	"slices"

	"laketon.example/laketon/internal/gateway/lane"
)

// maxCertificateCount bounds the certificates that a gateway keeps of one lane, for the batches that it may lead.
const maxCertificateCount = 8

type verificationState uint8

const (
	unverified verificationState = iota
	verifying
	verified
)

type tipCandidate struct {
	*lane.Certified
	state verificationState
}

type openCandidate struct {
	*lane.Open
	state verificationState
}

// laneCandidates holds what a member has sent for cuts. Only a leader verifies it.
type laneCandidates struct {
	// tips ascend strictly by generation and height.
	tips []*tipCandidate
	open *openCandidate
	// verificationCount counts the member's signatures in jobs since the last batch that this member led was certified.
	verificationCount int
}

func compareTips(a, b *lane.Tip) int {
	return cmp.Or(cmp.Compare(a.Generation, b.Generation), cmp.Compare(a.Height, b.Height))
}

// isUseful reports whether a tip or an Open of batch can be in the cut of an open batch, or of one that is soon certified.
func (m *Machine) isUseful(batch uint64) bool {
	return batch <= m.latest.number+maxLeadBatchCount && batch+lane.ExpiryBatchCount+uint64(m.latest.parameters.SealLag) > m.latest.number
}

func (m *Machine) handleCertified(sender *peerState, certified *lane.Certified) {
	state := m.getAppliedLane(sender.member)
	if certified.Member != sender.member || m.isIgnored(sender) || !m.isUseful(certified.Batch) ||
		certified.Generation > state.Generation+1 || state.IsObsolete(certified.Generation, certified.Height) {
		return
	}
	index, isListed := slices.BinarySearchFunc(sender.tips, &certified.Tip, func(listed *tipCandidate, tip *lane.Tip) int {
		return compareTips(&listed.Tip, tip)
	})
	switch {
	case !isListed:
		sender.tips = slices.Insert(sender.tips, index, &tipCandidate{Certified: certified})
	case sender.tips[index].Batch < certified.Batch:
		sender.tips[index] = &tipCandidate{Certified: certified}
	default:
		return
	}
	if len(sender.tips) > maxCertificateCount {
		sender.tips = slices.Delete(sender.tips, 1, 2) // The lowest tip may be the only one that fits a cut.
	}
	m.leader.isScanNeeded = true
}

func (m *Machine) handleOpen(sender *peerState, open *lane.Open) {
	if open.Member != sender.member || m.isIgnored(sender) || !m.isUseful(open.Batch) ||
		open.Generation <= m.getAppliedLane(sender.member).Generation {
		return
	}
	if sender.open == nil || *sender.open.Open != *open {
		sender.open, m.leader.isScanNeeded = &openCandidate{Open: open}, true
	}
}

// pruneCandidates drops what the applied state or the latest batch has made useless.
func (m *Machine) pruneCandidates(peer *peerState) {
	state := m.getAppliedLane(peer.member)
	peer.tips = slices.DeleteFunc(peer.tips, func(tip *tipCandidate) bool {
		return state.IsObsolete(tip.Generation, tip.Height) || !m.isUseful(tip.Batch)
	})
	if peer.open != nil && (peer.open.Generation <= state.Generation || !m.isUseful(peer.open.Batch)) {
		peer.open = nil
	}
}

// rejectCandidates follows an invalid signature of peer.
func (m *Machine) rejectCandidates(peer *peerState) {
	peer.tips, peer.open = nil, nil
	m.ignorePeer(peer)
}
