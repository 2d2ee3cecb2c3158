package membership

import (
	"net"
	"strconv"

	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

// Two members with different handovers may refuse each other's keys, and cannot verify each other's certificates. So they
// compare handovers by query. That reveals a member that is behind, and a fork that a handover has followed.

// comparisonInterval is the least number of periods between the comparisons that one peer, or all failed handshakes, can start.
const comparisonInterval = 8

// HandoverQuery is one step of a binary search for the first handover in which the node at Address differs.
type HandoverQuery struct {
	Address string
	Request *wire.HandoverRequest
	// That node has the same member sets up to sharedNumber. foreignNumber is that of one that differs, or 0.
	sharedNumber, foreignNumber uint32
}

func (s *sharedState) sendHandoverQuery(query HandoverQuery, maxNumber uint32) {
	_, portText, _ := net.SplitHostPort(s.config.AdvertisedAddress)
	port, _ := strconv.ParseUint(portText, 10, 16) // The configuration has validated it.
	query.Request = &wire.HandoverRequest{MaxNumber: maxNumber, SenderSetNumber: s.verifier.MemberSet.Number, SenderPort: uint16(port)}
	s.actions.HandoverQueries = append(s.actions.HandoverQueries, query)
}

func (r *directoryRequester) startComparison(id protocol.MemberID) {
	if address := r.addresses.getAddress(id); address != "" && r.verifier.MemberSet.FindMember(r.config.Self) != nil {
		r.sendHandoverQuery(HandoverQuery{Address: address}, r.verifier.MemberSet.Number+1)
	}
}

// HandleForeignSet notes that member from has sent a certificate of a member set that no later handover can explain.
func (m *Manager) HandleForeignSet(from protocol.MemberID) {
	if sender := m.peers.getPeer(from); m.now.Monotonic >= sender.nextComparisonAt {
		sender.nextComparisonAt = m.now.Monotonic + m.scalePeriod(comparisonInterval)
		m.directory.startComparison(from)
	}
}

// AnswerHandoverRequest returns the response to a query from the IP address callerHost, or nil.
func (m *Manager) AnswerHandoverRequest(callerHost string, request *wire.HandoverRequest) *wire.HandoverResponse {
	if request.SenderSetNumber > m.verifier.MemberSet.Number {
		m.directory.addOffer(addressOffer{callerHost, request.SenderPort})
	}
	return BuildHandoverResponse(m.config.Trust, request.MaxNumber)
}

// BuildHandoverResponse returns the certificate of the latest handover whose number is at most maxNumber, or nil.
func BuildHandoverResponse(trust *protocol.TrustStore, maxNumber uint32) *wire.HandoverResponse {
	number := min(maxNumber, trust.GetLatestVerifier().MemberSet.Number)
	if handover := trust.GetHandover(number); handover != nil {
		return &wire.HandoverResponse{Number: number, Certificate: handover.Certificate}
	}
	return nil
}

// HandleHandoverResponse processes the response to query, one of Actions.HandoverQueries. It verifies no signature.
func (m *Manager) HandleHandoverResponse(query HandoverQuery, response *wire.HandoverResponse) {
	if response.Number <= query.sharedNumber || response.Number > query.Request.MaxNumber {
		return
	}
	header := &response.Certificate.Header
	retiredNumber, isKnown := m.config.Trust.FindSetNumber(header.MemberSetHash)
	switch own := m.config.Trust.GetHandover(retiredNumber + 1); {
	case !isKnown:
		query.foreignNumber = response.Number - 1
	case own == nil:
		m.directory.sendQuery(query.Address)
		return
	default:
		if m.compareWithHandover(own, &response.Certificate); header.NextMemberSetHash != own.Certificate.Header.NextMemberSetHash {
			return
		}
		query.sharedNumber = response.Number
	}
	if query.sharedNumber < query.foreignNumber {
		m.sendHandoverQuery(query, query.foreignNumber-(query.foreignNumber-query.sharedNumber)/2)
	}
}

// compareWithHandover reports certificate, of the member set that end retires, unless it has the header of end.
func (m *Manager) compareWithHandover(end *protocol.Handover, certificate *protocol.LeaderCertificate) {
	if certificate.Header.ComputeHash() != end.Certificate.Header.ComputeHash() {
		m.actions.SuspectedForks = append(m.actions.SuspectedForks, consensus.Fork{Held: &end.Certificate, Received: certificate})
	}
}

// checkHeadTerm reports a head that its member set has certified beside or after its trusted handover.
func (m *Manager) checkHeadTerm() {
	number, isKnown := m.config.Trust.FindSetNumber(m.head.Header.MemberSetHash)
	if end := m.config.Trust.GetHandover(number + 1); isKnown && end != nil && m.head.Header.Batch >= end.Certificate.Header.Batch && m.head != m.comparedHead {
		m.comparedHead = m.head
		m.compareWithHandover(end, m.head)
	}
}
