package nodetest

import (
	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/client"
	"laketon.example/laketon/internal/config"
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
