package node_test

import (
	"context"
	"crypto/rand"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/lab/knownissue"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/node"
	"laketon.example/laketon/internal/node/nodetest"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/storage/handoverlog"
	"laketon.example/laketon/internal/transport"
	"laketon.example/laketon/internal/wire"
)

// loadGenesisNetwork returns a network with the keys of cluster and a trust store of its own.
func loadGenesisNetwork(t *testing.T, cluster *nodetest.Cluster) *testnet.Network {
	t.Helper()
	trust := cluster.Trust.CopyUpTo(0)
	network := &testnet.Network{Genesis: trust.GetGenesis(), Trust: trust, Verifier: trust.GetVerifier(0)}
	for _, member := range cluster.Members {
		owner, err := config.LoadOwnerKey(filepath.Join(filepath.Dir(member.ConfigFile), config.OwnerKeyFileName))
		require.NoError(t, err)
		generations, err := config.LoadOnlineKeys(member.Config.KeyFile)
		require.NoError(t, err)
		network.Owners, network.Keys = append(network.Owners, owner), append(network.Keys, signer.NewOnlineKeys(generations[0].Seeds))
	}
	return network
}

// buildRotationHandover returns a handover of the genesis set in which the given members rotate.
func buildRotationHandover(t *testing.T, cluster *nodetest.Cluster, timeOffsetMillis int64, rotating ...protocol.MemberID) *protocol.Handover {
	t.Helper()
	network := loadGenesisNetwork(t, cluster)
	network.HandOver(testnet.Edit{Rotating: rotating}, func(header *protocol.Header) { header.TimeUnixMillis += timeOffsetMillis })
	return network.Trust.GetHandover(1)
}

// serveHandovers answers directory queries at the address of the stopped member at index, each after delay.
func serveHandovers(t *testing.T, cluster *nodetest.Cluster, index int, delay time.Duration, handovers ...protocol.Handover) {
	t.Helper()
	serveQueries(t, cluster, index, func(string, []byte) []byte {
		time.Sleep(delay)
		return codec.Encode(&wire.Directory{Handovers: handovers})
	})
}

func serveQueries(t *testing.T, cluster *nodetest.Cluster, index int, answerQuery transport.QueryHandler) {
	t.Helper()
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", cluster.Members[index].Config.PeerListenAddress)
	require.NoError(t, err)
	var server sync.WaitGroup
	t.Cleanup(server.Wait)
	server.Go(func() {
		transport.ServeQueries(t.Context(), listener, 16, cluster.Trust.GetVerifier(0).NetworkID, answerQuery)
	})
}

func TestEmptyNodeFetchesHandoverBeforeItsFirstLink(t *testing.T) {
	t.Parallel()
	cluster := nodetest.CreateCluster(t, 4, nodetest.GetParameters())
	handover := buildRotationHandover(t, cluster, 0, 1, 2, 3)
	invalid := *handover
	invalid.Certificate.Header.TimeUnixMillis++
	serveHandovers(t, cluster, 1, 0)
	serveHandovers(t, cluster, 2, 0, invalid)
	serveHandovers(t, cluster, 3, 200*time.Millisecond, *handover)
	configurations := make(chan transport.Config, 1)
	cluster.Members[0].Environment.OpenNetwork = func(configuration transport.Config) (transport.Network, error) {
		configurations <- configuration
		return transport.NewMesh(configuration)
	}
	cluster.StartMember(0)
	admitFrame, reply := (<-configurations).AdmitFrame, codec.Encode(&wire.Message{Body: new(wire.RecoveryReply)})
	digest := codec.Encode(&wire.Message{Body: new(wire.HandoverDigest)})
	for _, frame := range [][]byte{reply, digest} {
		require.False(t, admitFrame(1, cluster.Trust.GetVerifier(0).MemberSet.Members[1].IdentityKey, frame), "the key is retired")
		require.True(t, admitFrame(1, handover.Update.Updated[0].IdentityKey, frame))
	}
	require.False(t, admitFrame(1, handover.Update.Updated[0].IdentityKey, codec.Encode(&wire.Message{Body: &wire.HandoverDigest{SetNumber: 2}})), "the next set may retire the key")
}

