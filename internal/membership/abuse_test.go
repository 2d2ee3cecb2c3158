package membership

import (
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

type countingChecker struct {
	curveChecker
	addressCount int
}

func (checker *countingChecker) VerifyAddress(record *protocol.AddressRecord) error {
	checker.addressCount++
	return checker.curveChecker.VerifyAddress(record)
}

func TestDirectoryCostsAtMostOneSignatureCheckPerMember(t *testing.T) {
	m, checker, directory := newTestManager(0), new(countingChecker), new(wire.Directory)
	m.config.Checker = checker
	for sequence := range uint64(100) {
		directory.Addresses = append(directory.Addresses, wire.MemberAddress{Member: 1, Record: m.network.Keys[1].SignAddress("moved.example:1", sequence+1)})
	}
	m.HandleLinkState(1, true)
	m.directory.askPeers(func(*peer) bool { return true })
	m.HandleMessage(1, directory)
	require.Equal(t, 1, checker.addressCount)
	require.True(t, m.isOffender(m.peers.getPeer(1)))
}

func TestQueuedAddressRecordsAreBounded(t *testing.T) {
	m := newTestManager(0)
	address := &wire.MemberAddress{Member: 1, Record: m.network.Keys[1].SignAddress("moved.example:1", 1)}
	for range 30_000 {
		m.HandleMessage(1, address)
	}
	require.LessOrEqual(t, len(m.peers.getPeer(1).jobs), 2*wire.MaxRotationCount)
}
