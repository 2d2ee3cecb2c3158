package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/signer"
)

// recoverWithoutLogs erases both vote logs of the stopped member, and accepts the risk.
func recoverWithoutLogs(t *testing.T, m *member) {
	m.disk.logs, m.isAtRisk = newEmptyDisk().logs, true
	require.NoError(t, signer.AcceptRisk([2]signer.File{m.disk.logs[0], m.disk.logs[1]}, m.getSignerOptions()))
}

func TestRecoveredClusterContinuesAfterItsArchive(t *testing.T) {
	for name, editDisk := range map[string]func(m *member, oldCheckpoint []byte){
		"old checkpoint": func(m *member, oldCheckpoint []byte) { m.disk.checkpoint = oldCheckpoint },
		"import":         func(m *member, _ []byte) { m.disk.archive = archive{commits: m.disk.commits} },
	} {
		t.Run(name, func(t *testing.T) {
			s := startHealthyCluster(t, 1, 4)
			oldCheckpoint := s.members[0].disk.checkpoint
			s.runFor(40 * s.getPeriod())
			batch := s.oracle.getCommittedCount()
			for _, m := range s.members {
				m.killProcesses(false)
				editDisk(m, oldCheckpoint)
				recoverWithoutLogs(t, m)
			}
			for _, m := range s.members {
				m.ensureProcess()
			}
			hasResumed := s.runUntil(time.Minute, func() bool { return s.members[0].isVotingAt(batch + 3) })
			requireNoViolation(t, s)
			require.True(t, hasResumed, s.describeMembers())
		})
	}
}

func TestRecoveredMembersSignNothingBelowUnlinkedArchivedBatch(t *testing.T) {
	s := startHealthyCluster(t, 1, 4)
	s.runFor(40 * s.getPeriod())
	batch, recovered := s.oracle.getCommittedCount(), s.members[:3]
	for _, m := range s.members {
		m.killProcesses(false)
	}
	for _, m := range recovered {
		m.disk.archive = archive{commits: m.disk.commits[batch-3:]}
		recoverWithoutLogs(t, m)
		m.ensureProcess()
	}
	s.runFor(time.Minute)
	requireNoViolation(t, s)
	for _, m := range recovered {
		require.Zero(t, m.processes[0].signer.GetSequence())
		require.True(t, m.processes[0].status.IsCatchingUp)
	}
	s.members[3].ensureProcess()
	require.True(t, s.runUntil(time.Minute, func() bool { return recovered[0].isVotingAt(batch + 3) }), s.describeMembers())
	requireNoViolation(t, s)
}

func TestVoteLogOfUnknownSetKeepsMemberCatchingUp(t *testing.T) {
	s := startChangingCluster(t, 1, 0)
	members := s.members[:s.scenario.MemberCount]
	for _, m := range members {
		m.backup = m.disk.cloneContent()
	}
	runUntilBeforeHandover(t, s)
	s.runFor(200 * s.getPeriod())
	batch := s.oracle.getCommittedCount()
	remaining := s.listMembers(func(m *member) bool { return int(m.id) < len(members) && m.isVotingAt(batch-1) })
	for _, m := range s.members {
		m.killProcesses(false)
	}
	for _, m := range remaining[1:] {
		m.backup.logs = m.disk.logs
		m.disk = m.backup
		m.ensureProcess()
	}
	s.runFor(10 * time.Second)
	restored := remaining[1].processes[0]
	require.Equal(t, consensus.ReasonCatchingUp, restored.status.Reason)
	require.True(t, restored.status.IsCatchingUp)

	// This member supplies only the handovers, so the batches come from the other vote logs.
	remaining[0].disk.archive, remaining[0].disk.logs = archive{}, newEmptyDisk().logs
	s.oracle.recordLogLoss(remaining[0], false)
	remaining[0].ensureProcess()
	require.True(t, s.runUntil(time.Minute, func() bool { return restored.status.Batch >= batch-1 }), s.describeMembers())
	requireNoViolation(t, s)
}

func TestStartWithoutHandoversAppliesNoRoundsOfRetiredSet(t *testing.T) {
	s := startChangingCluster(t, 1, 0)
	runUntilBeforeHandover(t, s)
	s.runFor(200 * s.getPeriod())
	m, batch := s.members[1], s.oracle.getCommittedCount()
	m.killProcesses(false)
	m.disk.handovers, m.disk.membershipState = nil, nil
	m.disk.rounds = append(m.disk.rounds, consensus.RoundCertificate{SignedStatement: m.disk.commits[5].BuildCommit()})
	m.ensureProcess()
	require.EqualValues(t, 1, m.processes[0].engine.GetProgress().Round)
	require.True(t, s.runUntil(time.Minute, func() bool { return m.isVotingAt(batch) }), s.describeMembers())
	requireNoViolation(t, s)
}

func TestRecoveredQuorumWithEmptyArchivesWaitsForImportedHistory(t *testing.T) {
	s := startHealthyCluster(t, 1, 4)
	s.runFor(40 * s.getPeriod())
	batch, importer := s.oracle.getCommittedCount(), s.members[0]
	importer.killProcesses(false)
	history := importer.disk.commits
	for _, m := range s.members {
		m.killProcesses(false)
		m.disk = newEmptyDisk()
		recoverWithoutLogs(t, m)
	}
	for _, m := range s.members[1:] {
		m.ensureProcess()
	}
	// The first import is incomplete.
	for _, imported := range [][]*protocol.LeaderCertificate{history[batch-3:], history} {
		s.runFor(20 * time.Second)
		require.Zero(t, s.members[1].processes[0].signer.GetSequence())
		importer.killProcesses(false)
		importer.disk.commits = imported
		importer.ensureProcess()
	}
	require.True(t, s.runUntil(time.Minute, func() bool { return s.members[1].isVotingAt(batch + 3) }), s.describeMembers())
	requireNoViolation(t, s)
}
