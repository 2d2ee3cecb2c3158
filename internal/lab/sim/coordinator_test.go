package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

// delayCertificates makes slow hold its certificates for a time that grows with each
// slot, so that timeouts adapt. No peer can fetch them earlier, and its successor repeats no header.
func delayCertificates(s *Simulation, slow *member, maxPrepareDelay, maxCommitDelay time.Duration) {
	startTime, colluder := s.now, s.getSuccessor(slow).id
	s.network.getExtraDelay = func(from protocol.MemberID, message *wire.Message) time.Duration {
		if from != slow.id {
			return 0
		}
		limits := map[string]time.Duration{"prepare certificate": maxPrepareDelay, "commit certificate": maxCommitDelay}
		return min((s.now-startTime)/40, limits[getMessageKind(message)])
	}
	s.addFilter(filter{isDropped: func(from, _ protocol.MemberID, message *wire.Message) bool {
		proposal, isProposal := message.Body.(*wire.Proposal)
		return from == colluder && isProposal && proposal.Header.Round != proposal.Statement.Round || from == slow.id && getMessageKind(message) == "Chain"
	}})
}

// The successor is a colluder and does not repeat the header, so no timeout ends the term.
func TestCoordinatorThatMissesSlotsLosesItsRole(t *testing.T) {
	t.Parallel()
	s := startHealthyCluster(t, 1, getClusterSize())
	slow := s.getCoordinator()
	delayCertificates(s, slow, 230*time.Millisecond, 330*time.Millisecond)
	summary := measureService(t, s, 100, slow)
	t.Logf("%+v", summary)
	require.LessOrEqual(t, summary.missedSlotCount, 1)
}

func TestSlowCoordinatorLosesItsRoleAtNoCost(t *testing.T) {
	t.Parallel()
	s := startWithLyingCoordinators(t, getClusterSize(), 2, localArea)
	setBehaviours(t, s, "overdue_certificates")
	require.Zero(t, measureService(t, s, 40).missCount)
	require.Less(t, measureService(t, s, 10).medianWait, 50*time.Millisecond)
}

// It keeps its role, because the pacemaker tolerates that delay.
func TestCoordinatorAtTheSlowLimitCostsNoSlot(t *testing.T) {
	t.Parallel()
	s := startWithLyingCoordinators(t, getClusterSize(), 2, localArea)
	setBehaviours(t, s, "delayed_certificates")
	actual := measureService(t, s, 50)
	require.Zero(t, actual.missCount)
	require.Less(t, actual.maxWait, s.getPeriod()*7/10)
}

func TestSlowerNetworkSettlesOnOneCoordinator(t *testing.T) {
	t.Parallel()
	s := startHealthyCluster(t, 1, 7)
	s.runFor(20 * s.getPeriod())
	s.network.conditions = wideArea
	s.runFor(10 * s.getPeriod())
	skipCount := s.counts["skip quorum"]
	require.Zero(t, measureService(t, s, 450).missCount)
	t.Logf("skipCount=%d", s.counts["skip quorum"]-skipCount)
	skipCount = s.counts["skip quorum"]
	require.Zero(t, measureService(t, s, 200).missCount)
	require.Equal(t, skipCount, s.counts["skip quorum"])
}

// requireFastSlots requires that no slot of the next few waits for a timeout.
func requireFastSlots(t *testing.T, s *Simulation, excluded *member) {
	t.Helper()
	summary := measureService(t, s, 4, excluded)
	require.Less(t, summary.maxWait, 60*time.Millisecond, "%+v", summary)
}

func TestHaltedCoordinatorCostsNoTimeout(t *testing.T) {
	t.Parallel()
	s := startHealthyCluster(t, 1, 7)
	halted := s.getCoordinator()
	p := halted.processes[0]
	p.postEvent(func(consensus.Instant) { p.engine.HaltSigning(consensus.ReasonDiskFailure) })
	requireFastSlots(t, s, halted)
}

// The restart is too quick for the links to be seen as down.
func TestRecoveringCoordinatorCostsNoTimeout(t *testing.T) {
	t.Parallel()
	s := startHealthyCluster(t, 1, 7)
	restarted := s.getCoordinator()
	restarted.killProcesses(false)
	restarted.ensureProcess()
	requireFastSlots(t, s, restarted)
}

