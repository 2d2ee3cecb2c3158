package proofs

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/evidence"
	"laketon.example/laketon/internal/lab/knownissue"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/transport"
	"laketon.example/laketon/internal/wire"
)

// newLeaverSender returns the sender of member 4, which left together with member 5, and the network after that handover.
func newLeaverSender(t *testing.T) (*uploader, *testnet.Network) {
	parameters := protocol.GetDefaultParameters()
	parameters.EpochLength = 4
	_, network := testnet.New(6, 1, parameters).HandOver(testnet.Edit{Leaving: []protocol.MemberID{4, 5}}, nil)
	trust, err := protocol.RestoreTrustStore(network.Trust.GetGenesis(), network.Trust.ListHandovers())
	require.NoError(t, err)
	return &uploader{service: &Service{config: Config{Trust: trust, Self: 4}}, rotatedAddresses: newRotatedAddressBook(trust)}, network
}

// adoptHandover gives sender the handover of network for edit, and returns the next network and the sender's receivers.
func adoptHandover(t *testing.T, sender *uploader, network *testnet.Network, edit testnet.Edit) (*testnet.Network, []protocol.MemberID) {
	_, next := network.HandOver(edit, nil)
	require.NoError(t, sender.rotatedAddresses.adoptDirectory(&wire.Directory{Handovers: []protocol.Handover{*next.Trust.GetHandover(next.Verifier.MemberSet.Number)}}))
	return next, sender.listReceivers(sender.service.config.Trust.GetLatestVerifier().MemberSet)
}

func TestLaterHandoversAddReceiversAndRemoveNone(t *testing.T) {
	sender, network := newLeaverSender(t)
	network, receivers := adoptHandover(t, sender, network, testnet.Edit{JoinCount: 1, Rotating: []protocol.MemberID{1}})
	require.ElementsMatch(t, []protocol.MemberID{0, 1, 2, 3, 5, 6}, receivers)
	record := network.Keys[4].SignAddress("joiner.example:1", 1)
	require.NoError(t, sender.rotatedAddresses.adoptDirectory(&wire.Directory{Addresses: []wire.MemberAddress{{Member: 6, Record: record}}}))
	require.Equal(t, record.Address, sender.rotatedAddresses.findAddress(6))

	network, _ = adoptHandover(t, sender, network, testnet.Edit{Leaving: []protocol.MemberID{0}, Rotating: []protocol.MemberID{6}})
	_, receivers = adoptHandover(t, sender, network, testnet.Edit{JoinCount: 1, Leaving: []protocol.MemberID{6}})
	require.ElementsMatch(t, []protocol.MemberID{0, 1, 2, 3, 5, 6, 7}, receivers)

	_, err := sender.service.config.Trust.AddHandover(network.Trust.GetHandover(2))
	require.NoError(t, err)
	require.ElementsMatch(t, []protocol.MemberID{0, 1, 2, 3, 6, 7}, sender.listReceivers(sender.service.config.Trust.GetLatestVerifier().MemberSet), "no receiver is listed twice")
}

func TestLaterJoinersAreBounded(t *testing.T) {
	sender, network := newLeaverSender(t)
	sender.rotatedAddresses.joinerIDs = make([]protocol.MemberID, maxLaterJoinerCount-1)
	_, receivers := adoptHandover(t, sender, network, testnet.Edit{JoinCount: 2})
	require.ElementsMatch(t, []protocol.MemberID{0, 1, 2, 3, 5, 6}, receivers)
}

// Expected failure: the leaver verifies the first successor of its last member set that it receives, and no other.
func TestKnownIssueForgedHandoverHidesJoinerFromLeaver(t *testing.T) {
	listReceivers := func(isForged bool) []protocol.MemberID {
		sender, network := newLeaverSender(t)
		if isForged {
			_, forger := newLeaverSender(t)
			adoptHandover(t, sender, forger, testnet.Edit{Rotating: []protocol.MemberID{1}})
		}
		_, receivers := adoptHandover(t, sender, network, testnet.Edit{JoinCount: 1})
		require.Subset(t, receivers, []protocol.MemberID{0, 1, 2, 3, 5})
		return receivers
	}
	require.Contains(t, listReceivers(false), protocol.MemberID(6), "control: no handover is forged")
	knownissue.RequireReproduced(t, len(listReceivers(true)) == 5)
}

func TestDepartedMemberQueriesLaterJoinerDuringUploadBackoff(t *testing.T) {
	sender, network := newLeaverSender(t)
	service, _ := newIdleService(t)
	sender.service.config.Clock = service.config.Clock
	_, next := network.HandOver(testnet.Edit{JoinCount: 1}, nil)
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		var isQueried atomic.Bool
		sender.getAddress = func(id protocol.MemberID) string {
			isQueried.CompareAndSwap(false, id == 6)
			return ""
		}
		go sender.runClaimReaders(ctx)
		time.Sleep(5 * time.Minute)
		require.NoError(t, sender.rotatedAddresses.adoptDirectory(&wire.Directory{Handovers: []protocol.Handover{*next.Trust.GetHandover(2)}}))
		time.Sleep(baseClaimsInterval)
		require.True(t, isQueried.Load())
	})
}

func TestReachableReceiverEndsUploadBackoff(t *testing.T) {
	t.Parallel()
	service, network := newIdleService(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	var queryCount atomic.Int64
	go transport.ServeQueries(t.Context(), listener, 16, network.Verifier.NetworkID, func(string, []byte) []byte {
		if queryCount.Add(1) == 2 {
			return nil
		}
		return codec.Encode(&evidence.ClaimsResponse{Next: evidence.ClaimsRequest{Start: uint64(queryCount.Load())}})
	})
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	// signalCounts[i] is the number of signals that follow query i.
	var signalCounts []int
	sender := &uploader{service: service, receiverReached: make(chan struct{}, 1)}
	sender.getAddress = func(protocol.MemberID) string {
		if signalCounts = append(signalCounts, len(sender.receiverReached)); len(sender.receiverReached) > 0 {
			<-sender.receiverReached
		}
		if len(signalCounts) == 5 {
			cancel()
		}
		return listener.Addr().String()
	}
	sender.runClaimAnswers(ctx, 1)
	require.Equal(t, []int{0, 1, 0, 1, 0}, signalCounts)

	synctest.Test(t, func(t *testing.T) {
		sender, startedAt := &uploader{receiverReached: make(chan struct{}, 1)}, time.Now()
		sender.receiverReached <- struct{}{}
		require.Equal(t, minTransferInterval, sender.waitForPass(t.Context(), maxTransferInterval))
		require.Equal(t, minTransferInterval, time.Since(startedAt))
		require.Equal(t, maxTransferInterval, sender.waitForPass(t.Context(), maxTransferInterval))
		require.Equal(t, minTransferInterval+maxTransferInterval, time.Since(startedAt))
	})
}
