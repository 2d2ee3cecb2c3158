package nodetest

import (
	"context"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/client"
	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

// NewSealingClient returns a new client of the member at index, with that member's token.
func (cluster *Cluster) NewSealingClient(index int) *client.Client {
	member := cluster.Members[index]
	sealing, err := client.New(cluster.Trust, member.APIURL)
	require.NoError(cluster.t, err)
	sealing.Token, err = config.LoadToken(member.Config.TokenFile)
	require.NoError(cluster.t, err)
	return sealing
}

// SealBatch returns the answer of the member at index to a seal request, once that member is current.
func (cluster *Cluster) SealBatch(index int, batch uint64, digest protocol.Hash) (*document.Seal, error) {
	sealing := cluster.NewSealingClient(index)
	return RetryWhileStale(cluster.t, func(ctx context.Context) (*document.Seal, error) { return sealing.SealBatch(ctx, batch, digest) })
}

// SealNextBatch seals a new batch with digest, and returns its certificate. It skips a batch whose leader
// is recovering or too late, after a stall of the host, and fails the test at any other error.
func (cluster *Cluster) SealNextBatch(digest protocol.Hash) (certificate *document.Certificate) {
	cluster.t.Helper()
	var err error
	cluster.pollUntil(func(context.Context) bool {
		certificate = cluster.WaitForProgress(0, 1)
		cluster.WaitForBatch(int(certificate.Leader), certificate.Batch)
		_, err = cluster.SealBatch(int(certificate.Leader), certificate.Batch, digest)
		return !isRefusalAfterStall(cluster.t, err, document.ProblemNotVoting, document.ProblemSealTooLate)
	})
	require.NoError(cluster.t, err)
	return certificate
}

// GetGatewayParameters returns [GetSealingParameters] with a period of 200 ms, the default lead and batches of up to 8 MiB.
func GetGatewayParameters() protocol.Parameters {
	parameters := GetSealingParameters()
	parameters.PeriodMillis, parameters.MaxBatchMiB = 200, 8
	return parameters.UpgradeFormat(protocol.DefaultMaxRoundTripMillis)
}