// Each liar in the preferred quorum votes a little later in each slot.
func TestSlowVotersCannotTrainTheHedgeDelay(t *testing.T) {
	t.Parallel()
	s := startHealthyCluster(t, 1, getClusterSize())
	coordinator, startTime := s.getCoordinator(), s.now
	s.network.getExtraDelay = func(from protocol.MemberID, message *wire.Message) time.Duration {
		if _, isVote := message.Body.(*wire.Vote); isVote && from != coordinator.id && int(from) < protocol.ComputeFaultLimit(len(s.members)) {
			return min((s.now-startTime)/250, 35*time.Millisecond)
		}
		return 0
	}
	s.runFor(20 * s.getPeriod())
	summary := measureService(t, s, 10)
	t.Logf("%+v", summary)
	require.Less(t, summary.medianWait, 40*time.Millisecond)
}

func TestSyncResponsesAreBoundedForEachPeer(t *testing.T) {
	t.Parallel()
	s := startHealthyCluster(t, 1, 4)
	s.runFor(20 * s.getPeriod())
	target, requester, certificateCount := s.members[0].processes[0], s.members[1].id, 0
	s.addFilter(filter{isDropped: func(from, to protocol.MemberID, message *wire.Message) bool {
		if chain, isChain := message.Body.(*wire.Chain); isChain && from == target.id && to == requester {
			certificateCount += len(chain.Commits) + len(chain.Certificates)
		}
		return false
	}})
	oldHeader := s.oracle.chain[target.status.Batch-10].header
	for index := range uint64(500) {
		repeat := &wire.Proposal{Header: *oldHeader, Statement: protocol.Statement{
			Type: protocol.TypeProposal, MemberSetHash: s.verifier.MemberSetHash, Round: 1000 + index, HeaderHash: oldHeader.ComputeHash(),
		}}
		target.scheduleDelivery(requester, &wire.Message{Body: repeat})
		target.scheduleDelivery(requester, &wire.Message{Body: &wire.SyncRequest{AfterBatch: oldHeader.Batch}})
		s.runFor(100 * time.Microsecond)
	}
	s.runFor(10 * time.Millisecond)
	require.Positive(t, certificateCount)
	require.Less(t, certificateCount, 100)
}

// The process exits as soon as the engine allows it.
func TestStoppingCoordinatorCostsNoTimeout(t *testing.T) {
	t.Parallel()
	var offsets []time.Duration
	for offset := -2 * time.Millisecond; offset < 16*time.Millisecond; offset += time.Millisecond {
		offsets = append(offsets, offset, offset-healthyParameters.GetRoundLead())
	}
	for _, offset := range offsets {
		s := startHealthyCluster(t, 1, 7)
		stopping, meter := s.getCoordinator(), startMeter(s)
		p := stopping.processes[0]
		s.runFor(s.getPeriod()/2 + offset)
		p.engine.BeginShutdown()
		p.scheduleWake()
		require.True(t, s.runUntil(s.getLead()+s.getPeriod()/4, p.engine.CanStop), "offset=%s", offset)
		stopping.killProcesses(false)
		s.runFor(3 * s.getPeriod())
		requireNoViolation(t, s)
		summary := meter.summarizeSlots(func(_ int, m *member) bool { return m != stopping })
		require.Less(t, summary.maxWait, 60*time.Millisecond, "offset=%s", offset)
		require.Zero(t, s.counts["repeat"], "offset=%s", offset)
	}
}

// A response holds a quorum's anchors, and the voting loop encodes each message.
func TestSimultaneousAuditRequestsShareOneMessage(t *testing.T) {
	t.Parallel()
	s := startHealthyCluster(t, 1, 31)
	coordinator := s.getCoordinator().processes[0]
	var request *wire.AuditRequest
	s.addFilter(filter{isDropped: func(_, _ protocol.MemberID, message *wire.Message) bool {
		if proposal, isProposal := message.Body.(*wire.Proposal); isProposal {
			request = &wire.AuditRequest{HeaderHash: proposal.Statement.HeaderHash}
		}
		return false
	}})
	runUntilSent(t, s, "Proposal")
	messageCount, recipientCount := 0, countMessages(s, "AuditResponse")
	s.network.onSend = func(_ *process, message *wire.Message, _, _ int) {
		if getMessageKind(message) == "AuditResponse" {
			messageCount++
		}
	}
	coordinator.postEvent(func(now consensus.Instant) {
		for _, m := range s.members {
			coordinator.engine.HandleMessage(now, m.id, &wire.Message{Body: request})
		}
	})
	s.runFor(s.getPeriod() / 2)
	require.Equal(t, []int{1, len(s.members) - 1}, []int{messageCount, *recipientCount})
}