func TestEmptyNodeDoesNotStartOnConflictingHandovers(t *testing.T) {
	t.Parallel()
	for name, isListed := range map[string]bool{"listed keys": true, "unlisted keys": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := nodetest.CreateCluster(t, 4, nodetest.GetParameters())
			member := cluster.Members[0]
			serveHandovers(t, cluster, 1, 0, *buildRotationHandover(t, cluster, 1, 1, 2, 3))
			serveHandovers(t, cluster, 2, 200*time.Millisecond, *buildRotationHandover(t, cluster, 0, 1, 2, 3))
			if !isListed {
				seeds, err := signer.GenerateOnlineSeeds(rand.Reader)
				require.NoError(t, err)
				require.NoError(t, os.WriteFile(member.Config.KeyFile, config.EncodeOnlineKeys([]config.KeyGeneration{{KeySequence: 1, Seeds: seeds}}), 0o600))
			}
			ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
			defer cancel()
			require.ErrorIs(t, node.Run(ctx, member.Config, member.Environment), protocol.ErrConflictingHandover)
			stored, err := handoverlog.ReadHandovers(member.Config.DataDirectory)
			require.NoError(t, err)
			require.Empty(t, stored)
			require.NoFileExists(t, filepath.Join(filepath.Dir(member.Config.VoteLogFile), handoverlog.SetNumberFileName))
		})
	}
}

func TestEmptyNodeRepeatsDeclinedQuery(t *testing.T) {
	t.Parallel()
	cluster := nodetest.CreateCluster(t, 4, nodetest.GetParameters())
	serveHandovers(t, cluster, 1, 0, *buildRotationHandover(t, cluster, 1, 1, 2, 3))
	authentic := codec.Encode(&wire.Directory{Handovers: []protocol.Handover{*buildRotationHandover(t, cluster, 0, 1, 2, 3)}})
	var queryCount atomic.Int32
	serveQueries(t, cluster, 2, func(string, []byte) []byte {
		if queryCount.Add(1) <= 3 {
			return nil
		}
		return authentic
	})
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	require.ErrorIs(t, node.Run(ctx, cluster.Members[0].Config, cluster.Members[0].Environment), protocol.ErrConflictingHandover)
}

// serveFloodedPort answers like a member with the given handover whose common rate limit is exhausted until isFloodOver is set. It counts the declined queries.
func serveFloodedPort(t *testing.T, cluster *nodetest.Cluster, index int, handover *protocol.Handover, isFloodOver *atomic.Bool) (declinedCount *atomic.Int32) {
	t.Helper()
	declinedCount = new(atomic.Int32)
	serveQueries(t, cluster, index, func(_ string, encoded []byte) []byte {
		decoded, _ := wire.DecodeQuery(encoded)
		if request, isHandoverRequest := decoded.(*wire.HandoverRequest); isHandoverRequest && request.IsReadOnly() {
			return codec.Encode(&wire.HandoverResponse{Number: 1, Certificate: handover.Certificate})
		}
		if isFloodOver.Load() {
			return codec.Encode(&wire.Directory{Handovers: []protocol.Handover{*handover}})
		}
		declinedCount.Add(1)
		return nil
	})
	return declinedCount
}

func TestFloodedPortRefutesForgedHandover(t *testing.T) {
	t.Parallel()
	cluster := nodetest.CreateCluster(t, 4, nodetest.GetParameters())
	forged := buildRotationHandover(t, cluster, 1, 1, 2, 3)
	serveHandovers(t, cluster, 1, 0, *forged)
	serveHandovers(t, cluster, 2, 0, *forged)
	serveFloodedPort(t, cluster, 3, buildRotationHandover(t, cluster, 0, 1, 2, 3), new(atomic.Bool))
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	require.ErrorIs(t, node.Run(ctx, cluster.Members[0].Config, cluster.Members[0].Environment), protocol.ErrConflictingHandover)
}

