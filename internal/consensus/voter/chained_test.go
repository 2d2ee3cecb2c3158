package voter

import (
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/consensus/local"
	"laketon.example/laketon/internal/consensus/safety"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

// The member has voted for another header than the prepared one, and its signer answers only in the next round.
func TestLateChainedAnchorIsNotSentIfPreparedHeaderConvictsItsTicket(t *testing.T) {
	const convictedID = 3
	network := testnet.New(4, 1, protocol.GetDefaultParameters())
	v := &Voter{member: &local.Member{State: safety.NewState(network.Trust, nil)}}
	maySend := func(citedID protocol.MemberID) bool {
		return v.maySendChainedAnchor(&protocol.Anchor{Round: 2, Batch: 2, Ticket: &protocol.TicketClaim{Member: citedID}})
	}
	require.True(t, maySend(convictedID))

	parent := &network.BuildChain(1, func(header *protocol.Header) { header.Convicted.Add(convictedID) })[0].Header
	prepared := protocol.SignedStatement{Statement: v.member.BuildStatement(protocol.TypePrepare, parent.ComputeHash())}
	v.member.RestoreChain(&wire.Chain{Certificates: []wire.Certificate{{SignedStatement: prepared, Header: parent}}})
	require.False(t, maySend(convictedID))
	require.True(t, maySend(0))
}
