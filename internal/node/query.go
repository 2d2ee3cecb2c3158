package node

import (
	"context"
	"sync"

	"laketon.example/laketon/internal/evidence"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/transport"
	"laketon.example/laketon/internal/wire"
)

// answerQuery implements transport.Config.AnswerQuery.
func (n *node) answerQuery(callerHost string, encoded []byte) []byte {
	s := &n.services
	if request := new(evidence.ClaimsRequest); codec.Decode(encoded, request) == nil {
		return s.evidence.AnswerClaimsRequest(*request)
	}
	if codec.Decode(encoded, new(wire.NodesRequest)) != nil {
		return s.membership.AnswerQuery(callerHost, encoded)
	}
	if s.failover == nil {
		return codec.Encode(&wire.NodesResponse{Member: n.identity.ID, HasLinks: true, HasSigner: true})
	}
	return codec.Encode(s.failover.DescribeNodes())
}

// openStandbyPort answers queries at the peer port until closePort is called.
func (n *node) openStandbyPort() (closePort func(), err error) {
	listener, err := listenTCP("peer_listen_address", n.config.PeerListenAddress)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	var server sync.WaitGroup
	server.Go(func() {
		transport.ServeQueries(ctx, listener, n.descriptors.AnonymousCount, n.getVerifier().NetworkID, n.answerQuery)
	})
	return func() {
		cancel()
		server.Wait()
	}, nil
}
