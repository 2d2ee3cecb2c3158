package consensus_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/restart"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/wire"
)

var unlimitedWindow = restart.Window{LastReserved: signer.Position{Round: unlimitedReservation.LastRound}}

// A signer that has needed witnesses signs only skip votes in their round and the next, whatever horizon its node inherits.
func TestNodeSkipsWitnessedRoundsWithoutTimeout(t *testing.T) {
	for state, needsWitnesses := range map[restart.LogState]bool{restart.LogWitnessed: true, restart.LogConfirmed: false} {
		network := testnet.New(4, 1, parameters)
		m, summary := startWithLostLog(t, network), new(signer.Summary)
		m.acceptRisk()
		m.restartProcess()
		m.engine = consensus.New(consensus.Config{Genesis: network.Verifier, Trust: m.trust, Signer: summary, Random: rand.New(rand.NewPCG(1, 0))}, m.now)
		skipRound := func() (skip protocol.Statement) {
			skip = protocol.Statement{Type: protocol.TypeSkip, MemberSetHash: network.Verifier.MemberSetHash, Round: m.engine.GetStatus().Round}
			m.deliverBody(1, &wire.Certificate{SignedStatement: *network.SignStatement(skip, 1, 2, 3)})
			m.runFor(0)
			return skip
		}
		for id := range protocol.MemberID(3) {
			m.engine.HandleLinkState(m.now, id+1, 1)
		}
		m.reportLinkPaths().runFor(0)
		skipRound()
		m.engine.ResumeSigning(m.now, consensus.Lease{Probe: wire.Probe{Nonce: 1}, Horizon: &signer.Position{Round: 1}})
		m.runFor(0)
		m.deliverReplies(true, 1, 2, 3)
		m.engine.SetSignerWindow(m.now, unlimitedWindow)
		m.engine.SetSignerState(m.now, state)
		m.runFor(0)
		var expected []protocol.Statement
		for needsWitnesses && len(expected) < 2 {
			require.NotEqual(t, consensus.StateVoting, m.engine.GetStatus().State)
			expected = append(expected, skipRound())
		}
		if needsWitnesses {
			expected[0].Type = protocol.TypeAbstain
		}
		require.Equal(t, expected, m.signed)
		require.Equal(t, consensus.StateVoting, m.engine.GetStatus().State)
	}
}

// A quorum of reports can include denials by faulty members, while the last match is still missing.
func TestNodeCollectsReportsUntilSignerIsConfirmed(t *testing.T) {
	for state, expected := range map[restart.LogState]bool{restart.LogWitnessed: true, restart.LogConfirmed: false} {
		network := testnet.New(4, 1, parameters)
		m := startWithLostLog(t, network)
		m.engine = consensus.New(consensus.Config{Genesis: network.Verifier, Trust: m.trust, Signer: new(signer.Summary), Random: rand.New(rand.NewPCG(1, 0))}, m.now)
		m.engine.HandleLinkState(m.now, 3, 1)
		m.engine.ResumeSigning(m.now, consensus.Lease{Probe: wire.Probe{Nonce: 1}})
		m.runFor(0)
		m.deliverReplies(false, 1, 2, 3)
		m.engine.SetSignerState(m.now, state)
		m.now.Monotonic += time.Second
		require.Equal(t, expected, slices.ContainsFunc(m.engine.AdvanceState(m.now).Sends, func(send consensus.Send) bool {
			_, isRequest := send.Message.Body.(*wire.ReportRequest)
			return isRequest
		}))
		m.engine.HandleMessage(m.now, 3, &wire.Message{Body: &protocol.RoundReport{MemberSetHash: network.Verifier.MemberSetHash, Nonce: 1, Round: 1, IsFencing: true, Reservation: unlimitedReservation}})
		require.Equal(t, expected, len(m.engine.AdvanceState(m.now).RoundReports) == 1)
	}
}

// Member 1 relays rounds. The other members may have given another signer its witnesses.
func TestIsolatedHolderRenewsGrantAlthoughRoundsAdvance(t *testing.T) {
	for linkedCount, expected := range map[protocol.MemberID]bool{1: true, 2: false} {
		network := testnet.New(7, 1, parameters)
		m := startWithLostLog(t, network)
		m.engine = consensus.New(consensus.Config{Genesis: network.Verifier, Trust: m.trust, Signer: new(signer.Summary), Random: rand.New(rand.NewPCG(1, 0))}, m.now)
		for id := range linkedCount {
			m.engine.HandleLinkState(m.now, id+1, 1)
		}
		m.engine.ResumeSigning(m.now, consensus.Lease{Probe: wire.Probe{Nonce: 1}, Horizon: &signer.Position{Round: 1}, LogState: restart.LogConfirmed, Window: unlimitedWindow})
		m.runFor(0)
		m.deliverReplies(true, 1, 2, 3, 4, 5)
		for round := range uint64(restart.SilenceLimit/time.Second) + 1 {
			skip := protocol.Statement{Type: protocol.TypeSkip, MemberSetHash: network.Verifier.MemberSetHash, Round: round + 1}
			m.deliverBody(1, &wire.Certificate{SignedStatement: *network.SignStatement(skip, network.ListQuorum()...)})
			m.runFor(time.Second)
		}
		require.Greater(t, m.engine.GetStatus().Round, uint64(8))
		require.Equal(t, expected, m.isGrantOutdated, "linkedCount=%d", linkedCount)
	}
}

// The previous holder of the lease has reserved the rounds after its latest vote, which the new one has not reached.
func TestLaggingHolderReportsRoundsOfPreviousHolder(t *testing.T) {
	network := testnet.New(4, 1, parameters)
	for _, voted := range []signer.Position{{Round: 9}, {SetNumber: 1, Round: 9}} {
		m := startWithLostLog(t, network)
		m.engine = consensus.New(consensus.Config{Genesis: network.Verifier, Trust: m.trust, Signer: new(signer.Summary), Random: rand.New(rand.NewPCG(1, 0))}, m.now)
		m.engine.HandleLinkState(m.now, 1, 1)
		logged := signer.Request{Position: voted, Statement: protocol.Statement{Type: protocol.TypeSkip, Round: voted.Round}}
		m.engine.ResumeSigning(m.now, consensus.Lease{Probe: wire.Probe{Nonce: 1}, Logged: []signer.Request{logged}})
		m.engine.HandleMessage(m.now, 1, &wire.Message{Body: &wire.RecoveryRequest{LogNonce: 1 << 40, IsFencing: true, Ballot: 1}})
		batch := m.engine.AdvanceState(m.now).NonceBatch
		batch.Outcomes = []restart.Outcome{batch.Presentations[0].ComputeOutcome(signer.RecordEmpty, signer.LogMaximum{})}
		m.engine.HandleNonceBatch(m.now, batch)
		m.runFor(0)
		require.GreaterOrEqual(t, m.reply.Reservation.RivalRound, voted.Round+restart.CountReservedRounds(4), "voted=%s", voted)
	}
}
