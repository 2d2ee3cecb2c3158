package proofs

import (
	"context"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/evidence"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/slowtest"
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
	return &uploader{service: &Service{config: Config{Trust: trust, Self: 4}}, rotatedAddresses: newRotatedAddressBook(trust, getKnownAddress)}, network
}

// adoptHandover lets source give sender the handover of network for edit, and joinerAddress for each joiner. It returns the next network.
func adoptHandover(t *testing.T, sender *uploader, source protocol.MemberID, network *testnet.Network, edit testnet.Edit, joinerAddress string) *testnet.Network {
	_, next := network.HandOver(edit, nil)
	directory := &wire.Directory{Handovers: []protocol.Handover{*next.Trust.GetHandover(next.Verifier.MemberSet.Number)}}
	for index, member := range next.Verifier.MemberSet.Members {
		if member.ID >= network.Verifier.MemberSet.NextMemberID {
			directory.Addresses = append(directory.Addresses, wire.MemberAddress{Member: member.ID, Record: next.Keys[index].SignAddress(joinerAddress, 1)})
		}
	}
	require.NoError(t, sender.rotatedAddresses.adoptDirectory(source, directory))
	return next
}

// requireReceivers requires the members of the leaver's last set and the other leaver, and laterAddresses.
func requireReceivers(t *testing.T, sender *uploader, laterAddresses ...string) {
	t.Helper()
	actual := listAddresses(sender.rotatedAddresses, sender.listReceivers(sender.service.config.Trust.GetLatestVerifier().MemberSet))
	require.ElementsMatch(t, append(laterAddresses, "member-0", "member-1", "member-2", "member-3", "member-5"), slices.DeleteFunc(actual, func(address string) bool { return address == "" }))
}

func TestLaterHandoversAddReceiversAndRemoveNone(t *testing.T) {
	sender, network := newLeaverSender(t)
	network = adoptHandover(t, sender, 0, network, testnet.Edit{JoinCount: 1, Rotating: []protocol.MemberID{1}}, "first.example:1")
	requireReceivers(t, sender, "first.example:1")
	// The joiner continues the branch of its introducer.
	network = adoptHandover(t, sender, firstLaterReceiverID, network, testnet.Edit{Leaving: []protocol.MemberID{0}, Rotating: []protocol.MemberID{6}}, "")
	adoptHandover(t, sender, firstLaterReceiverID, network, testnet.Edit{JoinCount: 1, Leaving: []protocol.MemberID{6}}, "second.example:1")
	requireReceivers(t, sender, "first.example:1", "second.example:1")

	_, err := sender.service.config.Trust.AddHandover(network.Trust.GetHandover(2))
	require.NoError(t, err)
	require.Equal(t, []string{"second.example:1"}, listAddresses(sender.rotatedAddresses, sender.rotatedAddresses.listLaterReceivers()), "no receiver is listed twice")
}

func TestLaterJoinersAreBounded(t *testing.T) {
	sender, network := newLeaverSender(t)
	book := sender.rotatedAddresses
	book.receivers, book.introducedCounts[0] = make([]laterReceiver, maxLaterJoinerCount-1), maxLaterJoinerCount-1
	for index := range book.receivers {
		book.receivers[index].Member = 100
	}
	adoptHandover(t, sender, 0, network, testnet.Edit{JoinCount: 2}, "forged.example:1")
	requireReceivers(t, sender, "forged.example:1")
	_, network = newLeaverSender(t)
	adoptHandover(t, sender, 1, network, testnet.Edit{JoinCount: 2}, "real.example:1")
	requireReceivers(t, sender, "forged.example:1", "real.example:1")
}

func TestForgedHandoverHidesNoJoinerFromLeaver(t *testing.T) {
	sender, network := newLeaverSender(t)
	_, forger := newLeaverSender(t)
	adoptHandover(t, sender, 1, forger, testnet.Edit{Rotating: []protocol.MemberID{1}}, "")
	adoptHandover(t, sender, 0, network, testnet.Edit{JoinCount: 1}, "real.example:1")
	requireReceivers(t, sender, "real.example:1")
}

func TestDepartedMemberQueriesLaterJoinerDuringUploadBackoff(t *testing.T) {
	sender, network := newLeaverSender(t)
	service, _ := newIdleService(t)
	sender.service.config.Clock = service.config.Clock
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		var isQueried atomic.Bool
		sender.getAddress = func(id protocol.MemberID) string {
			isQueried.CompareAndSwap(false, id == firstLaterReceiverID)
			return ""
		}
		go sender.runClaimReaders(ctx)
		time.Sleep(5 * time.Minute)
		adoptHandover(t, sender, 0, network, testnet.Edit{JoinCount: 1}, "joiner.example:1")
		time.Sleep(baseClaimsInterval)
		require.True(t, isQueried.Load())
	})
}

func TestReachableReceiverEndsUploadBackoff(t *testing.T) {
	slowtest.SkipIfShort(t)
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
