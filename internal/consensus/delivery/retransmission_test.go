package delivery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/admission"
	"laketon.example/laketon/internal/consensus/local"
	"laketon.example/laketon/internal/consensus/safety"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

func newSenderWithDistantPeer(memberCount int) (*sender, *local.Peer) {
	network := testnet.New(memberCount, 1, protocol.GetDefaultParameters())
	m := &local.Member{State: safety.NewState(network.Trust, nil), Peers: local.NewPeers(0, new(admission.Offenders))}
	m.SetMembers(network.Verifier.MemberSet)
	m.Members[1].Path = wire.Path{RoundTrip: 40 * time.Millisecond, HasDatagrams: true}
	return &sender{member: m}, m.Members[1]
}

func TestEachKindOfMessageHasOneSchedule(t *testing.T) {
	sender, peer := newSenderWithDistantPeer(4)
	for range 10 {
		for _, voteType := range []protocol.StatementType{protocol.TypeCommit, protocol.TypeSkip} {
			sender.sendUntil(func() bool { return false }, &wire.Vote{Statement: protocol.Statement{Type: voteType}}, peer)
		}
	}
	sender.member.Actions.Sends, sender.member.Now.Monotonic = nil, sender.getInterval()
	sender.retransmitMessages()
	require.Len(t, sender.member.Actions.Sends, 2)
}

func TestSenderStaysWithinReceiversDatagramBudget(t *testing.T) {
	for _, memberCount := range []int{4, 400} {
		sender, peer := newSenderWithDistantPeer(memberCount)
		m, receiver := sender.member, admission.NewController(500*time.Millisecond, memberCount)
		for ; m.Now.Monotonic < 10*time.Second; m.Now.Monotonic += 2 * time.Millisecond {
			m.Actions.Sends = nil
			sender.sendOnce(new(wire.Ticket), peer)
			require.Len(t, m.Actions.Sends, 1, "a first copy is never dropped")
			sender.sendAgain(new(wire.Ticket), peer)
			for _, send := range m.Actions.Sends {
				if send.Delivery != wire.DeliveryStream {
					receiver.EnterRound(m.Now.Monotonic, 1, []protocol.MemberID{1}, true)
					require.Less(t, receiver.ChargeDatagram(m.Now.Monotonic, 0), admission.DatagramFlood, "memberCount=%d", memberCount)
				}
			}
		}
	}
}
