package cli

import (
	"os"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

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

func TestWaitingNodeReadsRepeatedRotation(t *testing.T) {
	t.Parallel()
	o := newMemberOperator(t, 4)
	o.StopMember(3)
	require.NoError(t, os.Remove(o.Members[3].Config.KeyFile))
	o.signRotation(3)
	o.StartMember(3)
	o.waitForReason(3, "not_a_member")
	o.submitFiles(0, o.signRotation(3), "--wait")
	o.requireVoteOf(3, 1)
}

func TestMemberReturnsAfterAllItsPeersWereReplaced(t *testing.T) {
	t.Parallel()
	o := newMemberOperator(t, 4)
	o.WaitForBatch(3, 2)
	o.StopMember(3)
	var flags []string
	for index, name := range []string{"Zenith", "Yarrow", "Willow"} {
		flags = append(flags, "--join", o.startNamedApplicant(name), "--leave", strconv.Itoa(index))
	}
	o.submitFiles(0, append(o.approveChange(3, flags...), "--wait")...)
	o.WaitForBatch(4, o.WaitForProgress(0, 0).Batch+2)
	for index := range 3 {
		o.StopMember(index)
	}
	o.StartMember(3)
	o.requireVoteOf(3, 4)
}
