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
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

// serveUploads confirms each upload on listener, and passes it to handleTransfer.
func serveUploads(listener net.Listener, handleTransfer func(*evidence.Transfer)) {
	const preambleSize, bodySizeOffset = 68, 21
	for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
		var preamble [preambleSize]byte
		_, _ = io.ReadFull(connection, preamble[:])
		body, _ := io.ReadAll(io.LimitReader(connection, int64(binary.BigEndian.Uint32(preamble[bodySizeOffset:]))))
		if transfer := new(evidence.Transfer); codec.Decode(body, transfer) == nil {
			_, _ = connection.Write([]byte{1})
			handleTransfer(transfer)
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
		service: service, rotatedAddresses: newRotatedAddressBook(service.config.Trust),
		confirmed: make(map[protocol.MemberID]map[protocol.Hash]bool), getAddress: func(protocol.MemberID) string { return listener.Addr().String() },
	}
	service.departed = make(chan struct{}, 1)
	service.departed <- struct{}{}
	go sender.runTransfers(t.Context())
}

func TestDepartedMemberUploadsTheOldestStatementOfALongQueue(t *testing.T) {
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

func TestDepartedMemberRepeatsUploadOfExpectedStatement(t *testing.T) {
	t.Parallel()
	service, network := newIdleService(t)
	expected := signFirstRound(network, protocol.TypeSkip, 3)
	service.machine.RestoreRecord(&evidence.Record{Statement: expected.Statement, Aggregate: expected, Class: evidence.ClassShared})
	var uploadCount atomic.Int64
	startUploads(t, service, func(transfer *evidence.Transfer) { uploadCount.Add(int64(len(transfer.Statements))) })
	require.Eventually(t, func() bool {
		service.advanceMachine()
		return int(uploadCount.Load()) >= 2*network.Verifier.GetMemberCount()
	}, 30*time.Second, 20*time.Millisecond)
}
