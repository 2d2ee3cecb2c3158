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
	isAccepted := func(hasReachedHandover bool) bool {
		m := newTestManager(0)
		if chain, _ := m.network.HandOver(testnet.Edit{Rotating: idList{1}}, nil); hasReachedHandover {
			m.advanceClock(chain[len(chain)-1])
		}
		m.HandleMessage(1, &wire.MemberAddress{Member: 1, Record: m.network.Keys[1].SignAddress(address, 1)})
		m.advanceSlot()
		return m.GetAddress(1) == address
	}
	require.False(t, isAccepted(true), "control: the head has reached the handover")
	knownissue.RequireReproduced(t, isAccepted(false))
}
