package evidence

import (
	"maps"
	"math"
	"slices"
	"time"

	"laketon.example/laketon/internal/protocol"
)

// Distances from the node's own round or batch.
const (
	// Only a statement that arrives within timelyDistance can go unannounced.
	timelyDistance = 32
	// Within recentDistance a node retains claims, and gossips proposals and seals.
	// It exceeds timelyDistance by the lag that two connected nodes may have.
	recentDistance = 64
)

const maxCachedSubjectCount = 1024

// subject is what a statement is about. Only statements with one subject can conflict.
type subject struct {
	setNumber uint32
	// kind is TypeProposal, TypeSeal, or TypePrepare for all votes.
	kind protocol.StatementType
	// number is the round, or the batch of a seal.
	number uint64
}

func getSubject(verifier *protocol.Verifier, statement *protocol.Statement) subject {
	s := subject{setNumber: verifier.MemberSet.Number, kind: statement.Type, number: statement.Round + statement.Batch}
	if s.kind.IsVote() {
		s.kind = protocol.TypePrepare
	}
	return s
}

// chainView holds the certified facts that decide what is expected.
type chainView struct {
	*environment
	// round is the highest round with a certificate or header.
	round, reviewedRound uint64
	// changedAt is the last time at which the head became datedHead, the process resumed, or the node had links to at most f members.
	changedAt time.Duration
	datedHead *protocol.Header
	// stored caches Config.ReadCertificates, and is ahead of it for recent rounds.
	stored map[subject][]*record
	// headers holds the latest certified headers in ascending order.
	headers []*protocol.Header
	// needsComparison is set until compareRefetched runs, which it does not before nextComparisonAt.
	needsComparison  bool
	nextComparisonAt time.Duration
}

// getHead returns the latest certified header, or nil.
func (chain *chainView) getHead() *protocol.Header {
	if len(chain.headers) == 0 {
		return nil
	}
	return chain.headers[len(chain.headers)-1]
}

// findHeader returns the recent certified header of batch, or nil.
func (chain *chainView) findHeader(batch uint64) *protocol.Header {
	for _, header := range slices.Backward(chain.headers) {
		if header.Batch == batch {
			return header
		}
	}
	return nil
}

// computeDistance returns how many rounds or batches s is ahead of the node.
func (chain *chainView) computeDistance(s subject) int64 {
	current := chain.round
	if head := chain.getHead(); s.kind == protocol.TypeSeal && head != nil {
		current = head.Batch
	}
	return int64(min(s.number, math.MaxInt64)) - int64(min(current, math.MaxInt64))
}

func (chain *chainView) isWithin(s subject, maxDistance int64) bool {
	distance := chain.computeDistance(s)
	return -maxDistance <= distance && distance <= maxDistance
}

func (chain *chainView) addHeader(header *protocol.Header) {
	if head := chain.getHead(); head == nil || header.Batch > head.Batch {
		chain.headers = appendBounded(chain.headers, header, 2*recentDistance)
		chain.round = max(chain.round, header.Round)
	}
}

// evictStored bounds stored. It precedes each insertion.
func (chain *chainView) evictStored() {
	if len(chain.stored) >= maxCachedSubjectCount {
		maps.DeleteFunc(chain.stored, func(cached subject, held []*record) bool {
			return len(held) == 0 || !chain.isWithin(cached, recentDistance)
		})
	}
}

// readStored returns the certificates that the archive has for s.
func (chain *chainView) readStored(s subject) []*record {
	records, isCached := chain.stored[s]
	// The stored rounds of a process without a certificate are unknown.
	if isCached || !s.kind.IsVote() || chain.round > 0 && chain.computeDistance(s) > 0 {
		return records
	}
	chain.evictStored()
	chain.scheduler.cost += readCost
	verifier := chain.config.Trust.GetVerifier(s.setNumber)
	for _, certificate := range chain.config.ReadCertificates(s.setNumber, s.number) {
		records = append(records, newVerifiedRecord(verifier, certificate, ClassAccepted))
	}
	chain.stored[s] = records
	return records
}

// subsumesStatement reports whether whatever conflicts with the vote or proposal statement
// also conflicts with a vote for certified, or with its proposal.
func subsumesStatement(certified, statement *protocol.Statement) bool {
	if certified.Type.SkipsRound() || statement.Type.SkipsRound() {
		return certified.Type == statement.Type
	}
	return certified.HeaderHash == statement.HeaderHash && (statement.Type != protocol.TypeCommit || certified.Type == protocol.TypeCommit)
}

// isExpected reports whether a certificate or a recent certified header agrees with statement.
func (chain *chainView) isExpected(s subject, statement *protocol.Statement) bool {
	if s.kind == protocol.TypeSeal {
		header := chain.findHeader(chain.config.Trust.FindRecordingBatch(s.number))
		return header != nil && header.SealDigest != nil && *header.SealDigest == statement.Digest
	}
	s.kind = protocol.TypePrepare
	return slices.ContainsFunc(chain.readStored(s), func(certificate *record) bool { return subsumesStatement(certificate.statement, statement) })
}

// hasRequiredThreshold reports whether sum has enough signers to cover a part of covered.
// An abstention certificate is evidence only together with a commit certificate, so smaller sums replace neither.
func hasRequiredThreshold(sum, covered *protocol.SignedStatement) bool {
	needsThreshold := (covered.Type == protocol.TypeCommit || covered.Type == protocol.TypeAbstain) && covered.IsCertificate()
	return !needsThreshold || sum.IsCertificate()
}
