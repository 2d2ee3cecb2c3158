package evidence

import (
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
}

// isContradiction reports whether the two headers cannot be in one chain.
func (fork *Fork) isContradiction() bool {
	lower, higher := &fork.First.Header, &fork.Second.Header
	if lower.Batch > higher.Batch {
		lower, higher = higher, lower
	}
	return lower.Batch == higher.Batch && lower.ComputeHash() != higher.ComputeHash() ||
		lower.Batch+1 == higher.Batch && lower.ComputeHash() != higher.ParentHash
}

// HandleFork takes two verified certificates that contradict each other, which
// the node has found itself or an earlier process has stored.
func (m *Machine) HandleFork(fork *Fork) {
	verifier, err := m.config.Trust.FindVerifier(fork.First.Header.MemberSetHash)
	if err != nil || m.fork.proof != nil {
		return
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

// readFork accepts a fork from a peer only in the latest member set, because retired keys may have leaked.
func (m *Machine) readFork(peer *member, fork *Fork) {
	verifier := m.proofs.latest
	isCurrent := fork.First.Header.MemberSetHash == verifier.MemberSetHash && fork.Second.Header.MemberSetHash == verifier.MemberSetHash
	if !isCurrent {
		peer.readers[LogProofs].needsRewind = true
	}
	if m.fork.proof != nil || !isCurrent || !fork.isContradiction() {
		return
	}
	m.countChecks(2)
	if verifier.VerifyCertificate(&fork.First) == nil && verifier.VerifyCertificate(&fork.Second) == nil {
		m.HandleFork(fork)
	} else {
		m.addOffender(peer.id)
	}
}

func (state *forkState) isScanActive(proofs *proofTable) bool {
	return state.proof != nil && state.nextRound >= max(1, state.lastRound) && len(proofs.accusations) <= protocol.ComputeFaultLimit(state.verifier.GetMemberCount())
}

func (m *Machine) scanFork() {
	state := &m.fork
	for count := 0; count < scanRoundCount && m.fork.isScanActive(&m.proofs); count++ {
		for _, certificate := range m.chain.readStored(subject{state.verifier.MemberSet.Number, protocol.TypePrepare, state.nextRound}) {
			m.announceCertificate(certificate.verified)
		}
		state.nextRound--
	}
}

func (m *Machine) announceCertificate(certificate *protocol.SignedStatement) {
	added := newVerifiedRecord(m.fork.verifier, certificate, ClassShared)
	m.store.addRecord(added)
	m.compareRecord(added)
	m.announceRecord(added)
}
