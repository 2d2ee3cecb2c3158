package cli

import (
	"strconv"
	"testing"

	"laketon.example/laketon/internal/transport"
)

// peerFilter discards the frames of the peers below minPeerID.
type peerFilter struct {
	transport.Handler
	minPeerID transport.PeerID
}

func (filter peerFilter) HandleFrame(peer transport.PeerID, lane transport.Lane, frame []byte) {
	if peer >= filter.minPeerID {
		filter.Handler.HandleFrame(peer, lane, frame)
	}
}

func TestNewSetStartsWithoutAnyFrameFromLeavers(t *testing.T) {
	t.Parallel()
	o := newMemberOperator(t, 4)
	// Only the applicants start after this, with the environment of member 0.
	o.Members[0].Environment.OpenNetwork = func(networkConfig transport.Config) (transport.Network, error) {
		networkConfig.Handler = peerFilter{networkConfig.Handler, 4}
		return transport.NewMesh(networkConfig)
	}
	var flags []string
	for index, name := range []string{"Zenith", "Yarrow", "Willow", "Vector"} {
		flags = append(flags, "--join", o.startNamedApplicant(name), "--leave", strconv.Itoa(index))
	}
	o.submitFiles(0, append(o.approveChange(3, flags...), "--wait")...)
	for index := 4; index < 8; index++ {
		o.WaitForBatch(index, o.WaitForProgress(0, 0).Batch+2)
	}
}
