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
