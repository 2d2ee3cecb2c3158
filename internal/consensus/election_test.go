package consensus_test

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

func TestAnchorCitesTicketThatOvertookTheHandover(t *testing.T) {
	network := testnet.New(4, 6, parameters)
	epoch, next := network.HandOver(testnet.Edit{JoinCount: 1, Leaving: []protocol.MemberID{2}}, nil)
	m := startWithLostLog(t, network)
	m.deliverReplies(true, 1, 2, 3)
	m.deliverChain(buildChain(epoch, 1, 3))
	m.runFor(time.Second)

	first := next.Verifier.DeriveChild(&epoch[3].Header, network.Verifier)
	var expected protocol.TicketClaim
	var lowest *protocol.Ticket
	for index, member := range next.Verifier.MemberSet.Members {
		claim := protocol.TicketClaim{Member: member.ID, Proof: next.Keys[index].ProveTicket(next.Verifier.BuildTicketInput(first.Seed, first.Batch))}
		ticket, err := next.Verifier.VerifyTicket(first.Seed, first.Batch, claim)
		require.NoError(t, err)
		if lowest == nil || ticket.IsLower(lowest) {
			expected, lowest = claim, &ticket
		}
		announcement := &wire.Ticket{Batch: first.Batch, Prefix: binary.BigEndian.Uint64(ticket[:]), Proof: claim.Proof}
		m.engine.HandleMessage(m.now, member.ID, &wire.Message{Progress: wire.Progress{SetNumber: 1}, Body: announcement})
	}
	require.NotZero(t, expected.Member, "the member's own ticket must not be the lowest")
	m.learnHandover()
	m.runFor(time.Second)
	require.NotNil(t, m.anchor)
	require.Equal(t, first.Batch, m.anchor.Batch)
	require.Equal(t, expected, *m.anchor.Ticket)
}

func TestAnchorCitesOwnTicketOnlyIfValid(t *testing.T) {
	for _, isKeyWrong := range []bool{false, true} {
		network := testnet.New(4, 2, parameters)
		chain := buildChain(network.BuildChain(3, nil), 1, 3)
		if isKeyWrong {
			network.Keys[0] = network.Keys[1]
		}
		// The member draws a ticket for batch 1 before the one for batch 4. With this seed it does not coordinate, so it sends its anchor.
		m := startWithLostLog(t, network)
		m.deliverReplies(true, 1, 2, 3)
		m.deliverChain(chain)
		m.runFor(time.Second)
		require.NotNil(t, m.anchor)
		require.Equal(t, isKeyWrong, m.anchor.Ticket == nil)
	}
}
