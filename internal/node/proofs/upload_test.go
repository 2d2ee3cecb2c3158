package proofs

import (
	"context"
	"encoding/binary"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/evidence"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/slowtest"
)

// serveUploads confirms each upload on listener, and passes it to handleTransfer. It declines other queries.
func serveUploads(listener net.Listener, handleTransfer func(*evidence.Transfer)) {
	const preambleSize, bodySizeOffset, uploadMarker = 68, 21, 0xff
	for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
		var preamble [preambleSize]byte
		if _, err := io.ReadFull(connection, preamble[:]); err != nil || preamble[bodySizeOffset-1] != uploadMarker {
			_ = connection.Close()
			continue
		}
		body, _ := io.ReadAll(io.LimitReader(connection, int64(binary.BigEndian.Uint32(preamble[bodySizeOffset:]))))
		if received := new(upload); codec.Decode(body, received) == nil {
			_, _ = connection.Write([]byte{1})
			handleTransfer(&received.transfer)
		}
		_ = connection.Close()
	}
}

// startUploads makes service that of a departed member, all of whose receivers pass their uploads to handleTransfer.
func startUploads(t *testing.T, service *Service, handleTransfer func(*evidence.Transfer)) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	context.AfterFunc(t.Context(), func() { _ = listener.Close() })
	go serveUploads(listener, handleTransfer)
	sender := &uploader{
		service: service, rotatedAddresses: newRotatedAddressBook(service.config.Trust, nil),
		confirmed: make(map[protocol.MemberID]map[protocol.Hash]bool), getAddress: func(protocol.MemberID) string { return listener.Addr().String() },
	}
	service.config.SignUpload = func(protocol.Hash) (protocol.Signature, error) { return protocol.Signature{}, nil }
	service.departed = make(chan struct{}, 1)
	service.departed <- struct{}{}
	go sender.runTransfers(t.Context())
}

func TestDepartedMemberUploadsTheOldestStatementOfALongQueue(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	service, network := newIdleService(t)
	for round := range uint64(70) {
		service.machine.AdoptStatement(network.SignStatement(protocol.Statement{Type: protocol.TypeProposal, MemberSetHash: network.Verifier.MemberSetHash, Round: 1 + round}, 3))
	}
	var hasOldest atomic.Bool
	startUploads(t, service, func(transfer *evidence.Transfer) {
		for _, signed := range transfer.Statements {
			hasOldest.CompareAndSwap(false, signed.Round == 1)
		}
	})
	require.Eventually(t, func() bool {
		service.advanceMachine()
		return hasOldest.Load()
	}, 30*time.Second, 20*time.Millisecond)
}

func TestDepartedMemberUploadsExpectedStatementUntilItIsConfirmed(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	service, network := newIdleService(t)
	expected := signFirstRound(network, protocol.TypeSkip, 3)
	service.machine.RestoreRecord(&evidence.Record{Statement: expected.Statement, Aggregate: expected, Class: evidence.ClassShared})
	var uploadCount atomic.Int64
	startUploads(t, service, func(transfer *evidence.Transfer) { uploadCount.Add(int64(len(transfer.Statements))) })
	require.Eventually(t, func() bool {
		service.advanceMachine()
		return int(uploadCount.Load()) >= network.Verifier.GetMemberCount()
	}, 30*time.Second, 20*time.Millisecond)
	// The uploader wakes the machine once in each pass.
	for range 6 {
		<-service.wake
		service.advanceMachine()
	}
	require.EqualValues(t, network.Verifier.GetMemberCount(), uploadCount.Load())
}

func encodeSignedUpload(network *testnet.Network, originID protocol.MemberID, signerIndex int) []byte {
	transfer := evidence.Transfer{Statements: []protocol.SignedStatement{*signFirstRound(network, protocol.TypeCommit, 3)}}
	signature := network.Keys[signerIndex].SignIdentity(protocol.BuildUploadMessage(network.Verifier.NetworkID, computeTransferHash(&transfer)))
	return codec.Encode(&upload{transfer: transfer, origin: &uploadOrigin{id: originID, signature: signature}})
}

func TestConfirmedUploadSurvivesAKillAndMeetsALaterHalf(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	parameters := protocol.GetDefaultParameters()
	parameters.EpochLength = 4
	network := testnet.New(5, 1, parameters)
	network.HandOver(testnet.Edit{Leaving: []protocol.MemberID{4}}, nil)
	service, body := startService(t, buildConfig(t, network.Trust)), encodeSignedUpload(network, 4, 4)
	require.False(t, service.HandleUpload(body))
	waitUntil(t, func() bool { return service.HandleUpload(body) })
	requireProofAfterKill(t, service, network)
}

func TestUploadInAnotherMembersNameIsRejected(t *testing.T) {
	service, network := newIdleService(t)
	for _, originID := range []protocol.MemberID{1, 4} {
		require.False(t, service.HandleUpload(encodeSignedUpload(network, originID, 2)))
	}
	require.Empty(t, service.uploads)
	service.HandleUpload(encodeSignedUpload(network, 2, 2))
	require.Len(t, service.uploads, 1)
}

func TestTransferIsUploadedAgainOnceTheSignerReturns(t *testing.T) {
	service, _ := newIdleService(t)
	transfers, signingErr := make([]evidence.Transfer, 1), io.EOF
	service.config.SignUpload = func(protocol.Hash) (protocol.Signature, error) { return protocol.Signature{}, signingErr }
	require.Equal(t, [][]byte{codec.Encode(new(upload))}, service.uploader.encodeUploads(transfers))
	for _, signingErr = range []error{nil, io.EOF} {
		require.Equal(t, [][]byte{codec.Encode(&upload{origin: new(uploadOrigin)})}, service.uploader.encodeUploads(transfers))
	}
}

func FuzzDecodeUpload(f *testing.F) {
	f.Add(encodeSignedUpload(testnet.New(4, 1, protocol.GetDefaultParameters()), 1, 1))
	f.Fuzz(func(t *testing.T, body []byte) {
		if received := new(upload); codec.Decode(body, received) == nil {
			require.Equal(t, body, codec.Encode(received))
		}
	})
}
