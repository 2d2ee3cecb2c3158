package safety

import (
	"slices"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/verify"
	"laketon.example/laketon/internal/wire"
)

// IsJustified reports whether rule 2 or 4 allows proposal in the current round. A repeat needs no
// further check, because its prepare certificate vouches for the header.
func (s *State) IsJustified(proposal verify.Proposal) bool {
	header, hash, allowed := proposal.GetHeader(), proposal.GetStatement().HeaderHash, s.FindJustification()
	if header.Round == s.Round {
		return allowed.CanExtend && header.Batch <= s.Child.Batch
	}
	isProposed := func(repeatable *protocol.Header) bool { return repeatable.ComputeHash() == hash }
	return slices.ContainsFunc(allowed.Repeatable, isProposed) || allowed.CanCompact && hash == s.Head.Hash
}

// DeriveHeader returns the fields of a new header that the tip, the round and the winning ticket determine.
func (view *View) DeriveHeader(winner *verify.Ticket) protocol.Header {
	header := *view.Child
	header.Round, header.Coordinator = view.Round, view.GetCoordinator(view.Round)
	header.Leader, header.TicketProof = winner.GetClaim().Member, winner.GetClaim().Proof
	header.SeedMix = view.Verifier.ComputeSeedMix(view.Child, winner.GetOutput())
	return header
}

// OpenElectionCount is the number of batches after the tip whose tickets can be drawn. The seed and the member set of the
// last are known even in the shortest epoch, because only the first half of an epoch affects them.
const OpenElectionCount = protocol.MinEpochLength/2 + 1

// FindTicketInput fails unless batch is one of the next OpenElectionCount and in the current member set.
func (view *View) FindTicketInput(batch uint64) (input signer.TicketInput, isOpen bool) {
	header := view.Child
	for header.Batch < batch && batch-view.Child.Batch < OpenElectionCount && !view.Verifier.IsHandover(header) {
		header = view.Verifier.DeriveChild(header, view.Verifier)
	}
	return signer.TicketInput{Seed: header.Seed, Batch: batch}, batch == header.Batch && !view.IsAwaitingSet
}

// GetMaxNewConvictionCount returns how many members the next header may add to the convicted bitmap.
func (view *View) GetMaxNewConvictionCount() int {
	if view.Child.Format >= protocol.FormatV3 {
		return view.Verifier.GetMemberCount()
	}
	return wire.MaxNewConvictionCount
}

// IsChild reports whether proposal can be the tip's child, with winner as its ticket. The caller
// checks what the coordinator chooses: the time, the lead, the new seals, the next member set and the new convictions.
func (view *View) IsChild(proposal verify.Proposal, winner *verify.Ticket) bool {
	actual, expected := proposal.GetHeader(), view.DeriveHeader(winner)
	if actual.TimeUnixMillis < view.Verifier.ComputeNextSlotStart(view.Tip.Header) {
		return false
	}
	if inherited, proposed := expected.Convicted, actual.Convicted; proposed.GetSize() != inherited.GetSize() ||
		inherited.Subtract(proposed).CountMembers() > 0 || proposed.Subtract(inherited).CountMembers() > view.GetMaxNewConvictionCount() {
		return false
	}
	if !actual.KeepsSeals(view.Child) || view.Verifier.CheckHeaderLayout(actual) != nil {
		return false
	}
	expected.EarlySeals, expected.LeadMillis = actual.EarlySeals, actual.LeadMillis
	expected.TimeUnixMillis, expected.AnchorsRoot, expected.StampsRoot = actual.TimeUnixMillis, actual.AnchorsRoot, actual.StampsRoot
	expected.NextMemberSetHash, expected.Convicted, expected.SealDigest = actual.NextMemberSetHash, actual.Convicted, actual.SealDigest
	return expected.ComputeHash() == proposal.GetStatement().HeaderHash
}

// Each request's attachment is logged with it, so that the cluster can resume after a power loss everywhere.

// BuildPrepareRequest returns the prepare vote for proposal, which has passed every check.
func (s *State) BuildPrepareRequest(proposal verify.Proposal) signer.Request {
	s.prepared, s.preparedProposal = proposal.GetHeader(), proposal.GetStatement()
	request := s.buildRequest(s.BuildStatement(protocol.TypePrepare, proposal.GetStatement().HeaderHash), s.prepared)
	request.Header, request.HeaderSignature = s.prepared, proposal.GetStatement().Signature
	return request
}

// GetPreparedProposal returns the latest proposal that this member asked to prepare, in this or an earlier process, or nil.
func (s *State) GetPreparedProposal() *protocol.SignedStatement { return s.preparedProposal }

// BuildSkipRequest returns the skip vote or the abstention of the current round.
func (s *State) BuildSkipRequest(voteType protocol.StatementType) signer.Request {
	return s.buildRequest(s.BuildStatement(voteType, protocol.Hash{}), nil)
}

// BuildProposalRequest returns the proposal of header in the current round.
func (s *State) BuildProposalRequest(header *protocol.Header) signer.Request {
	request := s.buildRequest(s.BuildStatement(protocol.TypeProposal, header.ComputeHash()), nil)
	request.Header = header
	return request
}

// buildRequest attaches the head and the certificates on which this member entered its round.
func (s *State) buildRequest(statement protocol.Statement, prepared *protocol.Header) signer.Request {
	chain := s.BuildCommits(0)
	chain.Certificates, chain.Prepared = s.ListCertificates(s.Round-1, s.Round-1, 2), prepared
	if prepared != nil {
		chain.Proposal = s.preparedProposal
	}
	return signer.Request{Position: s.GetPosition(), Statement: statement, Attachment: codec.Encode(chain)}
}

// BuildCommitRequest returns the commit vote for [Changes.Prepared].
func (s *State) BuildCommitRequest(prepared *AcceptedCertificate) signer.Request {
	chain := new(wire.Chain)
	if s.IsPipelined {
		// Rule 6: the prepare vote may have preceded the commit certificate of the header's parent.
		chain = s.BuildCommits(0)
	}
	chain.Certificates = []wire.Certificate{*prepared.Certificate}
	statement := prepared.Statement
	statement.Type = protocol.TypeCommit
	return signer.Request{
		Position:  signer.Position{SetNumber: prepared.Verifier.MemberSet.Number, Round: prepared.Round},
		Statement: statement, Attachment: codec.Encode(chain),
	}
}
