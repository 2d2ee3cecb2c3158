package membership

import (
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/wire"
)

// A standby queries a leaver for a day, whatever handovers follow.
func TestMovedLeaverKeepsAddressAfterLaterHandovers(t *testing.T) {
	const address = "moved.example:1"
	m := newTestManager(0)
	m.AdoptAddresses([]wire.MemberAddress{{Member: 1, Record: m.network.Keys[1].SignAddress(address, 1<<40)}})
	_, network := m.network.HandOver(testnet.Edit{Leaving: idList{1}}, nil)
	for range 3 {
		m.advanceSlot()
		require.Equal(t, address, m.GetAddress(1))
		_, network = network.HandOver(testnet.Edit{Rotating: idList{2}}, nil)
	}
}
