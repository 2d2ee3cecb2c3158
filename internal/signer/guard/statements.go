package guard

import (
	"fmt"
	"time"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/verify"
	"laketon.example/laketon/internal/wire"
)

// EarlyError refuses a header whose time the guard's clock accepts only after Delay.
type EarlyError struct{ Delay time.Duration }

func (err *EarlyError) Error() string {
	return fmt.Sprintf("%v: the header's time exceeds the signer's clock by %s more than the time bound", ErrRefused, err.Delay)
}

func (err *EarlyError) Unwrap() error { return ErrRefused }

// proposalArrival is the first reading of the wall clock after the guard has learned of a header.
type proposalArrival struct {
	headerHash protocol.Hash
	unixMillis int64
}

// NoteProposal reads the clock for a header that the node is still reviewing, so that an audit does not make it stale.
func (g *Guard) NoteProposal(headerHash protocol.Hash) {
	if g.ReadClocks(); g.arrival.headerHash != headerHash {
		g.arrival = proposalArrival{headerHash, g.now.GetUnixMillis()}
	}
}

func (g *Guard) checkSigningAllowed() error {
	if g.ReadClocks(); g.haltCause == nil && g.log == nil {
		return signer.ErrKeysMissing
	}
	return g.haltCause
}

func (g *Guard) logStatement(asked signer.Request) (signer.Signed, error) {
	if err := g.checkSigningAllowed(); err != nil {
		return signer.Signed{}, err
	}
	if position, isLogged := g.log.FindPosition(asked.Statement); isLogged {
		return g.log.Sign(signer.Request{Position: position, Statement: asked.Statement})
	}
	request, err := g.buildRequest(asked)
	if err == nil && request.Statement != asked.Statement {
		err = fmt.Errorf("%w: expected %s", ErrRefused, request.Statement)
	}
	if err == nil {
		err = g.checkWitnesses(&request)
	}
	if err == nil {
		// After a restart, an attachment is useless without its member set.
		err = g.config.SyncHandovers()
	}
	if err != nil {
		return signer.Signed{}, fmt.Errorf("sign %s: %w", asked.Statement, err)
	}
	return g.log.SignInRound(request, g.state.Verifier)
}

func (g *Guard) buildRequest(asked signer.Request) (request signer.Request, err error) {
	s, statement := g.state, asked.Statement
	// A node finds no horizon for an incomplete log, which may still abstain. checkWitnesses then requires the guard's own.
	needsCompleteLog := statement.Type != protocol.TypeAbstain
	switch {
	case g.log.IsLost() && needsCompleteLog:
		return request, signer.ErrLogLost
	case s.Verifier.MemberSet.Number < g.log.GetMinSetNumber():
		return request, fmt.Errorf("%w: setNumber=%d, expected at least %d", signer.ErrStale, s.Verifier.MemberSet.Number, g.log.GetMinSetNumber())
	case g.restart.horizon == nil && needsCompleteLog:
		return request, ErrNoHorizon
	case statement.Type == protocol.TypeSeal:
		return g.buildSealRequest(statement)
	case statement.Type == protocol.TypeCommit:
		return g.buildCommitRequest(statement)
	}
	// A header that arrives after its certificate can move the head.
	s.AttachHeader(asked.Header)
	g.followChanges()
	if err := g.checkRound(statement.MemberSetHash, statement.Round, 0); err != nil {
		return request, err
	}
	if statement.Type.SkipsRound() {
		// Up to the horizon, the log and the fence decide on these. Otherwise a cluster could not resume after a power loss everywhere.
		return s.BuildSkipRequest(statement.Type), nil
	}
	if asked.Header != nil {
		g.selectTip(asked.Header.Batch)
	}
	proposal, err := g.checkProposal(asked)
	switch {
	case err != nil:
		return request, err
	case statement.Type == protocol.TypeProposal:
		return s.BuildProposalRequest(asked.Header), nil
	case asked.Header.Round == s.Round:
		if err := g.checkTime(proposal); err != nil {
			return request, err
		}
	}
	return s.BuildPrepareRequest(proposal), nil
}

