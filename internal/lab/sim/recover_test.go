package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/lab/knownissue"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/wire"
)

// recoverBesideFirstMachine partitions an honest cluster, and runs recover on a second machine of member 0 with an empty disk.
// That machine reaches q-1 others. The first one keeps the remaining n-q, which include retained, and so notices no silence.
func recoverBesideFirstMachine(t *testing.T, s *Simulation, retained *member) twoSites {
	target := s.members[0]
	witnesses := s.listMembers(func(m *member) bool { return m != target && m != retained })[:s.oracle.quorumSize-1]
	for _, m := range s.members {
		m.processes[0].side = 1
	}
	for _, m := range witnesses {
		m.processes[0].side = 2
	}
	target.isAtRisk, target.isDuplicated = true, true
	storage, options := newEmptyDisk(), target.getSignerOptions()
	options.Marker = &storage.marker
	require.NoError(t, signer.AcceptRisk([2]signer.File{storage.logs[0], storage.logs[1]}, options))
	first := target.processes[0]
	second := target.startProcessOnSide(storage, 2)
	s.refreshAllLinks(0)
	return twoSites{s, first, second, witnesses}
}

// The skip certificates of the other side reach the first machine, which then times out in each round that is reserved for it.
func TestRecoveredMachineWaitsForRoundsOfFirst(t *testing.T) {
	for _, memberCount := range []int{4, 31} {
		t.Run(fmt.Sprintf("memberCount=%d", memberCount), func(t *testing.T) {
			cluster := startHealthyCluster(t, 1, memberCount)
			s := recoverBesideFirstMachine(t, cluster, cluster.getCoordinator())
			s.network.onSend = func(sender *process, message *wire.Message, _, _ int) {
				if certificate, isCertificate := message.Body.(*wire.Certificate); isCertificate && certificate.Type.SkipsRound() && sender.side == 2 {
					s.first.scheduleDelivery(1, message)
				}
			}
			round, batch := s.first.status.Round, s.oracle.getCommittedCount()
			s.runFor(12 * time.Second)
			requireNoViolation(t, s.Simulation)
			require.Greater(t, s.first.status.Round, round+1)
			require.Greater(t, s.second.status.Batch, batch+progressBatchCount, s.describeMembers())
		})
	}
}

// The partition ends as soon as the second machine has its replies, and another one isolates that machine, whose links still look open.
func TestRecoveredMachineSkipsOnlyAfterOthers(t *testing.T) {
	cluster := startHealthyCluster(t, 1, 4)
	batch := cluster.oracle.getCommittedCount() + 1
	require.True(t, cluster.runUntil(time.Second, func() bool { return cluster.members[0].isVotingAt(batch) }))
	s := recoverBesideFirstMachine(t, cluster, cluster.members[1])
	require.True(t, s.runUntil(time.Second, func() bool { return s.second.status.Reason == consensus.ReasonAwaitingHorizon }), s.describeMembers())
	s.runFor(20 * time.Millisecond)
	for _, m := range s.movable {
		m.processes[0].side = 1
		m.processes[0].refreshLinks()
	}
	s.first.refreshLinks()
	s.members[1].processes[0].refreshLinks()
	s.runFor(5 * time.Second)
	requireNoViolation(t, s.Simulation)
	require.Equal(t, s.second.status.Round, s.oracle.chain[batch+1].header.Round, "the first machine commits in the round of the second")
}

// Expected failure: the prepare certificate reaches only the first machine's side, so the others' skip votes are those of a round without one.
func TestKnownIssueRecoverSkipsRoundThatFirstMachineCommitted(t *testing.T) {
	hasConflict := func(isLost func(wire.Body) bool) bool {
		s, isPartitioned := startHealthyCluster(t, 1, 4), false
		removeFilter := s.addFilter(filter{isDropped: func(_, _ protocol.MemberID, message *wire.Message) bool {
			isPartitioned = isPartitioned || isLost(message.Body)
			return isPartitioned
		}})
		require.True(t, s.runUntil(time.Second, func() bool { return isPartitioned }))
		recoverBesideFirstMachine(t, s, s.getCoordinator())
		removeFilter()
		s.runFor(8 * time.Second)
		return s.violation != nil && s.violation.Property == PropertyNoConflict
	}
	require.False(t, hasConflict(func(body wire.Body) bool {
		_, isProposal := body.(*wire.Proposal)
		return isProposal
	}), "control: the partition precedes the prepare votes")
	knownissue.RequireReproduced(t, hasConflict(func(body wire.Body) bool {
		certificate, isCertificate := body.(*wire.Certificate)
		return isCertificate && certificate.Type == protocol.TypePrepare
	}))
}
