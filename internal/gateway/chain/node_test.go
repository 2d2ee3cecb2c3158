package chain_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/api"
	"laketon.example/laketon/internal/api/apitest"
	"laketon.example/laketon/internal/client"
	"laketon.example/laketon/internal/gateway/chain"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

// The node of a member that has left receives no certificate after the handover.
func TestWatchOfRestartedLeaverStartsAtHandover(t *testing.T) {
	const leaverID = 2
	parameters := protocol.GetDefaultParameters()
	parameters.EpochLength = 8
	network := testnet.New(5, 1, parameters)
	certificates, _ := network.HandOver(testnet.Edit{Leaving: []protocol.MemberID{leaverID}}, nil)
	server := apitest.StartNode(t, network, api.Limits{})
	server.PublishCertificates(certificates...)
	server.SetStatus(api.NodeStatus{Member: leaverID, State: document.StateFollowing})
	nodeClient, err := client.New(protocol.NewTrustStoreWithVerifier(network.Genesis, network.Verifier), server.URL)
	require.NoError(t, err)

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var actual []uint64
	err = chain.ClientNode{Client: nodeClient}.WatchCertificates(ctx, func(certificate *protocol.LeaderCertificate) {
		actual = append(actual, certificate.Header.Batch)
		cancel()
	})
	require.Equal(t, []uint64{uint64(parameters.EpochLength)}, actual, "error=%v", err)
}
