package core

import (
	"crypto"
	"sync/atomic"

	"laketon.example/laketon/internal/transport"
)

// SwitchedNetwork is a [transport.Network] without peers while its mesh is closed.
type SwitchedNetwork struct {
	Mesh atomic.Pointer[transport.Network]
}

func (network *SwitchedNetwork) Send(to []transport.PeerID, frame transport.Frame) {
	if mesh := network.Mesh.Load(); mesh != nil {
		(*mesh).Send(to, frame)
	}
}

func (network *SwitchedNetwork) SetPeers(peers []transport.Peer) {
	if mesh := network.Mesh.Load(); mesh != nil {
		(*mesh).SetPeers(peers)
	}
}

func (network *SwitchedNetwork) SetIdentity(identity crypto.Signer) {
	if mesh := network.Mesh.Load(); mesh != nil {
		(*mesh).SetIdentity(identity)
	}
}

func (network *SwitchedNetwork) GetStatistics() (statistics transport.Statistics) {
	if mesh := network.Mesh.Load(); mesh != nil {
		statistics = (*mesh).GetStatistics()
	}
	return statistics
}

func (network *SwitchedNetwork) Close() error {
	if mesh := network.Mesh.Swap(nil); mesh != nil {
		return (*mesh).Close()
	}
	return nil
}
