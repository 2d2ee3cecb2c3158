package nodetest

import (
	"slices"
	"sync/atomic"

	"laketon.example/laketon/internal/evidence"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/transport"
)

// forkSenderID is the peer that a [ForkSender] plays.
const forkSenderID = 1

// ForkSender wraps the network of one node, and responds to its polls in the name of a stopped peer.
type ForkSender struct {
	handler atomic.Pointer[transport.Handler]
	fork    atomic.Pointer[evidence.Fork]
}

// OpenNetwork is for node.Environment.
func (sender *ForkSender) OpenNetwork(config transport.Config) (transport.Network, error) {
	sender.handler.Store(&config.Handler)
	mesh, err := transport.NewMesh(config)
	return &polledNetwork{Network: mesh, sender: sender}, err
}

// SendFork reports a link to member 1, and responds once to the resulting poll with fork.
func (sender *ForkSender) SendFork(fork *evidence.Fork) {
	sender.fork.Store(fork)
	(*sender.handler.Load()).HandleLinkState(forkSenderID, 1)
}

type polledNetwork struct {
	transport.Network
	sender *ForkSender
}

func (network *polledNetwork) Send(to []transport.PeerID, frame transport.Frame) {
	network.Network.Send(to, frame)
	var request evidence.Frame
	if frame.Lane != transport.LaneEvidence || !slices.Contains(to, forkSenderID) || codec.Decode(frame.Payload, &request) != nil {
		return
	}
	for _, poll := range request.Polls {
		if poll.Log != evidence.LogProofs {
			continue
		}
		if fork := network.sender.fork.Swap(nil); fork != nil {
			response := &evidence.Frame{Pages: []evidence.Page{{Log: poll.Log, PollNumber: poll.Number, Fork: fork}}}
			go (*network.sender.handler.Load()).HandleFrame(forkSenderID, transport.LaneEvidence, codec.Encode(response))
		}
	}
}
