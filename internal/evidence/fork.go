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

// forkTracker verifies a fork, and drives the search for its culprits.
//
// Let r be the first round that committed a header of only one branch. The first
// honest member to prepare a header of the other branch held a skip or abstention
// certificate for r, or a certificate for another header in r, and two quorums share f+1
// members. So each node announces its certificates, going back from the fork's
// round, until it holds proofs against more than f members.
type forkTracker struct {
	*environment
	chain     *chainView
	store     *store
	proofs    *proofTable
	detector  *detector
	announcer *announcer

	proof *Fork
	// nextRound is the highest round that is not yet announced, and lastRound the lowest that will be.
	nextRound, lastRound uint64
	verifier             *protocol.Verifier
	// suspected is a valid pair that leaked keys can explain so far, or nil.
	suspected *Fork
	// reporters holds the peers that have sent such a pair on their present link.
	reporters map[protocol.MemberID]bool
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

func (tracker *forkTracker) acceptFork(fork *Fork) {
	verifier, err := tracker.config.Trust.FindVerifier(fork.First.Header.MemberSetHash)
	if err != nil || tracker.proof != nil {
		return
	}
	// The branches have parted by the end of the earlier member set.
	if other, err := tracker.config.Trust.FindVerifier(fork.Second.Header.MemberSetHash); err == nil && other.MemberSet.Number < verifier.MemberSet.Number {
		verifier = other
	}
	round := max(fork.First.VoteRound, fork.Second.VoteRound)
	tracker.proof, tracker.verifier, tracker.suspected = fork, verifier, nil
	tracker.nextRound, tracker.lastRound = round, round-min(round-1, maxScanRoundCount)
	tracker.output.Fork = fork
	tracker.announcer.appendEntry(entry{log: LogProofs, fork: fork})
	for _, certificate := range []*protocol.LeaderCertificate{&fork.First, &fork.Second} {
		if certificate.Header.MemberSetHash == verifier.MemberSetHash {
			tracker.announceCertificate(certificate.BuildCommit())
		}
	}
}

func (tracker *forkTracker) checkFork(fork *Fork) bool {
	first, firstErr := tracker.config.Trust.FindVerifier(fork.First.Header.MemberSetHash)
	second, secondErr := tracker.config.Trust.FindVerifier(fork.Second.Header.MemberSetHash)
	if tracker.proof != nil || firstErr != nil || secondErr != nil || !fork.isContradiction() && !fork.continuesAfterHandover(first) {
		return true
	}
	isConclusive := fork.IsConclusive(tracker.config.Trust)
	if !isConclusive && tracker.suspected != nil {
		return true
	}
	tracker.countChecks(2)
	if first.VerifyCertificate(&fork.First) != nil || second.VerifyCertificate(&fork.Second) != nil {
		return false
	}
	tracker.suspected = fork
	if isConclusive {
		tracker.acceptFork(fork)
	}
	return true
}

func (tracker *forkTracker) isScanActive() bool {
	return tracker.proof != nil && tracker.nextRound >= max(1, tracker.lastRound) && len(tracker.proofs.accusations) <= protocol.ComputeFaultLimit(tracker.verifier.GetMemberCount())
}

func (tracker *forkTracker) scanFork() {
	if tracker.suspected != nil && tracker.isForkCorroborated() {
		tracker.acceptFork(tracker.suspected)
	}
	for count := 0; count < scanRoundCount && tracker.isScanActive(); count++ {
		for _, certificate := range tracker.chain.readStored(subject{tracker.verifier.MemberSet.Number, protocol.TypePrepare, tracker.nextRound}) {
			tracker.announceCertificate(certificate.verified)
		}
		tracker.nextRound--
	}
}

func (tracker *forkTracker) announceCertificate(certificate *protocol.SignedStatement) {
	added := newVerifiedRecord(tracker.verifier, certificate, ClassShared)
	if held := tracker.store.findVerified(added.getSubject(), certificate); held != nil {
		added = held
	} else {
		tracker.detector.holdRecord(added)
	}
	tracker.announcer.announceRecord(added)
}
