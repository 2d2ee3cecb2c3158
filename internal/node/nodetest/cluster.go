// Package nodetest runs real nodes inside a test's process, on loopback sockets
// and temporary directories. "go test -short" skips every test that creates a cluster.
package nodetest

import (
	"context"
	"log/slog"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/client"
	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/devnet"
	"laketon.example/laketon/internal/node"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/slowtest"
)

// Timeout bounds every wait. It is far above the expected time, so that a busy machine passes.
const Timeout = time.Minute

// GetParameters returns a short period with a time bound and a declared round trip that a busy machine meets. Its lead fits the shortest period.
func GetParameters() protocol.Parameters {
	parameters := GetVersion1Parameters()
	parameters = parameters.UpgradeFormat(uint32(parameters.GetMaxRoundTrip().Milliseconds()))
	parameters.RoundLeadMillis = 15
	return parameters
}

// GetVersion1Parameters is [GetParameters] in format version 1.
func GetVersion1Parameters() protocol.Parameters {
	return protocol.Parameters{PeriodMillis: 100, MaxTimeErrorMillis: 2000, EpochLength: 16, SealLag: 2}
}

// GetSealingParameters returns the default period, at which a busy machine rarely stalls, and keeps each batch open for 4 s.
func GetSealingParameters() protocol.Parameters {
	parameters := GetParameters()
	parameters.PeriodMillis, parameters.SealLag = 500, protocol.MaxSealLag
	return parameters
}

// Member is one node of a cluster. Config and Environment take effect at the next start.
type Member struct {
	devnet.Member
	Config      *config.Config
	Environment node.Environment
	// Client talks to this member alone.
	Client *client.Client

	stop func()
}

// Cluster is a network whose members a test starts and stops.
type Cluster struct {
	GenesisFile string
	Trust       *protocol.TrustStore
	Members     []*Member

	t testing.TB
}

// CreateCluster writes the directories of memberCount members and starts none.
func CreateCluster(t testing.TB, memberCount int, parameters protocol.Parameters) *Cluster {
	t.Helper()
	slowtest.SkipIfShort(t)
	directory := t.TempDir()
	addresses, err := devnet.AssignLoopbackAddresses(memberCount, 0)
	require.NoError(t, err)
	require.NoError(t, devnet.CreateDirectory(t.Context(), directory, addresses, parameters))
	genesis, err := config.LoadGenesis(filepath.Join(directory, config.GenesisFileName))
	require.NoError(t, err)
	for _, member := range genesis.Members {
		t.Cleanup(func() { require.NoError(t, signer.RemoveMarkerFile(member.OwnerKey)) })
	}
	return LoadCluster(t, directory)
}

// LoadCluster returns the stopped cluster in directory.
func LoadCluster(t testing.TB, directory string) *Cluster {
	t.Helper()
	slowtest.SkipIfShort(t)
	MonitorStalls(t)
	manifest, err := devnet.BuildManifest(directory)
	require.NoError(t, err)
	cluster := &Cluster{GenesisFile: manifest.GenesisFile, t: t}
	_, cluster.Trust, err = config.LoadTrustStore(manifest.GenesisFile)
	require.NoError(t, err)
	for _, entry := range manifest.Members {
		member := &Member{Member: entry}
		member.Environment.Logger = slog.New(slog.NewTextHandler(t.Output(), nil)).With("node", entry.ID)
		member.Config, err = config.Load(entry.ConfigFile)
		require.NoError(t, err)
		member.Client, err = client.New(cluster.Trust, entry.APIURL)
		require.NoError(t, err)
		cluster.Members = append(cluster.Members, member)
	}
	t.Cleanup(func() {
		for index := range cluster.Members {
			cluster.StopMember(index)
		}
	})
	return cluster
}

// StartCluster creates a cluster and returns once every member votes.
func StartCluster(t testing.TB, memberCount int, parameters protocol.Parameters) *Cluster {
	t.Helper()
	cluster := CreateCluster(t, memberCount, parameters)
	cluster.StartAll()
	return cluster
}

