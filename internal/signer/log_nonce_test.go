package signer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/signer/signertest"
)

func newUnusedMachine(t *testing.T) *machine {
	m := &machine{files: [3]*signertest.File{{}, {}, {}}, identity: logIdentity{networkID: testNetworkID}}
	for _, file := range m.files[:2] {
		require.NoError(t, InitializeLog(file, Options{}))
	}
	require.NoError(t, InitializeMarker(&m.marker))
	return m
}

func (m *machine) cloneDisk() *machine {
	clone := &machine{identity: m.identity}
	for index, file := range m.files {
		clone.files[index] = signertest.NewFile(file.GetContent())
	}
	return clone
}

func (m *machine) signStatement(t *testing.T, statementType protocol.StatementType, round uint64) *Signer {
	started, request := m.startSigner(t), buildRequest(statementType, round, 0)
	_, err := started.Sign(request)
	require.NoError(t, err)
	return started
}

func (m *machine) acceptRisk(t *testing.T) {
	require.NoError(t, AcceptRisk([2]File{m.files[0], m.files[1]}, Options{Marker: &m.marker}))
}

func TestWitnessedFloorSupersedesNoncesOfDisk(t *testing.T) {
	m := newUnusedMachine(t)
	nonces := []uint64{m.signStatement(t, protocol.TypePrepare, 1).GetLogNonce()}
	for round := range uint64(len(nonceList{}) + 1) {
		m.marker = signertest.Marker{}
		rebooted := m.startSigner(t)
		fencingNonce := rebooted.GetLogNonce() + 1
		require.False(t, rebooted.AcceptsRecord(fencingNonce) || rebooted.AcceptsRecord(nonces[0]), "the log has no marker")
		require.NoError(t, rebooted.RecordHorizon(Position{Round: 2 + round}))
		restarted := m.startSigner(t)
		require.Equal(t, fencingNonce, restarted.GetLogNonce())
		for index, nonce := range nonces {
			require.Equal(t, index+len(nonceList{}) >= len(nonces), restarted.AcceptsRecord(nonce), "round=%d index=%d", round, index)
		}
		nonces = append(nonces, fencingNonce)
	}
}

// The first machine returns after its copy has run, and is interrupted at each write of its floor.
func TestNoCopyOfDiskAcceptsFencingNonce(t *testing.T) {
	for operationCount, isInterrupted := 0, true; isInterrupted; operationCount++ {
		m := newUnusedMachine(t)
		first := m.signStatement(t, protocol.TypePrepare, 1)
		require.NoError(t, first.RecordHorizon(Position{Round: 2}))
		m.files[1].FailAfter(operationCount)
		isInterrupted = first.RecordHorizon(Position{Round: 2}) != nil
		m.files[1].FailAfter(-1)
		second := m.cloneDisk().startSigner(t)
		require.NoError(t, second.RecordHorizon(Position{Round: 3}))
		require.False(t, second.AcceptsRecord(first.GetLogNonce()+1), "operationCount=%d", operationCount)
		require.False(t, second.AcceptsRecord(m.startSigner(t).GetLogNonce()+1), "operationCount=%d", operationCount)
	}
}

func TestCancelledRiskRestoresStateBeforeIt(t *testing.T) {
	for hasVoted, expectedIsLost := range map[bool]bool{true: false, false: true} {
		for _, floorRound := range []uint64{0, 2} {
			m := newUnusedMachine(t)
			require.NoError(t, m.startSigner(t).RecordHorizon(Position{Round: floorRound}))
			m.files[0] = new(signertest.File)
			m.acceptRisk(t)
			m.signStatement(t, protocol.TypeSkip, 3)
			if hasVoted {
				m.signStatement(t, protocol.TypePrepare, 4)
			}
			m.acceptRisk(t)
			m.marker = signertest.Marker{}
			require.Equal(t, expectedIsLost, m.startSigner(t).IsLost(), "hasVoted=%t floorRound=%d", hasVoted, floorRound)
		}
	}
}

// A node whose batches lag behind its vote log downloads certificates that it signed before the loss.
func TestCancelledRiskKeepsEarlierLossAccepted(t *testing.T) {
	m := newUnusedMachine(t)
	m.signStatement(t, protocol.TypePrepare, 3)
	m.files[0], m.files[1] = new(signertest.File), new(signertest.File)
	m.acceptRisk(t)
	m.signStatement(t, protocol.TypePrepare, 5)
	m.acceptRisk(t)
	m.marker = signertest.Marker{}
	rebooted := m.startSigner(t)
	for round, expectedIsAccounted := range map[uint64]bool{3: true, 5: true, 6: false} {
		require.Equal(t, expectedIsAccounted, rebooted.Contains(Position{Round: round}, buildRequest(protocol.TypePrepare, round, 0).Statement), "round=%d", round)
	}
}

func TestCancelledRiskKeepsEarlierRollbackAccepted(t *testing.T) {
	m := newUnusedMachine(t)
	m.signStatement(t, protocol.TypePrepare, 1)
	restored := m.cloneDisk()
	m.signStatement(t, protocol.TypePrepare, 3)
	restored.acceptRisk(t)
	restored.signStatement(t, protocol.TypePrepare, 5)
	restored.acceptRisk(t)
	restored.marker = signertest.Marker{}
	rebooted := restored.startSigner(t)
	require.False(t, rebooted.IsLost())
	for round, expectedIsAccounted := range map[uint64]bool{3: true, 5: true, 6: false} {
		require.Equal(t, expectedIsAccounted, rebooted.Contains(Position{Round: round}, buildRequest(protocol.TypePrepare, round, 0).Statement), "round=%d", round)
	}
}

// Member 1 has fenced since the loss of the records, and member 2 has not.
func TestAcceptedRiskFillsRecordsOnlyOfLostLog(t *testing.T) {
	for isLost, expected := range map[bool]uint64{true: RecordEmpty, false: RecordUnknown} {
		m := newUnusedMachine(t)
		m.signStatement(t, protocol.TypePrepare, 1)
		if m.files[2] = new(signertest.File); isLost {
			m.files[0] = new(signertest.File)
		}
		records := m.startSigner(t).GetNonceRecords()
		records.SetRecord(1, RecordUnknown)
		require.NoError(t, records.Sync())
		m.acceptRisk(t)
		records = m.startSigner(t).GetNonceRecords()
		require.Equal(t, [2]uint64{RecordUnknown, expected}, [2]uint64{records.GetRecord(1), records.GetRecord(2)})
	}
}
