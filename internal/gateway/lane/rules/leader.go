package rules

import (
	"cmp"
	"slices"
	"time"

	"laketon.example/laketon/internal/gateway/lane"
	"laketon.example/laketon/internal/protocol"
)

const (
	// dispersalTime is what a cut needs, besides a round trip, to be coded, relayed, checked, synced and signed.
	dispersalTime = 150 * time.Millisecond
	// maxVerificationWait is how long after its certificate a batch waits, beyond its CutTime, for signatures that arrived before it.
	maxVerificationWait = 150 * time.Millisecond
	// maxVerificationCount bounds the signatures of one member that a leader verifies for a batch.
	maxVerificationCount = maxCertificateCount + acksPerPeriod
)

// ComputeCutDelay returns the time from a batch's certificate to its cut. The seal then meets its deadline.
// Whole periods of further slack are left unused if an earlier header can record the seal, which makes the batch final that much sooner.
func ComputeCutDelay(parameters protocol.Parameters) time.Duration {
	delay := max(0, parameters.ComputeSealSchedule().Window-parameters.GetMaxRoundTrip()-dispersalTime)
	return max(delay%parameters.GetPeriod(), delay-time.Duration(parameters.CountEarlySeals())*parameters.GetPeriod())
}

type leader struct {
	// batches lists the open batches of the member that have no cut yet.
	batches []*ledBatch
	// isScanNeeded is set if a candidate may have become worth verifying.
	isScanNeeded bool
}

type ledBatch struct {
	*batchView
	cutTime, lastCutTime time.Duration
	// firstPendingCount is the number of signatures in the jobs of the first scan.
	firstPendingCount int
	isScanned         bool
}

func (m *Machine) startLeading(batch Batch) {
	if batch.Leader != m.config.Member {
		return
	}
	led := &ledBatch{batchView: m.latest, cutTime: batch.CutTime, lastCutTime: m.now + maxVerificationWait}
	m.leader.batches, m.leader.isScanNeeded = append(m.leader.batches, led), true
	for _, peer := range m.peerList {
		peer.verificationCount = 0
	}
}

func (m *Machine) advanceLeader() {
	m.leader.batches = slices.DeleteFunc(m.leader.batches, func(led *ledBatch) bool {
		if !m.isOpen(led.number) {
			return true
		}
		// Two gateways of one member would split the storers between their cuts.
		lanes, isKnown := m.history.findState(led.computeStateBatch(led.number))
		if !isKnown || m.opener.role.Phase == Standby {
			return false
		}
		if m.leader.isScanNeeded || !led.isScanned {
			m.verifyCandidates(led, lanes)
		}
		if !m.pollDeadline(led.cutTime) || led.firstPendingCount > 0 && !m.pollDeadline(led.lastCutTime) {
			return false
		}
		cut := &lane.Cut{Tips: m.selectTips(led.batchView, lanes), Opens: m.selectOpens(led.batchView)}
		m.actions.Cuts = append(m.actions.Cuts, Proposal{Batch: led.number, Cut: cut})
		return true
	})
	m.leader.isScanNeeded = false
}

// listCurrentTips returns the candidates of peer that the cut of view may hold.
func listCurrentTips(view *batchView, peer *peerState) (tips []*tipCandidate) {
	for _, tip := range peer.tips {
		if view.isCurrent(tip.Batch) && view.hasMember(peer.member) {
			tips = append(tips, tip)
		}
	}
	return tips
}

// verifyCandidates starts jobs for the applicable Opens and each lane's newest tip, and for older tips if the newest exceed the bound.
func (m *Machine) verifyCandidates(led *ledBatch, lanes lane.Lanes) {
	var newest, older []*tipCandidate
	bound, totalExcess := lane.ComputeCutBound(led.parameters), uint64(0)
	for _, peer := range m.peerList {
		if tips := listCurrentTips(led.batchView, peer); len(tips) > 0 {
			last := tips[len(tips)-1]
			newest, older = append(newest, last), append(older, tips[:len(tips)-1]...)
			totalExcess += min(bound+1, lanes.GetLane(peer.member).ComputeExcess(&last.Tip))
		}
	}
	if totalExcess > bound {
		newest = append(newest, older...)
	}
	// Only the first scan delays the cut, so that later candidates cannot.
	pendingCount := new(int)
	if !led.isScanned {
		pendingCount, led.isScanned = &led.firstPendingCount, true
	}
	m.verifyTips(led.batchView, newest, pendingCount)
	m.verifyOpens(led.batchView, pendingCount)
}

func (m *Machine) verifyTips(view *batchView, tips []*tipCandidate, pendingCount *int) {
	var checks []certificateCheck
	candidates := map[*lane.Certified]*tipCandidate{}
	for _, tip := range tips {
		peer := m.peers[tip.Member]
		if tip.state != unverified || peer.verificationCount >= maxVerificationCount {
			continue
		}
		if check, err := m.prepareCertificate(view, tip.Certified); err == nil {
			checks, candidates[tip.Certified], tip.state = append(checks, check), tip, verifying
			peer.verificationCount++
		}
	}
	*pendingCount += len(checks)
	m.verifyCertificates(checks, func(certified *lane.Certified, isValid bool) {
		*pendingCount--
		m.recordVerification(certified.Member, &candidates[certified].state, isValid)
	})
}

func (m *Machine) verifyOpens(view *batchView, pendingCount *int) {
	for _, open := range m.listApplicableOpens(view) {
		peer := m.peers[open.Member]
		if open.state != unverified || peer.verificationCount >= maxVerificationCount {
			continue
		}
		open.state = verifying
		peer.verificationCount++
		*pendingCount++
		m.verifyOpen(view, open.Open, func(isValid bool) {
			*pendingCount--
			m.recordVerification(open.Member, &open.state, isValid)
		})
	}
}

func (m *Machine) recordVerification(member protocol.MemberID, state *verificationState, isValid bool) {
	if isValid {
		*state = verified
		return
	}
	m.rejectCandidates(m.peers[member])
	m.leader.isScanNeeded = true
}

// listApplicableOpens returns the Opens that the cut of view has room for, those of the least recently opened lanes first.
// The order among equals rotates, so that the cuts of consecutive undecided batches hold different ones.
func (m *Machine) listApplicableOpens(view *batchView) (opens []*openCandidate) {
	members := view.verifier.MemberSet.Members
	firstIndex := int(view.number * lane.MaxOpenCount % uint64(len(members)))
	for offset := range members {
		peer := m.peers[members[(firstIndex+offset)%len(members)].ID]
		if peer != nil && peer.open != nil && view.isCurrent(peer.open.Batch) &&
			peer.open.Generation == m.getAppliedLane(peer.member).Generation+1 {
			opens = append(opens, peer.open)
		}
	}
	slices.SortStableFunc(opens, func(a, b *openCandidate) int {
		return cmp.Compare(m.getAppliedLane(a.Member).OpenBatch, m.getAppliedLane(b.Member).OpenBatch)
	})
	return opens[:min(len(opens), lane.MaxOpenCount)]
}

func (m *Machine) selectOpens(view *batchView) (opens []lane.Open) {
	for _, open := range m.listApplicableOpens(view) {
		if open.state == verified {
			opens = append(opens, *open.Open)
		}
	}
	slices.SortFunc(opens, func(a, b lane.Open) int { return cmp.Compare(a.Member, b.Member) })
	return opens
}
