package rules

import (
	"slices"
	"time"

	"laketon.example/laketon/internal/gateway/lane"
)

const (
	// acksPerPeriod and maxAckBurst limit the signatures that one lane costs. maxAckBurst also bounds its waiting requests.
	acksPerPeriod = 4
	maxAckBurst   = 8
)

// signedLane is the state of a signer for one lane.
type signedLane struct {
	// ackRequests lists the tips that wait for their chunks, their batch or the rate limit, oldest first.
	ackRequests []lane.Tip
	// ackClock advances by period/acksPerPeriod with each signature, and never trails the time.
	ackClock time.Duration
}

func (m *Machine) handleAckRequest(sender *peerState, tip lane.Tip) {
	if tip.Member != sender.member || tip.Batch > m.latest.number+maxLeadBatchCount {
		return
	}
	if !slices.Contains(sender.ackRequests, tip) {
		sender.ackRequests = append(sender.ackRequests, tip)
		sender.ackRequests = slices.Delete(sender.ackRequests, 0, max(0, len(sender.ackRequests)-maxAckBurst))
	}
	m.signAcks(sender)
}

// signAcks signs each request of owner that it can, and drops those that it never will.
func (m *Machine) signAcks(owner *peerState) {
	if len(owner.ackRequests) == 0 {
		return
	}
	state, interval := m.getAppliedLane(owner.member), m.latest.parameters.GetPeriod()/acksPerPeriod
	owner.ackRequests = slices.DeleteFunc(owner.ackRequests, func(tip lane.Tip) bool {
		if tip.Batch < m.latest.minBatch || state.IsObsolete(tip.Generation, tip.Height) {
			return true
		}
		if !m.canSign(tip.Batch) || owner.ackClock >= m.now+maxAckBurst*interval || !m.holdsChain(tip) {
			return false
		}
		owner.ackClock = max(owner.ackClock, m.now) + interval
		crypto, networkID := m.config.Crypto, m.networkID
		signTip := func() *lane.Ack { return &lane.Ack{Tip: tip, Share: crypto.SignStorage(tip.BuildMessage(networkID))} }
		startJob(m, signTip, func(ack *lane.Ack) { m.sendMessage(tip.Member, ack) })
		return true
	})
}

// canSign reports whether the certificates of batch have this gateway's storage key. An owner ignores a member that signs with another.
func (m *Machine) canSign(batch uint64) bool {
	index, isMember := m.latest.verifier.MemberSet.FindIndex(m.config.Member)
	if !isMember || !m.latest.isCurrent(batch) {
		return false
	}
	keys := m.findKeys(m.latest, batch)
	return keys != nil && keys.list[index] == m.config.Crypto.GetStorageKey()
}
