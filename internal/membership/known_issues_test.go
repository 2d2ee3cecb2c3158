package membership

import (
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/knownissue"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/wire"
)

func TestKnownIssueLaggingNodeAcceptsRetiredKeyAddress(t *testing.T) {
	const address = "moved.example:1"
	isAccepted := func(hasHandover bool) bool {
		m := newTestManager(0)
		if hasHandover {
			m.network.HandOver(testnet.Edit{Rotating: idList{1}}, nil)
			m.advanceSlot()
		}
		m.HandleMessage(1, &wire.MemberAddress{Member: 1, Record: m.network.Keys[1].SignAddress(address, 1)})
		m.advanceSlot()
		if !hasHandover {
			m.network.HandOver(testnet.Edit{Rotating: idList{1}}, nil)
			m.advanceSlot()
		}
		return m.GetAddress(1) == address
	}
	require.False(t, isAccepted(true), "control: the handover arrives before the record")
	knownissue.RequireReproduced(t, isAccepted(false))
}
