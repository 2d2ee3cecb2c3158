package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/admission"
	"laketon.example/laketon/internal/protocol"
)

func TestAdmitFrameSeesKeyOfLink(t *testing.T) {
	configs := createConfigs(t, 2)
	linkKey := configs[0].Peers[1].IdentityKey
	configs[0].AdmitFrame = func(from PeerID, identityKey [32]byte, payload []byte) bool {
		return from != 1 || identityKey != linkKey || string(payload) != "refused"
	}
	nodes := startLinkedNodes(t, configs)
	for _, payload := range []string{"refused", "admitted"} {
		nodes[1].Send([]PeerID{0}, Frame{Lane: LaneVoting, Payload: []byte(payload)})
	}
	require.EqualValues(t, "admitted", nodes[0].waitForFrames(t, 1)[0].payload)
}

func TestSuspendedPeerIsReadLaterAndLosesNoFrame(t *testing.T) {
	configs := createConfigs(t, 2)
	controller := admission.NewController(configs[0].Period, 2)
	configs[0].Admission, configs[0].ReadClock = controller, func() time.Duration { return 0 }
	nodes := startLinkedNodes(t, configs)
	controller.SuspendReads([]protocol.MemberID{1})
	nodes[1].Send([]PeerID{0}, Frame{Lane: LaneSync, Payload: []byte("postponed")})
	waitUntil(t, func() bool { return nodes[0].GetStatistics().ReadsThrottled > 0 })
	require.Zero(t, nodes[0].GetStatistics().FramesReceived)
	controller.SuspendReads(nil)
	require.EqualValues(t, "postponed", nodes[0].waitForFrames(t, 1)[0].payload)
}
