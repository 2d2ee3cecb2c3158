package safety

import (
	"maps"
	"slices"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

// The pipelined round adds three rules:
//
//  4. In round r+1, a new header may also be a child of P, if round r first proposed and prepared P, and the parent of P is committed.
//     This is Simplex's own rule, so agreement holds.
//  5. A prepare certificate is deferred until the member holds its header and the commit certificate of that header's parent.
//     Until then it ends no round and allows no commit vote, and the member may still skip.
//  6. The log record of a commit vote includes the head's certificate.
//
// The invariant of rules 5 and 6: an honest member whose vote rests on a prepare certificate has logged the commit certificate of
// the header's parent. So no round that some honest member has left depends on a certificate that only faulty members hold, and
// every batch gets a certificate of its own. Package votingmodel shows a permanent deadlock for the omission of each.
//
// A member still signs logged statements only in its current round, so horizons and reservations need no further round.

// minPipelinedEpochLength keeps the seeds of the open elections independent of an uncommitted tip.
const minPipelinedEpochLength = 2 * OpenElectionCount

// HasUncommittedTip reports whether the parent of the next header still lacks its commit certificate.
func (view *View) HasUncommittedTip() bool { return view.Tip != view.Head }

// GetAttemptID identifies the current round and the parent of the header that it may propose.
// Unlike GetProgress, it does not change when the tip is committed.
func (view *View) GetAttemptID() wire.Progress {
	return wire.Progress{SetNumber: view.Verifier.MemberSet.Number, Round: view.Round, Batch: view.Tip.Header.Batch}
}

// IsExtensible reports whether header, a new one of the current member set, may have a child before it is committed.
// With a seal lag of 1, that child would decide on a seal that the leader of header cannot have signed yet.
func (view *View) IsExtensible(header *protocol.Header) bool {
	parameters := view.GetParameters()
	return view.IsPipelined && parameters.SealLag > 1 && parameters.EpochLength >= minPipelinedEpochLength && !view.Verifier.IsHandover(header)
}

// findExtensibleCertificate returns the prepare certificate whose header rule 4 allows as the tip, or nil.
// A header whose round is skipped needs a repeat, so its child could not be committed.
func (s *State) findExtensibleCertificate() *wire.Certificate {
	round := s.Round - 1
	prepared := s.quorums[round].GetMessage()
	if prepared == nil || prepared.Header == nil || s.skips[round].GetMessage() != nil || s.IsAwaitingSet {
		return nil
	}
	if header := prepared.Header; header.Round != round || header.ParentHash != s.Head.Hash || !s.IsExtensible(header) {
		return nil
	}
	return prepared
}

// SelectTip makes the header that rule 4 allows the tip, if there is one and prefersPrepared is set, and otherwise the head.
// Either choice is safe at any time. The tip returns to the head by itself when rule 4 ceases to allow it.
func (s *State) SelectTip(prefersPrepared bool) {
	prepared := s.findExtensibleCertificate()
	switch isExtended := prefersPrepared && prepared != nil; {
	case isExtended == s.HasUncommittedTip():
		return
	case isExtended:
		s.Tip = &Batch{Header: prepared.Header, Hash: prepared.HeaderHash, Verifier: s.Verifier}
	default:
		s.Tip = s.Head
	}
	s.deriveChild()
}

// FindUnsettledRound returns the latest ended round that has neither a skip certificate nor an applied commit certificate, or 0.
func (s *State) FindUnsettledRound() uint64 {
	if s.HasUncommittedTip() {
		return s.Tip.Header.Round
	}
	return s.FindJustification().MissingRound
}

// mustDefer applies rule 5.
func (s *State) mustDefer(certificate *wire.Certificate) bool {
	if !s.IsPipelined || certificate.Type != protocol.TypePrepare || certificate.HeaderHash == s.Head.Hash {
		return false
	}
	return certificate.Header == nil || certificate.Header.Batch > s.Head.Header.Batch+1
}

// applyDeferred ends the rounds whose prepare certificates rule 5 no longer defers.
func (s *State) applyDeferred() {
	for _, round := range slices.Sorted(maps.Keys(s.quorums)) {
		if certificate := s.quorums[round].GetMessage(); round >= s.Round && !s.IsAwaitingSet && !s.isForked {
			s.leaveRound(certificate)
		}
	}
}

// IsAwaitingParent reports whether the current round has a prepare certificate that lacks only the commit certificate of the tip.
func (s *State) IsAwaitingParent() bool {
	header := s.FindPreparedHeader(s.Round)
	return header != nil && header.ParentHash == s.Tip.Hash
}

// IsBehindDeferred reports whether a deferred certificate lacks its header, or shows that the member has missed another certificate.
func (s *State) IsBehindDeferred() bool {
	for round := range s.quorums {
		if round > s.Round || round == s.Round && !s.IsAwaitingParent() {
			return true
		}
	}
	return false
}
