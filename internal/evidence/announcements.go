package evidence

import (
	"slices"

	"laketon.example/laketon/internal/admission"
)

// priorityRate is for one sender's claims in LogClaims about rounds outside recentDistance, each of which costs every peer a disk read.
var priorityRate = admission.Rate{PerSecond: 1.0 / 16, Burst: 4}

// chooseLog returns the log whose readers may hold a statement that conflicts with r.
//
// A vote has few holders, which tell every peer. The proposal of a failed round or a late seal
// has hundreds, which tell only the peers that sample them. Those forward it, so it reaches
// every node. Far from its round peers may refuse it, so it is then announced like a vote.
func (chain *chainView) chooseLog(r *record) Log {
	switch distance := chain.computeDistance(r.getSubject()); {
	case distance > timelyDistance:
		return LogDistantClaims
	case r.statement.Type.IsVote() || distance < -recentDistance:
		return LogClaims
	default:
		return LogStatements
	}
}

// announceRecord verifies an offender's statement and a relayed certificate first, so that invalid ones cost peers nothing.
func (m *Machine) announceRecord(r *record) {
	if r.isRemoved {
		return
	}
	if r.verified != nil || r.statement.Type.IsVote() && r.relayed == nil && !m.isOffender(r.getSignerID()) {
		r.log, m.intake.announced = m.chain.chooseLog(r), append(m.intake.announced, r)
		isMetered := r.getOwnerID() != nodeOwner && m.chain.computeDistance(r.getSubject()) < -recentDistance
		if isMetered && !m.intake.priorityQuota.AdmitCost(m.now, r.getOwnerID(), 1) {
			r.log = LogExcessClaims
		}
		m.markAnnounced(r)
	} else if !r.isAnnouncementDue {
		r.isAnnouncementDue = true
		m.queueVerification(m.getMember(r.getSignerID()), r)
	}
}

// isWithdrawn reports whether r, which was announced, has left the logs in memory.
func (r *record) isWithdrawn() bool { return r.isRemoved || !r.isListed }

// appendAnnouncements gives the votes for one statement one entry.
func (m *Machine) appendAnnouncements() {
	for _, records := range groupByStatement(slices.DeleteFunc(takeSlice(&m.intake.announced), (*record).isWithdrawn)) {
		log, claim := records[0].log, buildClaim(records)
		m.appendEntry(entry{log: log, records: records, claim: claim})
		m.getMember(m.config.Self).recentClaims.addClaim(claim)
		if log == LogStatements || log == LogDistantClaims {
			m.intake.open = append(m.intake.open, records...)
		}
	}
}

// reviewAnnouncements announces a record again once its round is near, because peers have not retained
// its claim, and if the node has jumped past its round, because it was gossiped only inside a partition.
func (m *Machine) reviewAnnouncements() {
	m.intake.open = slices.DeleteFunc(m.intake.open, func(r *record) bool {
		hasMoved := !r.isWithdrawn() && m.chain.chooseLog(r) != r.log
		if hasMoved {
			m.announceRecord(r)
		}
		return hasMoved || r.isWithdrawn() || m.chain.computeDistance(r.getSubject()) < -timelyDistance
	})
}

// appendEntry appends to a log that all peers share.
func (m *Machine) appendEntry(added entry) {
	// These logs share one series of sequences, so that ClaimsRequest.StatementsStart is a cursor of all three.
	if added.log == LogStatements || added.log == LogExcessClaims || added.log == LogDistantClaims {
		m.logs[added.log].end = max(m.logs[LogStatements].end, m.logs[LogExcessClaims].end, m.logs[LogDistantClaims].end)
	}
	m.logs[added.log].appendEntry(added, m.proofs.isObsolete)
	m.hasNewEntry = true
}

// isObsolete reports whether e is of no more use to a reader.
func (table *proofTable) isObsolete(e *entry) bool {
	switch e.log {
	case LogProofs:
		return e.proof != nil && findFirst(e.proof.accused) < 0
	case LogConflicts:
		return !table.canAccuseAny(e.records[0].verifier, e.records[0].verified.Signers)
	case LogStoredClaims:
		verifier := table.trust.GetVerifier(e.claim.SetNumber)
		return verifier != nil && e.claim.listSigners(verifier).GetSize() == verifier.GetMemberCount() && !table.canAccuseAny(verifier, e.claim.listSigners(verifier))
	default:
		return !slices.ContainsFunc(e.records, func(r *record) bool {
			return !r.isRemoved && r.log == e.log && (r.isSum() || table.canAccuse(r.verifier, r.signerIndex))
		})
	}
}
