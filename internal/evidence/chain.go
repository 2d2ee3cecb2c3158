package evidence

import (
	"maps"
	"slices"

	"laketon.example/laketon/protocol"
)

const (
	// recentRoundCount is how many rounds' certificates always stay in memory.
	recentRoundCount    = 64
	maxCachedRoundCount = 4096
	recentHeaderCount   = 4 * protocol.MaxSealLag
	// timelyLead is how many rounds or batches ahead of the node a statement may be and count as timely.
	timelyLead = 2
)

// subject is what a statement is about: a round, or the seal of a batch. Only
// statements with one subject can conflict.
type subject struct {
	setNumber uint32
	isSeal    bool
	number    uint64
}

func getSubject(verifier *protocol.Verifier, statement *protocol.Statement) subject {
	claim := buildClaim(verifier.MemberSet.Number, statement, protocol.Bitmap{})
	return claim.getSubject()
}

// position is how far the certificates reach.
type position struct {
	setNumber uint32
	// round is the highest round with a certificate.
	round uint64
	// batch is the highest batch whose seal a header records.
	batch uint64
}

func (p position) hasPassed(s subject) bool {
	if s.isSeal {
		return s.number <= p.batch
	}
	return s.setNumber < p.setNumber || s.setNumber == p.setNumber && s.number <= p.round
}

// chainView holds the certified facts that decide what is expected.
type chainView struct {
	// previous is the position at the start of this turn, and settled that of one turn earlier.
	position, previous, settled position
	// committedTurn is the turn of the latest commit certificate.
	committedTurn uint64
	// certificates caches Config.ReadCertificates, and is ahead of it for recent rounds.
	certificates map[subject][]*protocol.SignedStatement
	// headers holds the latest certified headers in ascending order.
	headers []*protocol.Header
}

// HandleCertificate takes a verified prepare, commit or skip certificate.
func (m *Machine) HandleCertificate(certificate *protocol.SignedStatement) {
	verifier, err := m.config.Trust.FindVerifier(certificate.MemberSetHash)
	if err != nil {
		return
	}
	s, chain := getSubject(verifier, &certificate.Statement), &m.chain
	held := m.getCertificates(s)
	if slices.ContainsFunc(held, func(other *protocol.SignedStatement) bool {
		return other.Statement == certificate.Statement && other.Signers.Equal(certificate.Signers)
	}) && chain.settled.hasPassed(s) {
		return
	}
	m.raiseSuspicions(verifier, &certificate.Statement, certificate.Signers)
	chain.certificates[s] = append(held, certificate)
	if certificate.Type == protocol.TypeCommit {
		chain.committedTurn = m.turn.number
	}
	if !chain.position.hasPassed(s) {
		chain.position.setNumber, chain.position.round = s.setNumber, s.number
		delete(chain.certificates, subject{setNumber: s.setNumber, number: s.number - recentRoundCount})
	} else if chain.settled.hasPassed(s) {
		m.announceRecord(m.addAggregate(verifier, certificate))
	}
}

// HandleCommit takes a certified header. Headers come in ascending order, possibly with gaps.
func (m *Machine) HandleCommit(header *protocol.Header) {
	chain := &m.chain
	chain.headers = append(chain.headers[max(0, len(chain.headers)+1-recentHeaderCount):], header)
	if batch, isRecorded := m.findRecordedBatch(header); isRecorded {
		chain.position.batch = max(chain.position.batch, batch)
	}
}

// findRecordedBatch returns the batch whose seal header records.
func (m *Machine) findRecordedBatch(header *protocol.Header) (batch uint64, isRecorded bool) {
	verifier, err := m.config.Trust.FindVerifier(header.MemberSetHash)
	if err != nil {
		return 0, false
	}
	lag := uint64(verifier.MemberSet.Parameters.SealLag)
	return header.Batch - lag, header.Batch > lag
}

// getHead returns the latest certified header, or nil.
func (chain *chainView) getHead() *protocol.Header {
	if len(chain.headers) == 0 {
		return nil
	}
	return chain.headers[len(chain.headers)-1]
}

// needsRead reports whether getCertificates would read the archive.
func (chain *chainView) needsRead(s subject) bool {
	_, isCached := chain.certificates[s]
	return !isCached && !s.isSeal && chain.position.hasPassed(s)
}