func TestEmptyNodeOpensNoLinkUntilFloodedPortSuppliesHandover(t *testing.T) {
	t.Parallel()
	cluster := nodetest.CreateCluster(t, 4, nodetest.GetParameters())
	var isFloodOver, hasOpenedLinks atomic.Bool
	serveHandovers(t, cluster, 1, 0)
	handover := buildRotationHandover(t, cluster, 0, 1, 2, 3)
	serveHandovers(t, cluster, 2, 0)
	declinedCount := serveFloodedPort(t, cluster, 3, handover, &isFloodOver)
	cluster.Members[0].Environment.OpenNetwork = func(configuration transport.Config) (transport.Network, error) {
		hasOpenedLinks.Store(true)
		return transport.NewMesh(configuration)
	}
	cluster.StartMember(0)
	require.Eventually(t, func() bool { return declinedCount.Load() >= 3 }, 20*time.Second, 10*time.Millisecond)
	cluster.StopMember(0)
	cluster.StartMember(0)
	require.Never(t, hasOpenedLinks.Load, 12*time.Second, 50*time.Millisecond, "the port may be honest, so the wait has no timeout")
	isFloodOver.Store(true)
	cluster.WaitForStatus(0, func(*document.Status) bool { return true })
	require.NoError(t, cluster.Members[0].Client.FetchHandovers(t.Context()))
	require.NotNil(t, cluster.Trust.GetHandover(1))
}

// offerHandover plays a member that holds handover and has moved. It calls member 0 until the test ends, and advertises its real port if isReachable.
// It returns the number of calls that member 0 has accepted.
func offerHandover(t *testing.T, cluster *nodetest.Cluster, handover *protocol.Handover, isReachable bool) (callCount *atomic.Int32) {
	t.Helper()
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	networkID, offer := cluster.Trust.GetVerifier(0).NetworkID, &wire.HandoverRequest{MaxNumber: 2, SenderSetNumber: 1}
	if isReachable {
		offer.SenderPort = listener.Addr().(*net.TCPAddr).AddrPort().Port()
	}
	callCount = new(atomic.Int32)
	var tasks sync.WaitGroup
	t.Cleanup(tasks.Wait)
	tasks.Go(func() {
		transport.ServeQueries(t.Context(), listener, 16, networkID, func(string, []byte) []byte {
			return codec.Encode(&wire.Directory{Handovers: []protocol.Handover{*handover}})
		})
	})
	tasks.Go(func() {
		for channels.WaitForDelay(t.Context(), 200*time.Millisecond) {
			if _, err := transport.SendQuery(t.Context(), cluster.Members[0].Config.PeerListenAddress, networkID, codec.Encode(offer)); err == nil {
				callCount.Add(1)
			}
		}
	})
	return callCount
}

// The liar is also the only bootstrap address.
func TestLiarThatWithholdsHandoverDoesNotPreventStart(t *testing.T) {
	t.Parallel()
	cluster := nodetest.CreateCluster(t, 4, nodetest.GetParameters())
	handover := buildRotationHandover(t, cluster, 0, 1, 2, 3)
	serveFloodedPort(t, cluster, 3, handover, new(atomic.Bool))
	cluster.Members[0].Config.BootstrapAddresses = []string{cluster.Members[3].Config.PeerListenAddress}
	serveHandovers(t, cluster, 2, 0)
	offerHandover(t, cluster, handover, true)
	cluster.StartMember(0)
	cluster.WaitForStatus(0, func(*document.Status) bool { return true })
	require.NoError(t, cluster.Members[0].Client.FetchHandovers(t.Context()))
	require.NotNil(t, cluster.Trust.GetHandover(1))
}

