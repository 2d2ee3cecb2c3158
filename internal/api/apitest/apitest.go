// Package apitest runs the real HTTP server and archive on loopback, for tests
// that publish certificates without a cluster.
package apitest

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/api"
	"laketon.example/laketon/internal/feed"
	"laketon.example/laketon/internal/feed/accused"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/stamp"
	"laketon.example/laketon/internal/storage/archive"
)

// BuildGenesis returns the genesis document of network, with addresses that nothing listens on.
func BuildGenesis(network *testnet.Network) *document.Genesis {
	set := &network.Genesis.MemberSet
	members, sitesByName := make([]*document.Member, len(set.Members)), make(map[string]string)
	for index, member := range set.Members {
		sitesByName[member.Name] = member.Site
		members[index] = document.NewMember(member.MemberRecord, network.Keys[index].SignAddress(fmt.Sprintf("member-%d.invalid:7000", index), 0))
	}
	return document.NewGenesisWithSites(network.Genesis.StartTimeUnixMillis, set.Parameters, members, sitesByName)
}

// Token is the bearer token of every Node.
const Token = "token-of-a-test-node"

// GetCredential requires Token for every privilege.
func GetCredential(api.Privilege) api.Credential { return api.Credential{Token: Token} }

// Node is a running server. It starts in state voting, without certificates.
type Node struct {
	*api.Server
	*feed.Feed
	*accused.Table
	Config  api.Config
	URL     string
	Archive *archive.Archive
	// Stamps holds the waiting requests. Nothing cuts its tree.
	Stamps *stamp.Pool
	// SignSeal must be set before a seal request reaches the signer.
	SignSeal func(ctx context.Context, batch uint64, digest protocol.Hash) (protocol.SealClaim, error)
	// Stop closes the listener and all connections. The end of the test calls it too.
	Stop func()

	t      testing.TB
	status atomic.Pointer[api.NodeStatus]
}

// StartNode serves network on a free loopback port.
func StartNode(t testing.TB, network *testnet.Network, limits api.Limits) *Node {
	store, err := archive.Open(t.TempDir(), archive.Options{NetworkID: network.Verifier.NetworkID})
	require.NoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	node := &Node{URL: "http://" + listener.Addr().String(), Archive: store, t: t}
	node.status.Store(&api.NodeStatus{State: document.StateVoting})
	node.Stamps = stamp.NewPool(stamp.Config{WakeEngine: func() {}})
	node.Config = api.Config{
		Trust:           network.Trust,
		GenesisDocument: BuildGenesis(network),
		GetStatus:       func() api.NodeStatus { return *node.status.Load() },
		Logger:          slog.New(slog.NewTextHandler(t.Output(), nil)),
		Stamps:          node.Stamps,
		GetCredential:   GetCredential,
		SignSeal: func(ctx context.Context, batch uint64, digest protocol.Hash, _ *protocol.Availability) (protocol.SealClaim, error) {
			return node.SignSeal(ctx, batch, digest)
		},
		Limits: limits,
	}
	node.Config = node.BuildConfig(store)
	node.Feed, node.Table = node.Config.Feed, node.Config.Accused
	node.Server = api.NewServer(node.Config)
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error, 1)
	go func() { result <- node.Serve(ctx, listener) }()
	node.Stop = sync.OnceFunc(func() {
		cancel()
		require.NoError(t, <-result)
		require.NoError(t, store.Close())
	})
	t.Cleanup(node.Stop)
	return node
}

// BuildConfig returns the configuration for another server like this node's, which has published nothing and reads store.
func (node *Node) BuildConfig(store feed.Archive) api.Config {
	config := node.Config
	config.Feed = feed.New(config.Trust, store)
	config.Accused = accused.NewTable(config.Trust, config.Feed)
	return config
}

// SetStatus replaces the node's status and wakes the waiting clients.
func (node *Node) SetStatus(status api.NodeStatus) {
	node.status.Store(&status)
	node.NotifyArchiveChanged()
}

// PublishCertificates publishes each certificate and then stores it, in the order of a real node.
func (node *Node) PublishCertificates(certificates ...*protocol.LeaderCertificate) {
	for _, certificate := range certificates {
		node.PublishCertificate(certificate)
		require.NoError(node.t, node.Archive.PutCertificate(certificate))
	}
}

// StoreCertificates adds certificates to the archive only, as back-fill does.
func (node *Node) StoreCertificates(certificates ...*protocol.LeaderCertificate) {
	for _, certificate := range certificates {
		require.NoError(node.t, node.Archive.PutCertificate(certificate))
	}
	node.NotifyArchiveChanged()
}

// FailRoundsBefore returns an editHeader argument for testnet's BuildChain that
// puts roundCount leaderless rounds, and as many empty slots, before batch.
func FailRoundsBefore(network *testnet.Network, batch, roundCount uint64) func(*protocol.Header) {
	return func(header *protocol.Header) {
		if header.Batch == batch {
			header.Round += roundCount
			header.TimeUnixMillis += int64(roundCount) * int64(network.Genesis.MemberSet.Parameters.PeriodMillis)
		}
	}
}
