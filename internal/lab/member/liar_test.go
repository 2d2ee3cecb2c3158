package member

import (
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/lab/scenario"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/storage/handoverlog"
	"laketon.example/laketon/internal/transport"
	"laketon.example/laketon/internal/wire"
)

func TestLiarFollowsHandoverOfItsNode(t *testing.T) {
	const joinerID = 4
	network := testnet.New(4, 1, protocol.Parameters{PeriodMillis: 500, MaxTimeErrorMillis: 250, EpochLength: 4, SealLag: 2})
	m := newTestMember(t, scenario.Setup{Liars: []protocol.MemberID{0}})
	m.genesis, m.config = network.Genesis, &config.Config{DataDirectory: t.TempDir()}
	l, err := newLiar(m, nil)
	require.NoError(t, err)
	require.NoError(t, l.adversary.SetBehaviours([]string{"conflicting_votes"}))
	_, next := network.HandOver(testnet.Edit{JoinCount: 1}, nil)
	log, err := handoverlog.Open(m.config.DataDirectory, network.Trust)
	require.NoError(t, err)
	require.NoError(t, log.Sync())

	statement := protocol.Statement{Type: protocol.TypePrepare, MemberSetHash: next.Verifier.MemberSetHash, Round: 1, Batch: 5}
	message := &wire.Message{Progress: wire.Progress{SetNumber: 1, Round: 1, Batch: 4}, Body: &wire.Vote{Statement: statement}}
	l.Send([]transport.PeerID{1, 2, 3, joinerID}, transport.Frame{Payload: codec.Encode(message)})
	(<-l.calls)(l.readClocks())

	var receivers []protocol.MemberID
	for _, conflict := range l.adversary.AdvanceState(l.readClocks()).Conflicts {
		receivers = append(receivers, conflict.To...)
	}
	require.Contains(t, receivers, protocol.MemberID(joinerID))
}