// selectTip follows the node's choice between a child of the head and one of its prepared child, for a request about batch.
func (g *Guard) selectTip(batch uint64) { g.state.SelectTip(batch > g.state.Head.Header.Batch+1) }

// checkAnchor accepts an anchor of the current or the next round, for the next batch or a chained one for the batch after it.
func (g *Guard) checkAnchor(memberSetHash protocol.Hash, anchor *protocol.Anchor) error {
	if err := g.checkRound(memberSetHash, anchor.Round, 1); err != nil {
		return err
	}
	s := g.state
	g.selectTip(anchor.Batch)
	// The parent of a chained anchor was prepared in the previous round, or is proposed in the current one.
	// The node requests the latter anchor together with its prepare vote, so the guard may not know that header yet.
	hasParent := anchor.Round == s.Round && len(s.FindJustification().Repeatable) > 0 || anchor.Round > s.Round && s.IsPipelined
	if isChained := anchor.Batch == s.Child.Batch+1 && hasParent; anchor.Batch != s.Child.Batch && !isChained {
		return fmt.Errorf("%w: batch=%d, expected %d", signer.ErrStale, anchor.Batch, s.Child.Batch)
	}
	return nil
}

// checkRound returns nil for the current round and the maxLead rounds after it.
func (g *Guard) checkRound(memberSetHash protocol.Hash, round, maxLead uint64) error {
	s := g.state
	switch {
	case g.haltCause != nil:
		return g.haltCause
	case memberSetHash != s.Verifier.MemberSetHash || s.IsAwaitingSet || s.End != nil || g.unrestored != nil:
		return fmt.Errorf("%w: memberSetHash=%s is not in office", signer.ErrStale, memberSetHash)
	case round < s.Round:
		return fmt.Errorf("%w: round=%d, expected %d", signer.ErrStale, round, s.Round)
	case round-s.Round > maxLead:
		return fmt.Errorf("%w: round=%d, but the signer's certificates lead to round %d", ErrRefused, round, s.Round)
	}
	return nil
}

func (g *Guard) buildCommitRequest(statement protocol.Statement) (signer.Request, error) {
	if g.prepared == nil || g.prepared.Round != statement.Round || g.prepared.MemberSetHash != statement.MemberSetHash {
		if err := g.checkRound(statement.MemberSetHash, statement.Round, 0); err != nil {
			return signer.Request{}, err
		}
		return signer.Request{}, fmt.Errorf("%w: the round has no prepare certificate", ErrRefused)
	}
	request := g.state.BuildCommitRequest(g.prepared)
	return request, g.checkAboveHorizon(request.Position)
}

func (g *Guard) buildSealRequest(statement protocol.Statement) (signer.Request, error) {
	batch := g.state.FindBatch(statement.Batch)
	if batch == nil || batch.Header.Leader != g.self {
		return signer.Request{}, fmt.Errorf("%w: no recent certificate names member %d as the leader of batch %d", ErrRefused, g.self, statement.Batch)
	}
	return signer.Request{Position: batch.GetPosition(), Statement: batch.Header.BuildSealStatement(statement.Digest)}, g.checkAboveHorizon(batch.GetPosition())
}

// checkProposal applies the rules that a proposal and a prepare vote of the current round share.
func (g *Guard) checkProposal(asked signer.Request) (proposal verify.Proposal, err error) {
	s, header, coordinator := g.state, asked.Header, g.state.GetCoordinator(g.state.Round)
	if err := g.checkAboveHorizon(s.GetPosition()); err != nil {
		return proposal, err
	}
	statement, isProposed := s.BuildStatement(protocol.TypeProposal, asked.Statement.HeaderHash), false
	switch index, _ := s.Verifier.MemberSet.FindIndex(coordinator); {
	case header == nil:
	case asked.Statement.Type == protocol.TypePrepare:
		proposal, isProposed = verify.CheckProposal(s.Verifier, index, &wire.Proposal{Statement: statement, Signature: asked.HeaderSignature, Header: *header})
	case coordinator == g.self:
		proposal, isProposed = verify.TrustOwnProposal(statement, header)
	}
	switch {
	case !isProposed:
		return proposal, fmt.Errorf("%w: the header is not from coordinator %d", ErrRefused, coordinator)
	case !s.IsJustified(proposal):
		return proposal, fmt.Errorf("%w: the signer's certificates do not justify the header", ErrRefused)
	case header.Round != s.Round:
		return proposal, nil
	}
	winner := verify.CheckTicket(s.Verifier, s.Child.Seed, s.Child.Batch, protocol.TicketClaim{Member: header.Leader, Proof: header.TicketProof})
	if winner == nil || s.IsConvicted(header.Leader) || !s.IsChild(proposal, winner) {
		return proposal, fmt.Errorf("%w: the header is not a valid child of batch %d", ErrRefused, s.Tip.Header.Batch)
	}
	return proposal, nil
}

