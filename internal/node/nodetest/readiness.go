package nodetest

import (
	"github.com/stretchr/testify/assert"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/transport"
	"laketon.example/laketon/internal/wire"
)

// QueryReadiness reports whether joiner signs its readiness to join the cluster as record. A nil record selects the query of an earlier release.
func (cluster *Cluster) QueryReadiness(joiner *Member, record *protocol.MemberRecord) bool {
	var request codec.Value = new(wire.ReadinessRequest)
	if record != nil {
		request = &wire.ApplicantRequest{Checksums: record.ComputeKeyChecksums()}
	}
	encoded, err := transport.SendQuery(cluster.t.Context(), joiner.Config.PeerListenAddress, cluster.Trust.GetLatestVerifier().NetworkID, codec.Encode(request))
	var readiness wire.SetReadiness
	return assert.NoError(cluster.t, err) && codec.Decode(encoded, &readiness) == nil && len(readiness.Signatures) == 1
}
