// This file has made the sample beside it, as a part of internal/gateway at commit a5c6ce3f:
//
//	SAMPLE_DIRECTORY=/absolute/path go test ./internal/gateway -run GenerateSample
package gateway_test

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/protocol/document"
)

func TestGenerateSample(t *testing.T) {
	runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		f, outputDirectory := c.firms[1], os.Getenv("SAMPLE_DIRECTORY")
		setConnected := f.interceptDials()
		f.config.Testing.SegmentSize = 1 << 10
		c.startAndWait(c.firms...)
		c.postForPeriods(10)
		c.checkStreams()

		// The directory gets a damaged batch, and its repair.
		paths, err := filepath.Glob(filepath.Join(f.config.DataDirectory, "batches", "*"))
		require.NoError(c, err)
		content, err := os.ReadFile(paths[1])
		require.NoError(c, err)
		content[bytes.Index(content, []byte(`"key\`))] ^= 1
		require.NoError(c, os.WriteFile(paths[1], content, 0o600))
		c.waitUntil("the batch is repaired", func() bool { return f.canStream(f.getStatus().AppliedBatch) })

		setConnected(false)
		for range 10 {
			require.Empty(c, f.postNewEntries(3, 40))
		}
		time.Sleep(period)
		require.NoError(c, os.CopyFS(filepath.Join(outputDirectory, "data_dir"), os.DirFS(f.copyDisk())))
		sample := struct {
			Status       document.GatewayStatus
			Certificates [][]byte
			Acknowledged [][]document.PostedEntry
			Batches      []document.StreamBatch
		}{Status: f.getStatus()}
		for _, certificate := range c.chain.certificates {
			sample.Certificates = append(sample.Certificates, codec.Encode(certificate))
		}
		for _, other := range c.firms {
			sample.Acknowledged = append(sample.Acknowledged, other.acknowledged)
		}
		for _, batch := range f.readStream("from_batch=1", sample.Status.AppliedBatch) {
			sample.Batches = append(sample.Batches, batch.StreamBatch)
		}
		encoded, err := json.Marshal(sample)
		require.NoError(c, err)
		require.NoError(c, os.WriteFile(filepath.Join(outputDirectory, "sample.json"), encoded, 0o644))
	})
}
