package node_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/node/nodetest"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/transport"
	"laketon.example/laketon/internal/wire"
)

// carryProofRecorder notes whether its node has sent a proof for root.
type carryProofRecorder struct {
	transport.Network
	root     protocol.Hash
	hasProof atomic.Bool
}

func (recorder *carryProofRecorder) Send(to []transport.PeerID, frame transport.Frame) {
	if message, err := wire.Decode(frame.Payload); err == nil {
		if proof, isProof := message.Body.(*wire.CarryProof); isProof && proof.Root == recorder.root {
			recorder.hasProof.Store(true)
		}
	}
	recorder.Network.Send(to, frame)
}

func TestRootOfAccusedMemberIsCarried(t *testing.T) {
	t.Parallel()
	cluster := nodetest.CreateCluster(t, 4, nodetest.GetParameters())
	recorder, handlers, accusedID := &carryProofRecorder{root: protocol.Hash{1}}, make(chan transport.Handler, 1), cluster.Members[3].ID
	cluster.Members[0].Environment.OpenNetwork = func(networkConfig transport.Config) (_ transport.Network, err error) {
		handlers <- networkConfig.Handler
		recorder.Network, err = transport.NewMesh(networkConfig)
		return recorder, err
	}
	cluster.StartAll()
	handler := <-handlers
	for _, frame := range cluster.BuildConflictingVotes(3) {
		handler.HandleFrame(transport.PeerID(accusedID), transport.LaneVoting, frame)
	}
	cluster.WaitForStatus(0, func(*document.Status) bool {
		_, err := cluster.Members[0].Client.GetEvidence(t.Context(), accusedID)
		return err == nil
	})
	require.Eventually(t, func() bool {
		handler.HandleFrame(transport.PeerID(accusedID), transport.LaneVoting, codec.Encode(&wire.Message{Body: &wire.CarryRequest{Root: recorder.root}}))
		return recorder.hasProof.Load()
	}, nodetest.Timeout, 50*time.Millisecond)
}
