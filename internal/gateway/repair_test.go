package gateway_test

import (
	"bufio"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/slowtest"
)

func TestReplayGetsCertificatesThatNodeHasPruned(t *testing.T) {
	runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		f := c.firms[1]
		c.corruptMembers("corrupt_answers", "false_pruning")
		c.startAndWait(c.firms...)
		require.Empty(c, f.postNewEntries(1, 10))
		oldDisk := f.copyDisk()
		c.postForPeriods(16)
		firstBatch := c.chain.latest.GetValue()
		f.firstNodeBatch.Store(firstBatch)
		f.replaceDisk(oldDisk)
		require.Equal(c, uint64(1), f.getFirstBatch())
		f.checkProofs(c.checkStreams())

		for _, pruning := range c.firms {
			pruning.firstNodeBatch.Store(firstBatch)
			pruning.stopGateway()
			pruning.removeDirectory("certificates")
		}
		f.config.DataDirectory = c.TempDir()
		c.startAndWait(c.firms...)
		require.GreaterOrEqual(c, f.getFirstBatch(), firstBatch)
		f.firstAttemptBatch = new(f.getStatus().AppliedBatch + 1)
		c.postForPeriods(2)
		c.checkStreams()
	})
}

// canStream reports whether one connection gets the stream from batch 1 to lastBatch.
func (f *firm) canStream(lastBatch uint64) bool {
	response, err := f.client.Do(f.buildRequest(http.MethodGet, "/v1/stream?from_batch=1", nil))
	if err != nil {
		return false // The gateway aborts the connection at a damaged batch.
	}
	defer func() { _ = response.Body.Close() }()
	require.Contains(f, []int{http.StatusOK, http.StatusServiceUnavailable}, response.StatusCode)
	for lines := bufio.NewScanner(response.Body); lines.Scan(); {
		if strings.HasPrefix(lines.Text(), fmt.Sprintf(`{"type":%q,"batch":%d,`, document.TypeStreamBatch, lastBatch)) {
			return true
		}
	}
	return false
}

func TestDamagedBatchesAreRepairedFromPeers(t *testing.T) {
	runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		f := c.firms[1]
		f.config.Testing.SegmentSize = 4 << 10
		c.corruptMembers("corrupt_answers", "too_few_storers", "wrong_parity")
		c.startAndWait(c.firms...)
		c.postForPeriods(24)
		f.stopGateway()
		for _, name := range []string{"batches", "shards"} {
			paths, err := filepath.Glob(filepath.Join(f.config.DataDirectory, name, "*.segment"))
			require.NoError(c, err)
			require.Greater(c, len(paths), 2)
			for index, path := range paths {
				content, err := os.ReadFile(path)
				require.NoError(c, err)
				content[index*len(content)/len(paths)] ^= 1
				require.NoError(c, os.WriteFile(path, content, 0o600))
			}
			require.NoError(c, os.Remove(paths[1]))
		}
		c.startAndWait(f)
		lastBatch := f.getStatus().AppliedBatch
		require.False(c, f.canStream(lastBatch))
		c.waitUntil("the stream is complete", func() bool { return f.canStream(lastBatch) })
		f.stopGateway()
		c.startAndWait(f)
		f.checkProofs(c.checkStreams())
	})
}

func TestGatewayFetchesPrunedCertificatesFasterThanPeersMayAskItsNode(t *testing.T) {
	slowtest.SkipIfShort(t)
	const batchCount, peerRequestsPerSecond = 200, 50
	runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		f := c.firms[3]
		c.startAndWait(c.firms...)
		f.stopGateway()
		time.Sleep(batchCount * period)
		f.firstNodeBatch.Store(c.chain.latest.GetValue())
		startedAt := time.Now()
		c.startAndWait(f)
		require.Less(c, time.Since(startedAt), batchCount*time.Second/peerRequestsPerSecond)
	})
}