func (m *Machine) getCertificates(s subject) []*protocol.SignedStatement {
	chain := &m.chain
	if !chain.needsRead(s) {
		return chain.certificates[s]
	}
	if len(chain.certificates) >= maxCachedRoundCount {
		maps.DeleteFunc(chain.certificates, func(cached subject, _ []*protocol.SignedStatement) bool {
			return cached.setNumber != chain.position.setNumber || cached.number+recentRoundCount <= chain.position.round
		})
	}
	certificates := m.config.ReadCertificates(s.setNumber, s.number)
	chain.certificates[s] = certificates
	return certificates
}

// isDistant reports whether s is too far ahead to affect the node's voting.
func (m *Machine) isDistant(s subject) bool {
	limit := m.chain.position
	limit.round += 1 + timelyLead
	limit.batch += protocol.MaxSealLag + timelyLead
	if s.setNumber > limit.setNumber && s.setNumber == m.verifier.MemberSet.Number && m.chain.getHead() != nil {
		limit.setNumber, limit.round = s.setNumber, m.chain.getHead().Round+1+timelyLead
	}
	return !limit.hasPassed(s)
}

// isTimely reports whether a statement about s could affect the node's voting.
func (m *Machine) isTimely(s subject) bool { return !m.isDistant(s) && !m.chain.settled.hasPassed(s) }

// isRecent reports whether s is timely, or among the last recentRoundCount rounds or batches.
func (m *Machine) isRecent(s subject) bool {
	later := s
	later.number += recentRoundCount
	return !m.isDistant(s) && !m.chain.position.hasPassed(later)
}

// isRetained reports whether s is at most RetentionTime behind the node, at one round or batch in each period.
func (m *Machine) isRetained(s subject) bool {
	return !m.chain.isBehind(s, uint64(RetentionTime/m.verifier.MemberSet.Parameters.GetPeriod()))
}

// isBehind reports whether s is at least count rounds or batches behind the node, in any member set.
func (chain *chainView) isBehind(s subject, count uint64) bool {
	current := chain.position.round
	if s.isSeal {
		current = chain.position.batch
	}
	return current >= count && s.number <= current-count
}

// isFarAhead reports whether s is more than recentRoundCount rounds or batches ahead of a node that has a certificate.
func (chain *chainView) isFarAhead(s subject) bool {
	current := chain.position.round
	if head := chain.getHead(); s.isSeal && head != nil {
		// A node that is catching up has the certificates of the latest rounds before their headers.
		current = head.Batch + current - min(current, head.Round)
	}
	return chain.position.round > 0 && s.number > current+recentRoundCount
}

// subsumesStatement reports whether whatever conflicts with the vote or proposal statement
// also conflicts with a vote for certified, or with its proposal.
func subsumesStatement(certified, statement *protocol.Statement) bool {
	if certified.Type == protocol.TypeSkip || statement.Type == protocol.TypeSkip {
		return certified.Type == statement.Type
	}
	// Only a commit certificate makes a proposal expected.
	return certified.HeaderHash == statement.HeaderHash && (statement.Type == protocol.TypePrepare || certified.Type == protocol.TypeCommit)
}

// isExpected reports whether a certificate or a certified header agrees with statement.
func (m *Machine) isExpected(s subject, statement *protocol.Statement) bool {
	if !s.isSeal {
		return slices.ContainsFunc(m.getCertificates(s), func(certificate *protocol.SignedStatement) bool {
			return subsumesStatement(&certificate.Statement, statement)
		})
	}
	digest := m.findRecordedDigest(s.number)
	return digest != nil && *digest == statement.Digest
}

// findRecordedDigest returns the digest that a recent header records for batch, or nil.
func (m *Machine) findRecordedDigest(batch uint64) *protocol.Hash {
	for _, header := range m.chain.headers {
		if header.SealDigest != nil && header.Batch > batch {
			if recorded, isRecorded := m.findRecordedBatch(header); isRecorded && recorded == batch {
				return header.SealDigest
			}
		}
	}
	return nil
}

// findHeader returns the recent certified header of batch, or nil.
func (chain *chainView) findHeader(batch uint64) *protocol.Header {
	if position := slices.IndexFunc(chain.headers, func(header *protocol.Header) bool { return header.Batch == batch }); position >= 0 {
		return chain.headers[position]
	}
	return nil
}

// isCovered reports whether a certificate can stand in for the vote of the member at signerIndex in any proof.
func (m *Machine) isCovered(s subject, statement *protocol.Statement, signerIndex int) bool {
	return statement.Type.IsVote() && slices.ContainsFunc(m.getCertificates(s), func(certificate *protocol.SignedStatement) bool {
		return certificate.Signers.Contains(signerIndex) && subsumesStatement(&certificate.Statement, statement)
	})
}
