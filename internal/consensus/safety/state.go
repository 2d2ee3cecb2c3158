// Package safety holds the voting rules. It takes only verified certificates, proposals and tickets,
// and has no timeout, message or peer, so nothing outside it can make two headers final for one batch.
//
// At most f of the members are Byzantine. The skeleton is Simplex (Chan and Pass, 2023):
//
//  1. A member leaves round r when it holds a prepare, commit or skip certificate for r or a later
//     round. It signs only in its current round; the commit vote for r is signed as it leaves r.
//  2. It prepares a header only with a prepare or commit certificate for some header g in a round p < r
//     and a skip certificate for every round between. The header is a new child of g, where g is committed, or g itself.
//  3. It commits on a prepare certificate. It may skip a round at any time.
//
// The signer refuses a second prepare, and a commit together with a skip, in one round. A commit certificate
// for r therefore excludes a skip certificate for r, and every header prepared later is that header or descends from it.
//
// An abstention certificate counts as a skip certificate. It has one more signer than a quorum, so it shares 2q-n+1 with a commit
// certificate. The signer refuses that pair too, so both exist only if the faulty members and rolled-back vote logs exceed 2q-n.
//
// Unlike in Simplex, a prepared header is repeated until it has a commit certificate of its own, so every batch is verifiable alone.
// The pipelined round, which tip.go defines, lets the first attempt at a batch overlap the commit phase of its parent.
package safety

import (
	"slices"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/verify"
	"laketon.example/laketon/internal/wire"
)

// Batch is a header with a commit certificate. Certificate is nil only in the genesis header and in an uncommitted [View.Tip].
type Batch struct {
	Header      *protocol.Header
	Hash        protocol.Hash
	Certificate *protocol.LeaderCertificate
	Verifier    *protocol.Verifier
}

// GetPosition returns the round that proposed the header.
func (batch *Batch) GetPosition() signer.Position {
	return signer.Position{SetNumber: batch.Verifier.MemberSet.Number, Round: batch.Header.Round}
}

// BuildCertificate returns the batch's commit certificate with its header.
func (batch *Batch) BuildCertificate() *wire.Certificate {
	return &wire.Certificate{SignedStatement: *batch.Certificate.BuildCommit(), Header: batch.Header}
}

// View is where a member stands. Only [State] changes it.
type View struct {
	Trust    *protocol.TrustStore
	Verifier *protocol.Verifier
	// IsPipelined selects the pipelined round, which keeps the pace while a bare quorum stalls. It is set before the first certificate.
	// It is off by default because all members and signers must change at once: turn it on only in a whole test network.
	// See journal/decisions/pipelined-round.md.
	IsPipelined bool
	Round       uint64
	Head        *Batch
	// Tip is the parent of the next header: Head, or the prepared child of Head that [State.SelectTip] has selected.
	Tip *Batch
	// Child holds the fields of the next header that Tip determines.
	Child *protocol.Header
	Order protocol.CoordinatorOrder
	// BaseRound is the highest round with a prepare or commit certificate for Head. Certificates of earlier rounds are not needed.
	BaseRound uint64
	// IsAwaitingSet is set while Head is a handover to an unknown member set.
	IsAwaitingSet bool
	// End is the handover that retires the current set, if it is known before Head reaches it.
	End *protocol.Handover
}

// Changes is what has happened to a State since the previous TakeChanges.
type Changes struct {
	Certificates []AcceptedCertificate
	// Batches is in ascending order, with a gap after a catch-up.
	Batches []*Batch
	// Prepared is the prepare certificate on which the member left a round, and for which rule 3 allows a commit vote.
	Prepared *AcceptedCertificate
	// SetEntries holds the head at each change of the member set: a handover, or a batch of the new set after a jump.
	SetEntries []*Batch
	Fork       *Fork
	// HasAddedOpenBatch is set once the state holds an open batch that an incomplete jump left out.
	HasAddedOpenBatch bool
	// HasMoved is set once View.Round or View.Tip has changed.
	HasMoved bool
}

// AcceptedCertificate is a new certificate of the member set of Verifier.
type AcceptedCertificate struct {
	*wire.Certificate
	Verifier *protocol.Verifier
}

