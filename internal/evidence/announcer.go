package evidence

import (
	"math"
	"slices"

	"laketon.example/laketon/internal/admission"
	"laketon.example/laketon/internal/protocol"
)

// priorityRate is for one sender's claims in LogClaims about rounds outside recentDistance, each of which costs every peer a disk read.
var priorityRate = admission.Rate{PerSecond: 1.0 / 16, Burst: 4}

// announcer keeps the logs that all peers share, and chooses the log of each unexpected record.
type announcer struct {
	*environment
	chain  *chainView
	store  *store
	proofs *proofTable
	// queueVerification checks r at payer's expense, and then announces it again.
	queueVerification func(payer protocol.MemberID, r *record)

	// logs[LogConflicts] is unused.
	logs          [logCount]entryLog
	hasNewEntry   bool
	recentClaims  RecentClaims
	priorityQuota *admission.Quota
	// announced holds the records for the next entries, and open those whose log may change with the node's round.
	announced, open []*record
	// announcedCount is the total length of [owner.announced].
	announcedCount int
	// scannedEnds holds, for each kind of subject, the number up to which announceNearBacklog has searched.
	scannedEnds map[protocol.StatementType]uint64
}

func newAnnouncer(env *environment, chain *chainView, store *store, proofs *proofTable) *announcer {
	a := &announcer{
		environment: env, chain: chain, store: store, proofs: proofs,
		priorityQuota: admission.NewQuota(priorityRate, admission.Rate{}), scannedEnds: make(map[protocol.StatementType]uint64),
	}
	a.logs[LogStoredClaims].scanStored = a.scanBacklog
	for newest := range a.scanBacklog(0, math.MaxUint64) {
		a.logs[LogStoredClaims].end = newest.sequence + 1
		break
	}
	return a
}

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
// A failed round leaves a collector dozens of sums, which share one claim without a check.
func (a *announcer) announceRecord(r *record) {
	if r.isRemoved {
		return
	}
	if r.verified != nil || r.canShareClaim() && !a.isOffender(r.getSignerID()) {
		r.log, a.announced = a.chain.chooseLog(r), append(a.announced, r)
		isMetered := r.getOwnerID() != nodeOwner && a.chain.computeDistance(r.getSubject()) < -recentDistance
		if isMetered && !a.priorityQuota.AdmitCost(a.now, r.getOwnerID(), 1) {
			r.log = LogExcessClaims
		}
		a.markAnnounced(r)
	} else if !r.isAnnouncementDue {
		r.isAnnouncementDue = true
		a.queueVerification(r.getSignerID(), r)
	}
}

// canShareClaim reports whether r is one member's vote, or a relayed sum of votes that is no certificate.
func (r *record) canShareClaim() bool {
	return r.statement.Type.IsVote() && !r.isSum() || r.isPartialSum()
}

// isWithdrawn reports whether r, which was announced, has left the logs in memory.
func (r *record) isWithdrawn() bool { return r.isRemoved || !r.isListed }

// appendAnnouncements gives the votes for one statement one entry.
func (a *announcer) appendAnnouncements() {
	for _, records := range groupByStatement(slices.DeleteFunc(takeSlice(&a.announced), (*record).isWithdrawn), (*record).canShareClaim) {
		log, claim := records[0].log, buildClaim(records)
		a.appendEntry(entry{log: log, records: records, claim: claim})
		a.recentClaims.addClaim(claim)
		if log == LogStatements || log == LogDistantClaims {
			a.open = append(a.open, records...)
		}
	}
}

// reviewAnnouncements announces a record again once its round is near, because peers have not retained
// its claim, and if the node has jumped past its round, because it was gossiped only inside a partition.
func (a *announcer) reviewAnnouncements() {
	a.open = slices.DeleteFunc(a.open, func(r *record) bool {
		hasMoved := !r.isWithdrawn() && a.chain.chooseLog(r) != r.log
		if hasMoved {
			a.announceRecord(r)
		}
		return hasMoved || r.isWithdrawn() || a.chain.computeDistance(r.getSubject()) < -timelyDistance
	})
}

// appendEntry appends to a log that all peers share.
func (a *announcer) appendEntry(added entry) {
	// These logs share one series of sequences, so that ClaimsRequest.StatementsStart is a cursor of all three.
	if added.log == LogStatements || added.log == LogExcessClaims || added.log == LogDistantClaims {
		a.logs[added.log].end = max(a.logs[LogStatements].end, a.logs[LogExcessClaims].end, a.logs[LogDistantClaims].end)
	}
	a.logs[added.log].appendEntry(added, a.proofs.isObsolete)
	a.hasNewEntry = true
}

// isObsolete reports whether e is of no more use to a reader.
func (table *proofTable) isObsolete(e *entry) bool {
	switch e.log {
	case LogProofs:
		return e.proof != nil && findFirst(e.proof.accused) < 0
	case LogConflicts:
		return !table.canAccuseAny(e.records[0].verifier, e.records[0].verified.Signers)
	case LogStoredClaims:
		verifier := table.config.Trust.GetVerifier(e.claim.SetNumber)
		return verifier != nil && e.claim.listSigners(verifier).GetSize() == verifier.GetMemberCount() && !table.canAccuseAny(verifier, e.claim.listSigners(verifier))
	default:
		return !slices.ContainsFunc(e.records, func(r *record) bool {
			return !r.isRemoved && r.log == e.log && (r.isSum() || table.canAccuse(r.verifier, r.signerIndex))
		})
	}
}