func TestLiarThatAloneHoldsHandoverDoesNotPreventStart(t *testing.T) {
	t.Parallel()
	cluster := nodetest.CreateCluster(t, 4, nodetest.GetParameters())
	network, edit := loadGenesisNetwork(t, cluster), testnet.Edit{Rotating: []protocol.MemberID{3}}
	requests := wire.SetRequests{Rotations: []protocol.Rotation{*network.BuildSuccession(edit).Rotations[0]}}
	chain, _ := network.HandOver(edit, nil)
	serveFloodedPort(t, cluster, 3, network.Trust.GetHandover(1), new(atomic.Bool))
	serveQueries(t, cluster, 1, func(string, []byte) []byte {
		return codec.Encode(&wire.Directory{Named: &wire.NamedSet{Certificate: *chain[0], Requests: requests}})
	})
	cluster.StartMember(0)
	cluster.WaitForStatus(0, func(*document.Status) bool { return true })
	require.NoError(t, cluster.Members[0].Client.FetchHandovers(t.Context()))
	require.NotNil(t, cluster.Trust.GetHandover(1))
}

func TestInvalidHandoverCertificateDoesNotPreventStart(t *testing.T) {
	t.Parallel()
	cluster := nodetest.CreateCluster(t, 4, nodetest.GetParameters())
	unsigned, ordinary := buildRotationHandover(t, cluster, 0, 1, 2, 3), buildRotationHandover(t, cluster, 0, 1, 2, 3)
	unsigned.Certificate.Header.TimeUnixMillis++
	ordinary.Certificate.Header.NextMemberSetHash = ordinary.Certificate.Header.MemberSetHash
	ordinary.Certificate = *cluster.CertifyHeader(&ordinary.Certificate.Header)
	serveFloodedPort(t, cluster, 1, unsigned, new(atomic.Bool))
	serveFloodedPort(t, cluster, 2, ordinary, new(atomic.Bool))
	cluster.StartMember(0)
	cluster.WaitForStatus(0, func(*document.Status) bool { return true })
}

// The node gets no old batches, as from peers that have pruned them, so its back-fill cannot find the authentic handover.
func TestNodeWithForgedHandoverToAuthenticSetServesNoCertificate(t *testing.T) {
	t.Parallel()
	cluster := nodetest.StartCluster(t, 4, nodetest.GetParameters())
	misled := cluster.Members[3]
	cluster.StopMember(3)
	completeHandover(t, cluster)
	cluster.WaitForProgress(0, 2*wire.MaxChainCommitCount)
	stored, err := handoverlog.ReadHandovers(cluster.Members[0].Config.DataDirectory)
	require.NoError(t, err)
	forged := stored[0]
	forged.Certificate.Header.TimeUnixMillis++
	forged.Certificate = *cluster.CertifyHeader(&forged.Certificate.Header)
	trust := cluster.Trust.CopyUpTo(0)
	log, err := handoverlog.Open(misled.Config.DataDirectory, trust)
	require.NoError(t, err)
	_, err = trust.AddHandover(forged)
	require.NoError(t, err)
	require.NoError(t, log.Sync())
	misled.Environment.OpenNetwork = func(configuration transport.Config) (transport.Network, error) {
		admitFrame := configuration.AdmitFrame
		configuration.AdmitFrame = func(from transport.PeerID, identityKey [32]byte, frame []byte) bool {
			return !wire.HasBodyType[*wire.HistoryResponse](frame) && admitFrame(from, identityKey, frame)
		}
		return transport.NewMesh(configuration)
	}

	// A directory at the path of the dispute's file makes its first write fail.
	disputePath := filepath.Join(misled.Config.DataDirectory, "handovers.disputed")
	openNetwork := misled.Environment.OpenNetwork
	misled.Environment.OpenNetwork = func(configuration transport.Config) (transport.Network, error) {
		if err := os.Mkdir(disputePath, 0o700); err != nil {
			return nil, err
		}
		return openNetwork(configuration)
	}

	cluster.StartMember(3)
	cluster.WaitForStatus(3, hasReason("history_disputed"))
	_, err = misled.Client.GetBatch(t.Context(), forged.Certificate.Header.Batch)
	require.ErrorContains(t, err, "serves no certificates")
	require.ErrorContains(t, misled.Client.FetchHandovers(t.Context()), "serves no certificates")
	cluster.WaitForProgress(0, 3)
	require.NoError(t, os.Remove(disputePath))
	require.Eventually(t, func() bool {
		_, err := os.Stat(disputePath)
		return err == nil
	}, 20*time.Second, 20*time.Millisecond, "the write is repeated")

	for index := range cluster.Members {
		cluster.StopMember(index)
	}
	misled.Environment.OpenNetwork = openNetwork
	cluster.StartMember(3)
	require.Equal(t, "history_disputed", cluster.WaitForStatus(3, func(*document.Status) bool { return true }).Reason, "after a start without links")
}