// StartAll starts the members that are stopped, and returns once every member votes.
func (cluster *Cluster) StartAll() {
	cluster.t.Helper()
	for index, member := range cluster.Members {
		if member.stop == nil {
			cluster.StartMember(index)
		}
	}
	for index := range cluster.Members {
		cluster.WaitForStatus(index, func(status *document.Status) bool { return status.State == document.StateVoting })
	}
}

// StartMember starts the stopped member at index, and fails the test if its node returns an error.
func (cluster *Cluster) StartMember(index int) {
	member := cluster.Members[index]
	ctx, cancel := context.WithCancel(context.Background())
	exited := make(chan struct{})
	go func() {
		defer close(exited)
		assert.NoError(cluster.t, node.Run(ctx, member.Config, member.Environment))
	}()
	member.stop = func() {
		cancel()
		<-exited
	}
}

// StopMember returns once the member at index is not running.
func (cluster *Cluster) StopMember(index int) {
	if member := cluster.Members[index]; member.stop != nil {
		member.stop()
		member.stop = nil
	}
}

// WaitForStatus returns the first status of the member at index that satisfies isExpected.
func (cluster *Cluster) WaitForStatus(index int, isExpected func(*document.Status) bool) (status *document.Status) {
	cluster.t.Helper()
	var err error
	isMet := cluster.pollUntil(func(ctx context.Context) bool {
		status, err = cluster.Members[index].Client.GetStatus(ctx)
		return err == nil && isExpected(status)
	})
	require.True(cluster.t, isMet, "member %d did not reach the expected status: status=%+v error=%v", index, status, err)
	return status
}

// WaitForBatch returns the certificate of batch once the member at index serves it.
func (cluster *Cluster) WaitForBatch(index int, batch uint64) (certificate *document.Certificate) {
	cluster.t.Helper()
	var err error
	isMet := cluster.pollUntil(func(ctx context.Context) bool {
		certificate, err = cluster.Members[index].Client.GetBatch(ctx, batch)
		return err == nil
	})
	if !isMet {
		status, _ := cluster.Members[index].Client.GetStatus(cluster.t.Context())
		cluster.t.Fatalf("member %d did not serve batch %d: status=%+v error=%v", index, batch, status, err)
	}
	return certificate
}

// WaitForLaterStatus is WaitForStatus for a status that takes many batches, which a busy machine certifies slowly.
// It fails if the member at index passes lastBatch first, or serves no new batch for Timeout.
// Only a stall of the host extends the whole wait beyond Timeout.
func (cluster *Cluster) WaitForLaterStatus(index int, lastBatch uint64, isExpected func(*document.Status) bool) {
	cluster.t.Helper()
	for batch, startedAt := uint64(0), time.Now(); ; {
		status := cluster.WaitForStatus(index, func(status *document.Status) bool { return status.Batch > batch || isExpected(status) })
		if time.Since(startedAt) > Timeout {
			requireStallSince(cluster.t, startedAt, status)
		}
		if isExpected(status) {
			return
		}
		batch = status.Batch
		require.LessOrEqual(cluster.t, batch, lastBatch, "member %d did not reach the expected status: status=%+v", index, status)
	}
}

// WaitForProgress returns the certificate that comes batchCount batches after the latest at the member at index.
func (cluster *Cluster) WaitForProgress(index int, batchCount uint64) *document.Certificate {
	cluster.t.Helper()
	status := cluster.WaitForStatus(index, func(*document.Status) bool { return true })
	return cluster.WaitForBatch(index, status.Batch+batchCount)
}

func (cluster *Cluster) pollUntil(isDone func(context.Context) bool) bool {
	ctx, cancel := context.WithTimeout(cluster.t.Context(), Timeout)
	defer cancel()
	return devnet.PollUntil(ctx, func() bool { return isDone(cluster.t.Context()) }) == nil
}
