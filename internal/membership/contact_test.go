package membership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/wire"
)

func TestJoinerLosesContactWithoutResponses(t *testing.T) {
	joining := newTestManager(NoMember)
	joining.config.GenesisAddresses[0].Address = "member.invalid:1"
	for range 2 {
		require.False(t, joining.HasReachedNetwork())
		joining.HandleQueryResponse("member.invalid:1", new(wire.Directory))
		joining.now.Monotonic += 9 * time.Second
		require.True(t, joining.HasReachedNetwork())
		joining.now.Monotonic += 2 * time.Second
	}
}

func TestOnlyCurrentMembersAddressCountsAsContact(t *testing.T) {
	responder, joining := newTestManager(0), newTestManager(NoMember)
	responder.network.HandOver(testnet.Edit{Leaving: idList{1}}, nil)
	joining.config.GenesisAddresses[1].Address = "leaver.invalid:1"
	joining.HandleQueryResponse("leaver.invalid:1", responder.BuildDirectory(new(wire.DirectoryRequest)))
	require.EqualValues(t, 1, joining.verifier.MemberSet.Number)
	require.False(t, joining.HasReachedNetwork(), "a leaver")

	directory := &wire.Directory{Addresses: []wire.MemberAddress{{Member: 2, Record: joining.network.Keys[2].SignAddress("moved.invalid:1", 1)}}}
	joining.HandleQueryResponse("bootstrap.invalid:1", directory)
	require.False(t, joining.HasReachedNetwork(), "a bootstrap address that no member advertises")
	joining.HandleQueryResponse("moved.invalid:1", directory)
	require.True(t, joining.HasReachedNetwork())
}