// ErrClockStepped refuses anchors and new headers until a batch confirms the signer's clock, or the step has lasted.
var ErrClockStepped = fmt.Errorf("%w: the signer's wall clock has stepped forward", ErrRefused)

func (g *Guard) checkTime(proposal verify.Proposal) error {
	g.NoteProposal(proposal.GetStatement().HeaderHash)
	rule, proposed := g.state.GetTimeRule(), proposal.GetHeader().TimeUnixMillis
	switch {
	case g.clock.HasStepped():
		return ErrClockStepped
	case !rule.IsFresh(proposed, g.arrival.unixMillis):
		return fmt.Errorf("%w: timeUnixMillis=%d, expected within %d ms of the signer's clock, %d", ErrRefused, proposed, rule.MaxErrorMillis, g.arrival.unixMillis)
	case !rule.IsReached(proposed, g.now.GetUnixMillis()):
		return &EarlyError{time.UnixMilli(proposed - rule.MaxErrorMillis).Sub(time.Unix(0, g.now.UnixNanos))}
	}
	return nil
}

// SignUnlogged signs an anchor, a ticket, a complaint, a gateway's statement, a record replacement or a round report. In the result, the anchor has the guard's time and the report its round.
func (g *Guard) SignUnlogged(asked signer.UnloggedRequest) (result signer.UnloggedResult, err error) {
	if err := g.checkSigningAllowed(); err != nil {
		return result, err
	}
	s, request := g.state, signer.UnloggedRequest{MemberSetHash: asked.MemberSetHash}
	switch {
	case asked.Gateway != nil:
		return g.signForGateway(*asked.Gateway)
	case asked.Anchor != nil && g.clock.HasStepped():
		err = ErrClockStepped
	case asked.Anchor != nil:
		request.Anchor = new(*asked.Anchor)
		request.Anchor.Member, request.Anchor.TimeUnixMillis = g.self, g.now.GetUnixMillis()
		err = g.checkAnchor(asked.MemberSetHash, asked.Anchor)
	case asked.Ticket != nil:
		g.selectTip(asked.Ticket.Batch)
		input, isOpen := s.FindTicketInput(asked.Ticket.Batch)
		if request.Ticket, err = &input, g.checkRound(asked.MemberSetHash, s.Round, 0); !isOpen || input != *asked.Ticket {
			err = fmt.Errorf("%w: batch=%d with seed=%s is not an open election after batch %d", signer.ErrStale, input.Batch, asked.Ticket.Seed, s.Head.Header.Batch)
		}
	case asked.RoundReport != nil:
		request.RoundReport, err = g.buildRoundReport(asked.MemberSetHash, asked.RoundReport)
	case asked.Replacement != nil:
		request.MemberSetHash, request.Replacement, err = asked.Replacement.MemberSetHash, asked.Replacement, g.checkReplacement(asked.Replacement)
	case asked.Complaint != nil:
		request.Complaint = &protocol.Complaint{MemberSetHash: s.Verifier.MemberSetHash, Round: s.Round}
		err = g.checkRound(asked.MemberSetHash, asked.Complaint.Round, 0)
	}
	if err != nil {
		return result, err
	}
	return g.log.SignUnlogged(request)
}
