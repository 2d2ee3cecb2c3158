package node_test

import (
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/node"
	"laketon.example/laketon/internal/node/nodetest"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/transport"
	"laketon.example/laketon/internal/wire"
)

func fetchBody(t require.TestingT, url string) []byte {
	response, err := http.Get(url)
	require.NoError(t, err)
	defer func() { _ = response.Body.Close() }()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Equal(t, http.StatusOK, response.StatusCode, "%s", body)
	return body
}

func TestStartErrorsNameTheirSetting(t *testing.T) {
	t.Parallel()
	cluster, other := nodetest.CreateCluster(t, 4, nodetest.GetParameters()), nodetest.CreateCluster(t, 4, nodetest.GetParameters())
	other.StartMember(0)
	other.WaitForStatus(0, hasReason("catching_up"))
	other.StopMember(0)
	occupied, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer func() { _ = occupied.Close() }()

	for expected, editConfig := range map[string]func(*config.Config){
		`^peer_listen_address=.* address already in use`: func(edited *config.Config) { edited.PeerListenAddress = occupied.Addr().String() },
		`^api_listen_address=.* address already in use`:  func(edited *config.Config) { edited.APIListenAddress = occupied.Addr().String() },
		`^api_tls_certificate_file: .* no such file`:     func(edited *config.Config) { edited.APICertificateFile = edited.KeyFile + ".missing" },
		`belongs to networkID=.*copy 0 is /.*/data/votes.log.*check that genesis_file`: func(edited *config.Config) {
			edited.DataDirectory = other.Members[0].DataDirectory
		},
	} {
		edited := *cluster.Members[0].Config
		editConfig(&edited)
		err := node.Run(t.Context(), &edited, cluster.Members[0].Environment)
		require.Error(t, err)
		assert.Regexp(t, expected, err.Error())
	}
}

func TestAnswerRequestThatArrivesWhileNetworkOpens(t *testing.T) {
	t.Parallel()
	cluster, isHandled := nodetest.CreateCluster(t, 4, nodetest.GetParameters()), make(chan struct{})
	cluster.Members[0].Environment.OpenNetwork = func(networkConfig transport.Config) (transport.Network, error) {
		go func() {
			defer close(isHandled)
			networkConfig.Handler.HandleFrame(1, transport.LaneVoting, codec.Encode(&wire.Message{Body: new(wire.ClockRequest)}))
		}()
		time.Sleep(100 * time.Millisecond) // It widens the race.
		return transport.NewMesh(networkConfig)
	}
	cluster.StartAll()
	<-isHandled
}
