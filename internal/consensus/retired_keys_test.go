package consensus_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/knownissue"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/signer/signertest"
	"laketon.example/laketon/internal/wire"
)

// followRetiredKeys has members 1 to 3 of the genesis set, long after its handover, claim round 1 and then skip two rounds.
func (m *testMember) followRetiredKeys() {
	m.runFor(time.Minute)
	m.restartProcess()
	m.deliverReplies(true, 1, 2, 3)
	for round := uint64(1); round <= 2; round++ {
		skip := m.network.SignStatement(protocol.Statement{Type: protocol.TypeSkip, MemberSetHash: m.network.Verifier.MemberSetHash, Round: round}, 1, 2, 3)
		m.deliverChain(&wire.Chain{Certificates: []wire.Certificate{{SignedStatement: *skip}}})
	}
	m.runFor(4 * time.Second)
	require.EqualValues(m.t, 3, m.engine.GetStatus().Round)
}

func TestStoredSetNumberExcludesRetiredSet(t *testing.T) {
	m, _ := startBeforeHandover(t)
	m.minSetNumber = 1
	m.followRetiredKeys()
	require.Empty(t, m.signed)
	require.True(t, m.signer.IsLost())
}

// Expected failure: this test passes while the conflict occurs. A member that has kept nothing from after
// the handover has the same inputs as in an honest network that starts late (journal/bugs/retired-keys-horizon.md).
func TestKnownIssueEmptyMachineVotesInRetiredSet(t *testing.T) {
	m, certificates := startBeforeHandover(t)
	m.followRetiredKeys()
	lost := certificates[2].BuildCommit()
	require.True(t, lost.Signers.Contains(0))
	knownissue.RequireReproduced(t, slices.ContainsFunc(m.signed, func(signed protocol.Statement) bool { return signed.ConflictsWith(&lost.Statement) }))
}

func TestHorizonFromRetiredKeysDoesNotReachNextSet(t *testing.T) {
	m, certificates := startBeforeHandover(t)
	m.followRetiredKeys()
	m.signed = nil
	m.learnHandover()
	for range 2 {
		m.deliverChain(buildChain(certificates, 1, 4))
		require.EqualValues(t, 1, m.engine.GetStatus().SetNumber)
		m.deliverReplies(false, 1, 3)
		m.runFor(4 * time.Second)
		require.Empty(t, m.signed, "a skip vote can contradict a lost commit vote")
		m.restartProcess()
	}
}

func TestAcceptedRiskConfirmsLogInCurrentSet(t *testing.T) {
	m, certificates := startBeforeHandover(t)
	m.learnHandover()
	m.acceptRisk()
	m.restartProcess()
	m.deliverChain(buildChain(certificates, 1, 4))
	m.deliverReplies(false, 1, 3)
	m.runFor(4 * time.Second)
	require.Equal(t, signer.Position{SetNumber: 1}, m.signer.GetFloor())
}

func TestUnconfirmedMemberIsNotCurrent(t *testing.T) {
	m, _ := startBeforeHandover(t)
	m.deliverReplies(true, 1, 2, 3)
	m.marker = signertest.Marker{}
	m.restartProcess()
	m.deliverReplies(false, 1, 3)
	require.EqualValues(t, "vote_log_unconfirmed", m.engine.GetStatus().Reason)
	require.True(t, m.engine.GetStatus().IsCatchingUp)
	m.deliverReplies(false, 2)
	require.False(t, m.engine.GetStatus().IsCatchingUp)
}

func TestReplyFromLaterRoundWithdrawsNoWitness(t *testing.T) {
	m, _ := startBeforeHandover(t)
	m.deliverReplies(true, 1, 2, 3)
	m.marker = signertest.Marker{}
	m.restartProcess()
	m.deliverReplies(false, 1, 3)
	m.engine.HandleMessage(m.now, 3, &wire.Message{Progress: wire.Progress{Round: 2}, Body: &wire.RecoveryReply{Nonce: m.probe.Nonce, IsFencing: true}})
	m.deliverReplies(false, 2)
	require.NotEqualValues(t, "vote_log_unconfirmed", m.engine.GetStatus().Reason)
}
