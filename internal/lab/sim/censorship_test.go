package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/slowtest"
	"laketon.example/laketon/internal/wire"
)

func TestCoordinatorCannotEvadeOffersThroughItsLinks(t *testing.T) {
	slowtest.SkipIfShort(t)
	for name, reportLink := range map[string]func(*consensus.Engine, consensus.Instant, protocol.MemberID){
		"renews_links": func(engine *consensus.Engine, now consensus.Instant, id protocol.MemberID) {
			engine.HandleLinkState(now, id, 1)
		},
	} {
		runCensored := func(t *testing.T, s *Simulation) {
			setBehaviours(t, s, "censored_changes")
			censor := s.getHead().Coordinator
			for range 10 {
				for _, m := range s.listMembers((*member).isHonest) {
					m.processes[0].postEvent(func(now consensus.Instant) { reportLink(m.processes[0].engine, now, censor) })
				}
				s.runFor(3 * time.Second)
			}
			requireNoViolation(t, s)
		}
		t.Run(name+"/rotation", func(t *testing.T) {
			t.Parallel()
			s := startAttackedCluster(t, 1, func(scenario *Scenario) { scenario.HasMemberChanges = true })
			submitter := s.listMembers((*member).isHonest)[0]
			submitter.submitRequests(s.signRotation(submitter))
			runCensored(t, s)
			require.NotEqual(t, s.verifier.MemberSetHash, s.getHead().NextMemberSetHash)
		})
		t.Run(name+"/conviction", func(t *testing.T) {
			t.Parallel()
			s := startAttackedCluster(t, 1, func(scenario *Scenario) { scenario.AreProofsShared = true })
			setBehaviours(t, s, "single_commit_and_skip")
			require.NoError(t, s.members[s.getHead().Coordinator].processes[0].liar.SetBehaviours(nil))
			s.runFor(2 * s.getPeriod())
			runCensored(t, s)
			require.Positive(t, s.getHead().Convicted.CountMembers())
		})
	}
}

// An audit shows any member the stamp roots of all others. With each prepare
// certificate, one member sends paths from those roots to headers of its own future rounds.
func TestProposalsOfDistantRoundsEvictNoStampPath(t *testing.T) {
	t.Parallel()
	s := startHealthyCluster(t, 1, 7)
	sender, roots := s.getSuccessor(s.getCoordinator()), make(map[protocol.MemberID]protocol.Hash)
	s.addFilter(filter{isDropped: func(from, to protocol.MemberID, message *wire.Message) bool {
		if anchor, isAnchor := message.Body.(*wire.Anchor); isAnchor && anchor.StampRoot != nil {
			roots[from] = *anchor.StampRoot
		}
		if getMessageKind(message) != "prepare certificate" {
			return false
		}
		tree := protocol.NewStampsTree([]protocol.Hash{roots[to], {1}})
		for index := range consensus.MaxStampCutCount {
			proposal := &wire.Proposal{Header: protocol.Header{Batch: message.Progress.Batch + 1, StampsRoot: tree.GetRoot()}, StampPath: new(tree.BuildPath(0))}
			round := message.Progress.Round + uint64(len(s.members))*(message.Progress.Round*consensus.MaxStampCutCount+uint64(index))
			proposal.Statement = protocol.Statement{Type: protocol.TypeProposal, MemberSetHash: s.verifier.MemberSetHash, Round: round, HeaderHash: proposal.Header.ComputeHash()}
			s.members[to].processes[0].postEvent(func(now consensus.Instant) {
				s.members[to].processes[0].engine.HandleMessage(now, sender.id, &wire.Message{Body: proposal})
			})
		}
		return false
	}})
	refusedCount, carryCount, receiptCount := s.counts["refused time request"], s.counts["carry request"], s.counts["receipt"]
	s.runFor(40 * s.getPeriod())
	requireNoViolation(t, s)
	require.Greater(t, s.counts["receipt"], receiptCount)
	require.Equal(t, []int{refusedCount, carryCount}, []int{s.counts["refused time request"], s.counts["carry request"]})
}
