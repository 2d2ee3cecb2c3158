package node

import (
	"context"
	"sync"

	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/transport"
	"laketon.example/laketon/internal/wire"
)

// answerQuery implements transport.Config.AnswerQuery.
func (n *node) answerQuery(callerHost string, encoded []byte) []byte {
	request, err := wire.DecodeQuery(encoded)
	if err != nil {
		return nil
	}
	switch request := request.(type) {
	case *wire.ClaimsRequest:
		return n.services.evidence.AnswerClaimsRequest(callerHost, *request)
	case *wire.NodesRequest:
		if n.services.failover == nil {
			return codec.Encode(&wire.NodesResponse{Member: n.identity.ID, HasLinks: true, HasSigner: true})
		}
		return codec.Encode(n.services.failover.DescribeNodes())
	default:
		return n.services.membership.AnswerQuery(callerHost, request)
	}
}

// openStandbyPort answers queries at the peer port until closePort is called.
func (n *node) openStandbyPort() (closePort func(), err error) { return n.openQueryPort(n.answerQuery) }

// openQueryPort is a [members.PortOpener].
func (n *node) openQueryPort(answerQuery transport.QueryHandler) (closePort func(), err error) {
	listener, err := listenTCP("peer_listen_address", n.config.PeerListenAddress)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	var server sync.WaitGroup
	server.Go(func() {
		transport.ServeQueries(ctx, listener, n.descriptors.AnonymousCount, n.getVerifier().NetworkID, answerQuery)
	})
	return func() {
		cancel()
		server.Wait()
	}, nil
}