// Fork is a pair of valid certificates that cannot be in one chain.
type Fork struct {
	Held, Received *protocol.LeaderCertificate
}

// State holds a member's certificates.
type State struct {
	View
	findCandidate func(memberSetHash protocol.Hash) *protocol.Verifier
	// RequiresOpenBatches makes SelectNew refuse a jump for which IsIncompleteJump holds.
	RequiresOpenBatches bool
	// recent holds batches up to Head in ascending order. It has all open batches, except after an incomplete jump.
	recent []*Batch
	// history is the tree of the headers up to Head, and parentHistory that of the headers before it.
	history, parentHistory protocol.Frontier
	// quorums holds, by round, the commit certificate if there is one, else the prepare certificate. Those from Round on are deferred.
	// skips holds the first skip or abstention certificate.
	quorums, skips map[uint64]verify.Certificate
	// justification caches FindJustification.
	justification *Justification
	// prepared is the latest header after Head that this member asked to prepare.
	prepared *protocol.Header
	// preparedProposal is the latest proposal that this member asked to prepare, or nil.
	preparedProposal *protocol.SignedStatement
	isForked         bool
	changes          Changes
}

// NewState returns the state at the genesis of trust, to which it adds each handover.
// findCandidate returns the verifier of a validated successor set, or nil.
func NewState(trust *protocol.TrustStore, findCandidate func(memberSetHash protocol.Hash) *protocol.Verifier) *State {
	genesis := trust.GetVerifier(0)
	header := genesis.BuildGenesisHeader()
	s := &State{View: View{Trust: trust, Head: &Batch{Header: header, Hash: header.ComputeHash(), Verifier: genesis}}, findCandidate: findCandidate}
	s.enterMemberSet(genesis)
	s.TakeChanges()
	return s
}

// TakeChanges returns the changes and forgets them.
func (s *State) TakeChanges() (changes Changes) {
	changes, s.changes = s.changes, Changes{}
	return changes
}

// GetCoordinator returns the coordinator of the next batch in round, or that of an uncommitted tip in the round that proposed it.
func (view *View) GetCoordinator(round uint64) protocol.MemberID {
	if view.HasUncommittedTip() && round == view.Tip.Header.Round {
		return view.Tip.Header.Coordinator
	}
	return view.Order.GetCoordinator(view.Child.Batch, round)
}

// GetPosition returns the current round.
func (view *View) GetPosition() signer.Position {
	return signer.Position{SetNumber: view.Verifier.MemberSet.Number, Round: view.Round}
}

// GetProgress returns what the member's messages claim.
func (view *View) GetProgress() wire.Progress {
	return wire.Progress{SetNumber: view.Verifier.MemberSet.Number, Round: view.Round, Batch: view.Head.Header.Batch}
}

// GetParameters returns those of the current member set.
func (view *View) GetParameters() protocol.Parameters { return view.Verifier.MemberSet.Parameters }

// IsConvicted reports whether Tip convicts id.
func (view *View) IsConvicted(id protocol.MemberID) bool {
	index, isMember := view.Verifier.MemberSet.FindIndex(id)
	return isMember && view.Child.Convicted.Contains(index)
}

// BuildStatement returns a statement of the current round.
func (view *View) BuildStatement(statementType protocol.StatementType, headerHash protocol.Hash) protocol.Statement {
	return protocol.Statement{Type: statementType, MemberSetHash: view.Verifier.MemberSetHash, Round: view.Round, HeaderHash: headerHash}
}

// FindBatch returns a recent batch, or nil.
func (s *State) FindBatch(batch uint64) *Batch {
	for _, stored := range slices.Backward(s.recent) {
		if stored.Header.Batch == batch {
			return stored
		}
	}
	return nil
}

// GetFrontier returns the history tree of the headers up to Head.
func (s *State) GetFrontier() protocol.Frontier { return s.history }

// HasChanges reports whether TakeChanges would return any.
func (s *State) HasChanges() bool {
	changes := &s.changes
	return len(changes.Certificates)+len(changes.Batches)+len(changes.SetEntries) > 0 ||
		changes.Fork != nil || changes.HasAddedOpenBatch || changes.HasMoved
}
