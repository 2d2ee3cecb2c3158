package rules

import (
	"slices"

	"laketon.example/laketon/internal/gateway/lane"
)

// resentCertificateCount is the number of a large lane's newest certificates that each leader gets.
const resentCertificateCount = 3

// recordLeader follows a new batch.
func (m *Machine) recordLeader(batch Batch) {
	roundTrip := m.latest.parameters.GetMaxRoundTrip()
	m.uncutBatches = slices.DeleteFunc(m.uncutBatches, func(earlier Batch) bool {
		return earlier.CutTime+roundTrip < m.now || !m.isOpen(earlier.Number)
	})
	m.uncutBatches, m.cutDelay = append(m.uncutBatches, batch), batch.CutTime-m.now
}

// sendCertificate gives a new certificate to the leaders that may still cut it.
// It goes to all members only if a later leader would cut before this member has learned of it and reached it.
func (m *Machine) sendCertificate(certified *lane.Certified) {
	roundTrip := m.latest.parameters.GetMaxRoundTrip()
	if m.cutDelay < roundTrip+closingMargin {
		m.broadcastMessage(certified)
		return
	}
	for _, batch := range m.uncutBatches {
		if m.now <= batch.CutTime+roundTrip/2 {
			m.sendMessage(batch.Leader, certified)
		}
	}
}

// sendCertificates gives the leader of a new batch the newest certificate of an undelivered chunk.
// A lane that may not fit the cut adds its lowest one and some more.
func (m *Machine) sendCertificates(batch Batch) {
	o := m.owner
	if o == nil {
		return
	}
	var certificates []*lane.Certified
	for _, chunk := range o.undelivered {
		if m.hasFreshCertificate(chunk) {
			certificates = append(certificates, chunk.certificate)
		}
	}
	if len(certificates) == 0 {
		return
	}
	lanes, isKnown := m.history.findState(m.latest.computeStateBatch(batch.Number))
	equalShare := lane.ComputeCutBound(m.latest.parameters) / uint64(m.latest.verifier.GetMemberCount())
	isSmall := isKnown && lanes.GetLane(m.config.Member).ComputeExcess(&o.head) <= equalShare
	for index, certified := range certificates {
		if newerCount := len(certificates) - 1 - index; newerCount == 0 || !isSmall && (index == 0 || newerCount < resentCertificateCount) {
			m.sendMessage(batch.Leader, certified)
		}
	}
}
