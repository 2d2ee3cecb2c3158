package gateway_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/gateway/queue"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/protocol/document"
)

// releasedSample describes a frozen data directory of member 1, which generate_test.go beside it has made.
type releasedSample struct {
	Status       document.GatewayStatus
	Certificates [][]byte
	Acknowledged [][]document.PostedEntry
	Batches      []document.StreamBatch
}

// loadReleasedSample gives a new cluster the chain, the acknowledgements and the data directory of the sample.
func (c *cluster) loadReleasedSample() (sample releasedSample, owner *firm) {
	const directory = "testdata/a5c6ce3f"
	encoded, err := os.ReadFile(filepath.Join(directory, "sample.json"))
	require.NoError(c, err)
	require.NoError(c, json.Unmarshal(encoded, &sample))
	c.chain.mutex.Lock()
	defer c.chain.mutex.Unlock()
	for _, encoded := range sample.Certificates {
		certificate := new(protocol.LeaderCertificate)
		require.NoError(c, codec.Decode(encoded, certificate))
		c.chain.certificates, c.chain.seals[certificate.Header.Batch-1] = append(c.chain.certificates, certificate), certificate.Header.EarlySeals[0]
	}
	c.chain.latest.RaiseValue(uint64(len(sample.Certificates)))
	for member, acknowledged := range sample.Acknowledged {
		c.firms[member].acknowledged = acknowledged
	}
	owner = c.firms[sample.Status.Member]
	require.NoError(c, os.CopyFS(owner.config.DataDirectory, os.DirFS(filepath.Join(directory, "data_dir"))))
	return sample, owner
}

func (f *firm) editLastPendingSegment(edit func([]byte) []byte) {
	paths := f.listFilesByKind()["pending/*.segment"]
	require.NoError(f, editFile(paths[len(paths)-1], edit))
}

func TestReleasedDirectoryOpensWhole(t *testing.T) {
	for name, tornTail := range map[string][]byte{"stopped": nil, "torn": {0, 0, 0, 60, 0, 0, 0, 0, 0}} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
				sample, f := c.loadReleasedSample()
				f.editLastPendingSegment(func(content []byte) []byte { return append(content, tornTail...) })
				f.startGateway()
				c.waitUntil("the gateway has started", func() bool { return f.getStatus().FirstBatch == 1 })
				require.Equal(c, 30, f.getStatus().PendingCount)
				require.EqualValues(c, 1, f.getStatus().KeyFloorBatch)
				for index, batch := range f.readStream("from_batch=1", sample.Status.AppliedBatch) {
					require.Equal(c, sample.Batches[index], batch.StreamBatch, "no peer is running")
				}
				c.startAndWait(c.firms[0], c.firms[2], c.firms[3])
				f.checkProofs(c.checkStreams())
				f.checkRetries()
			})
		})
	}
}

func TestDamagedLastRecordOfReleasedDirectoryIsReported(t *testing.T) {
	runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		_, f := c.loadReleasedSample()
		f.editLastPendingSegment(func(content []byte) []byte { content[len(content)-10] ^= 1; return content })
		for range 2 {
			f.startGateway()
			require.ErrorIs(c, f.waitForExit(), queue.ErrMissingEntries)
		}
	})
}
