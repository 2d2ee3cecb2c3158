package transport

import (
	"testing"

	"github.com/stretchr/testify/require"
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
