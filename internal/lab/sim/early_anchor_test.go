package sim

import (
	"cmp"
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

// The lowest ticket reaches all members but one during a stall, seconds before the retry. The retry's
// coordinator drops it, and answers audits with an early anchor from before the ticket's arrival.
func TestAuditRefusesReplayedEarlyAnchor(t *testing.T) {
	t.Parallel()
	s := startHealthyCluster(t, 1, 4)
	dropMessages(s, "Ticket")
	s.runFor(4*s.getPeriod() - s.getPhase() - s.getPeriod()/10)
	liar := s.getSuccessor(s.getCoordinator())
	liar.isLiar = true

	earlyAnchors, anchors := make(map[protocol.MemberID]protocol.Anchor), make(map[protocol.MemberID]protocol.Anchor)
	var template *wire.Message
	s.addFilter(filter{isDropped: func(from, to protocol.MemberID, message *wire.Message) bool {
		switch body := message.Body.(type) {
		case *wire.Anchor:
			if _, isKnown := earlyAnchors[from]; isEarlyAnchor(message) && !isKnown {
				earlyAnchors[from] = body.Anchor
			} else if !isEarlyAnchor(message) && to == liar.id {
				anchors[from] = body.Anchor
			}
		case *wire.Proposal:
			if from == liar.id {
				template = message
			}
			return true
		}
		return false
	}})
	restoreVotes := dropMessages(s, "skip vote", "abstain vote")
	s.runFor(2 * s.getPeriod())

	parent := s.oracle.chain[s.oracle.getCommittedCount()].header
	child := s.verifier.DeriveChild(parent, s.verifier)
	drawTicket := func(m *member) (protocol.TicketClaim, protocol.Ticket) {
		claim := protocol.TicketClaim{Member: m.id, Proof: m.keys.ProveTicket(s.verifier.BuildTicketInput(child.Seed, child.Batch))}
		ticket, err := s.verifier.VerifyTicket(child.Seed, child.Batch, claim)
		require.NoError(t, err)
		return claim, ticket
	}
	honest := s.listMembers(func(m *member) bool { return m != liar })
	slices.SortFunc(honest, func(a, b *member) int {
		_, first := drawTicket(a)
		_, second := drawTicket(b)
		return slices.Compare(first[:], second[:])
	})
	owner, uninformed, replayed := honest[0], honest[1], honest[2]
	lowestClaim, lowest := drawTicket(owner)
	announcement := &wire.Ticket{Batch: child.Batch, Prefix: binary.BigEndian.Uint64(lowest[:]), Proof: lowestClaim.Proof}
	replayed.processes[0].scheduleDelivery(owner.id, &wire.Message{Body: announcement})
	s.runFor(6 * s.getPeriod())
	restoreVotes()
	require.True(t, s.runUntil(4*s.getPeriod(), func() bool { return template != nil && len(anchors) == len(honest) }))
	require.Equal(t, lowestClaim, *anchors[replayed.id].Ticket)

	forged := anchors[uninformed.id]
	forged.Member = liar.id
	forged.Signature = liar.keys.SignIdentity(forged.BuildMessage(s.verifier.NetworkID, s.verifier.MemberSetHash))
	selected := []protocol.Anchor{forged, anchors[uninformed.id], earlyAnchors[replayed.id]}
	slices.SortFunc(selected, func(a, b protocol.Anchor) int { return cmp.Compare(a.Member, b.Member) })
	original, _ := template.Body.(*wire.Proposal)
	proposal := &wire.Proposal{Statement: original.Statement, Header: original.Header, SealSignature: original.SealSignature, EarlySealProofs: original.EarlySealProofs}
	header := &proposal.Header
	claim, ticket := drawTicket(uninformed)
	header.Leader, header.TicketProof, header.SeedMix = claim.Member, claim.Proof, s.verifier.ComputeSeedMix(child, ticket)
	header.TimeUnixMillis, header.AnchorsRoot = protocol.ComputeMedianTime(selected), protocol.ComputeAnchorsRoot(selected)
	var stampRoots []protocol.Hash
	for _, anchor := range selected {
		if anchor.StampRoot != nil {
			stampRoots = append(stampRoots, *anchor.StampRoot)
		}
	}
	header.StampsRoot = protocol.NewStampsTree(stampRoots).GetRoot()
	proposal.Statement.HeaderHash = header.ComputeHash()
	proposal.Signature = liar.keys.SignIdentity(proposal.Statement.BuildMessage(s.verifier.NetworkID))

	deliverBody := func(receiver *member, body wire.Body) {
		receiver.processes[0].scheduleDelivery(liar.id, &wire.Message{Progress: template.Progress, Body: body})
	}
	auditCount, prepareCount := countMessages(s, "AuditRequest"), countMessages(s, "prepare vote")
	for _, body := range []wire.Body{proposal, &wire.AuditResponse{HeaderHash: proposal.Statement.HeaderHash, Anchors: selected, StampRoots: stampRoots}} {
		for _, receiver := range honest {
			deliverBody(receiver, body)
		}
		s.runFor(40 * time.Millisecond)
	}
	// The oracle has not seen proposal, so it reports a prepare quorum for it as a violation.
	requireNoViolation(t, s)
	require.Equal(t, 2, *auditCount)
	require.Equal(t, 1, *prepareCount, "expected only member=%d, which lacks the lowest ticket, to prepare", uninformed.id)
}
