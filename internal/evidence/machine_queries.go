package evidence

import (
	"slices"
	"time"

	"laketon.example/laketon/internal/protocol"
)

// ListClaims returns one page of LogClaims, and then of LogStatements merged with LogExcessClaims and LogDistantClaims, oldest first.
// maxLength is at most [MaxClaimsPageLength].
func (m *Machine) ListClaims(request ClaimsRequest, maxLength int) *ClaimsResponse {
	return m.announcer.listClaims(request, maxLength)
}

// GetClaimsEnd returns the request of a reader that has all claims.
func (m *Machine) GetClaimsEnd() ClaimsRequest { return m.announcer.getClaimsEnd() }

// AnswerClaims returns the statements that conflict with claims, which are unauthenticated.
// They include announced ones, whose upload the claimant may have missed, or discarded before it had the other half.
func (m *Machine) AnswerClaims(claims []Claim) (answers ClaimAnswers) {
	return m.transfers.answerClaims(claims)
}

// ListProvisionalProofs returns the proofs on which the node accuses nobody, because a header
// that it lacks may have expired their keys. The caller must not modify the result.
func (m *Machine) ListProvisionalProofs() []Proof { return m.proofs.provisional }

// ListProofs returns all proofs that the node keeps, in order of arrival. They
// include that of every conviction, also of members since removed or reinstated.
func (m *Machine) ListProofs() []Proof {
	return m.proofs.listProofs()
}

// IsThrottled reports whether the caller should pause the reading of the links of sender id, which
// has exceeded its rate or has too many checks waiting. The machine itself refuses no message.
func (m *Machine) IsThrottled(now time.Duration, id protocol.MemberID) bool {
	return now < m.intake.readyAt[id] || len(m.detector.getCheckQueue(id).records) > maxUnverifiedCount
}

// IsExpelled reports whether an [Expulsion] of id is in force.
func (m *Machine) IsExpelled(now time.Duration, id protocol.MemberID) bool {
	return m.floods.isExpelled(now, id)
}

// ListRecentClaims returns an element for each member that has made a claim.
func (m *Machine) ListRecentClaims() (lists []RecentClaims) {
	addList := func(claimant protocol.MemberID, recent *RecentClaims) {
		if recent.TotalCount > 0 {
			lists = append(lists, RecentClaims{Session: m.config.Session, Claimant: claimant, TotalCount: recent.TotalCount, Claims: slices.Clone(recent.Claims)})
		}
	}
	addList(m.config.Self, &m.announcer.recentClaims)
	for _, peer := range m.links.peers {
		addList(peer.id, &peer.recentClaims)
	}
	return lists
}

// ListTransfers returns the proofs that accuse and have not convicted, and then the announced statements.
// It queues the checks of those that are unverified, which a later result includes.
func (m *Machine) ListTransfers() []Transfer {
	return m.transfers.listTransfers()
}

// ListExpectedTransfers is like ListTransfers for the latest statements that are not announced.
// It leaves certificates, and the statements that the node acted on, to [Machine.AnswerClaims].
func (m *Machine) ListExpectedTransfers() []Transfer {
	return m.transfers.listExpectedTransfers()
}

// ListOlderTransfers returns the announced statements beyond the limits of ListTransfers.
func (m *Machine) ListOlderTransfers() []Transfer {
	return m.transfers.listOlderTransfers()
}

// ListSharedTransfers returns, for the member's other nodes, all proofs and, if includesStatements is set, the announced statements.
func (m *Machine) ListSharedTransfers(includesStatements bool) []Transfer {
	return m.transfers.listSharedTransfers(includesStatements)
}

// GetFork returns the fork on which the node has halted, or nil.
func (m *Machine) GetFork() *Fork { return m.forks.proof }