func TestPeersResolveStoredDispute(t *testing.T) {
	t.Parallel()
	cluster := nodetest.StartCluster(t, 4, nodetest.GetParameters())
	completeHandover(t, cluster)
	cluster.StopMember(0)
	path := filepath.Join(cluster.Members[0].Config.DataDirectory, "handovers.disputed")
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	cluster.StartAll()
	cluster.StopMember(0)
	require.NoFileExists(t, path)
}

// Expected failure: the node has the same inputs as in a network whose authentic handover this is (journal/bugs/first-handover-wins.md).
func TestKnownIssueIsolatedNodeTrustsForgedHandover(t *testing.T) {
	t.Parallel()
	cluster := nodetest.CreateCluster(t, 4, nodetest.GetParameters())
	forged := buildRotationHandover(t, cluster, 1, 1, 2, 3)
	serveHandovers(t, cluster, 1, 0, *forged)
	cluster.StartMember(0)
	cluster.WaitForStatus(0, func(*document.Status) bool { return true })
	require.NoError(t, cluster.Members[0].Client.FetchHandovers(t.Context()))
	knownissue.RequireReproduced(t, cluster.Trust.GetHandover(1) != nil)
}

// Expected failure: the liar looks like a flooded honest port, and the caller like a holder of retired keys (journal/bugs/flood-hides-handover-of-few-ports.md).
// TestLiarThatWithholdsHandoverDoesNotPreventStart is the control.
func TestKnownIssueLiarHoldsStartWithoutRouteToHonestPort(t *testing.T) {
	t.Parallel()
	cluster := nodetest.CreateCluster(t, 4, nodetest.GetParameters())
	handover := buildRotationHandover(t, cluster, 0, 1, 2, 3)
	serveFloodedPort(t, cluster, 3, handover, new(atomic.Bool))
	callCount := offerHandover(t, cluster, handover, false)
	var hasOpenedLinks atomic.Bool
	cluster.Members[0].Environment.OpenNetwork = func(configuration transport.Config) (transport.Network, error) {
		hasOpenedLinks.Store(true)
		return transport.NewMesh(configuration)
	}
	cluster.StartMember(0)
	require.Eventually(t, func() bool { return callCount.Load() >= 5 }, time.Minute, 50*time.Millisecond)
	knownissue.RequireReproduced(t, !hasOpenedLinks.Load())
}

// Expected failure: a former member has no links, on which alone digests are compared (journal/bugs/leaver-stays-disputed.md).
// TestPeersResolveStoredDispute is the control.
func TestKnownIssueLeaverStaysDisputed(t *testing.T) {
	t.Parallel()
	cluster := nodetest.StartCluster(t, 5, nodetest.GetParameters())
	leaver := cluster.Members[4]
	applyFirstChange(t, cluster, protocol.Change{Leaving: []protocol.MemberID{leaver.ID}})
	cluster.WaitForStatus(4, func(status *document.Status) bool { return status.Reason == "not_a_member" && status.PeerCount == 0 })
	cluster.StopMember(4)
	require.NoError(t, os.WriteFile(filepath.Join(leaver.Config.DataDirectory, "handovers.disputed"), nil, 0o600))
	cluster.StartMember(4)
	cluster.WaitForStatus(4, func(*document.Status) bool { return true })
	cluster.WaitForProgress(0, 20)
	_, err := leaver.Client.GetBatch(t.Context(), 1)
	if err != nil {
		require.ErrorContains(t, err, "serves no certificates")
	}
	knownissue.RequireReproduced(t, err != nil)
}
