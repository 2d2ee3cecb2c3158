package evidence

import (
	"time"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

// Fork is a pair of leader certificates that cannot be in one chain.
type Fork struct {
	First, Second protocol.LeaderCertificate
}

// Transcode implements [codec.Value].
func (fork *Fork) Transcode(c *codec.Codec) {
	fork.First.Transcode(c)
	fork.Second.Transcode(c)
}

// scanRoundCount is how many rounds' certificates a node announces in each tick after a fork.
const scanRoundCount = 256

// maxScanRoundCount is about a day of rounds, beyond which no certificates are stored.
const maxScanRoundCount = 1 << 18

// forkState drives the search for the culprits of a fork.
//
// Let r be the first round that committed a header of only one branch. The first
// honest member to prepare a header of the other branch held a skip certificate
// for r, or a certificate for another header in r, and two quorums share f+1
// members. So each node announces its certificates, going back from the fork's
// round, until it holds proofs against more than f members.
type forkState struct {
	proof *Fork
	// nextRound is the highest round that is not yet announced, and lastRound the lowest that will be.
	nextRound, lastRound uint64
	verifier             *protocol.Verifier
	// suspected is a valid pair that leaked keys can explain so far, or nil.
	suspected *Fork
	// reporters holds, for each peer that has sent such a pair, the start of the link on which it did.
	reporters map[*member]time.Duration
}

func (fork *Fork) sortHeaders() (lower, higher *protocol.Header) {
	if fork.First.Header.Batch > fork.Second.Header.Batch {
		return &fork.Second.Header, &fork.First.Header
	}
	return &fork.First.Header, &fork.Second.Header
}

// continuesAfterHandover reports whether both headers are of verifier's member set, and one follows the other's handover.
func (fork *Fork) continuesAfterHandover(verifier *protocol.Verifier) bool {
	lower, higher := fork.sortHeaders()
	return lower.MemberSetHash == higher.MemberSetHash && lower.Batch < higher.Batch && verifier.IsHandover(lower)
}

// isContradiction reports whether the two headers cannot be in one chain.
func (fork *Fork) isContradiction() bool {
	lower, higher := fork.sortHeaders()
	return lower.Batch == higher.Batch && lower.ComputeHash() != higher.ComputeHash() ||
		lower.Batch+1 == higher.Batch && lower.ComputeHash() != higher.ParentHash
}

// IsConclusive reports whether leaked keys of retired member sets cannot explain fork, if both its certificates are valid.
func (fork *Fork) IsConclusive(trust *protocol.TrustStore) bool {
	first, firstErr := trust.FindVerifier(fork.First.Header.MemberSetHash)
	second, secondErr := trust.FindVerifier(fork.Second.Header.MemberSetHash)
	latest := trust.GetLatestVerifier()
	return firstErr == nil && secondErr == nil && (first == latest && second == latest || fork.isSignedByCurrentKeys(first, second, latest))
}

// HandleFork takes two verified certificates that contradict each other, which
// the node has found itself or an earlier process has stored.
func (m *Machine) HandleFork(fork *Fork) {
	verifier, err := m.config.Trust.FindVerifier(fork.First.Header.MemberSetHash)
	if err != nil || m.fork.proof != nil {
		return
	}
	// The branches have parted by the end of the earlier member set.
	if other, err := m.config.Trust.FindVerifier(fork.Second.Header.MemberSetHash); err == nil && other.MemberSet.Number < verifier.MemberSet.Number {
		verifier = other
	}
	round := max(fork.First.VoteRound, fork.Second.VoteRound)
	m.fork = forkState{proof: fork, verifier: verifier, nextRound: round, lastRound: round - min(round-1, maxScanRoundCount)}
	m.output.Fork = fork
	m.appendEntry(entry{log: LogProofs, fork: fork})
	for _, certificate := range []*protocol.LeaderCertificate{&fork.First, &fork.Second} {
		if certificate.Header.MemberSetHash == verifier.MemberSetHash {
			m.announceCertificate(certificate.BuildCommit())
		}
	}
}

// readFork takes the fork on which peer claims to have halted.
func (m *Machine) readFork(peer *member, fork *Fork) {
	latestHash := m.proofs.latest.MemberSetHash
	if m.fork.proof == nil && (fork.First.Header.MemberSetHash != latestHash || fork.Second.Header.MemberSetHash != latestHash) {
		peer.readers[LogProofs].needsRewind = true
		m.addForkReporter(peer)
	}
	if !m.HandleSuspectedFork(fork) {
		m.addOffender(peer.id)
	}
}

// HandleSuspectedFork verifies fork, and passes it to [Machine.HandleFork] once it is
// clear that leaked keys of a retired member set cannot explain it. It returns false if a certificate is invalid.
func (m *Machine) HandleSuspectedFork(fork *Fork) bool {
	first, firstErr := m.config.Trust.FindVerifier(fork.First.Header.MemberSetHash)
	second, secondErr := m.config.Trust.FindVerifier(fork.Second.Header.MemberSetHash)
	if m.fork.proof != nil || firstErr != nil || secondErr != nil || !fork.isContradiction() && !fork.continuesAfterHandover(first) {
		return true
	}
	isConclusive := fork.IsConclusive(m.config.Trust)
	if !isConclusive && m.fork.suspected != nil {
		return true
	}
	m.countChecks(2)
	if first.VerifyCertificate(&fork.First) != nil || second.VerifyCertificate(&fork.Second) != nil {
		return false
	}
	if m.fork.suspected = fork; isConclusive {
		m.HandleFork(fork)
	}
	return true
}

func (state *forkState) isScanActive(proofs *proofTable) bool {
	return state.proof != nil && state.nextRound >= max(1, state.lastRound) && len(proofs.accusations) <= protocol.ComputeFaultLimit(state.verifier.GetMemberCount())
}

func (m *Machine) scanFork() {
	state := &m.fork
	if state.suspected != nil && m.isForkCorroborated() {
		m.HandleFork(state.suspected)
	}
	for count := 0; count < scanRoundCount && m.fork.isScanActive(&m.proofs); count++ {
		for _, certificate := range m.chain.readStored(subject{state.verifier.MemberSet.Number, protocol.TypePrepare, state.nextRound}) {
			m.announceCertificate(certificate.verified)
		}
		state.nextRound--
	}
}

func (m *Machine) announceCertificate(certificate *protocol.SignedStatement) {
	added := newVerifiedRecord(m.fork.verifier, certificate, ClassShared)
	if held := m.store.findVerified(added.getSubject(), certificate); held != nil {
		added = held
	} else {
		m.holdRecord(added)
	}
	m.announceRecord(added)
}
