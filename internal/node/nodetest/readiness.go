package nodetest

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/assert"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/transport"
	"laketon.example/laketon/internal/wire"
)

// answerDirectoryQueries serves the peer port of the stopped member 1 until a joiner has processed a response, which precedes its second query.
func (cluster *Cluster) answerDirectoryQueries() {
	ctx, cancel := context.WithCancel(cluster.t.Context())
	var server sync.WaitGroup
	defer server.Wait()
	defer cancel()
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", cluster.Members[1].Config.PeerListenAddress)
	if !assert.NoError(cluster.t, err) {
		return
	}
	var queryCount atomic.Int32
	server.Go(func() {
		transport.ServeQueries(ctx, listener, 16, cluster.Trust.GetLatestVerifier().NetworkID, func(_ string, request []byte) []byte {
			if codec.Decode(request, new(wire.DirectoryRequest)) != nil {
				return nil
			}
			queryCount.Add(1)
			return codec.Encode(new(wire.Directory))
		})
	})
	assert.Eventually(cluster.t, func() bool { return queryCount.Load() >= 2 }, Timeout, 10*time.Millisecond)
}

// QueryReadiness reports whether joiner signs its readiness to join the cluster as record.
func (cluster *Cluster) QueryReadiness(joiner *Member, record *protocol.MemberRecord) bool {
	cluster.answerDirectoryQueries()
	request := &wire.ApplicantRequest{Checksums: record.ComputeKeyChecksums()}
	encoded, err := transport.SendQuery(cluster.t.Context(), joiner.Config.PeerListenAddress, cluster.Trust.GetLatestVerifier().NetworkID, codec.Encode(request))
	var readiness wire.SetReadiness
	return assert.NoError(cluster.t, err) && codec.Decode(encoded, &readiness) == nil && len(readiness.Signatures) == 1
}
