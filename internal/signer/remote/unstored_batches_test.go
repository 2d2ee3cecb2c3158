package remote_test

import (
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/knownissue"
	"laketon.example/laketon/internal/node/nodetest"
	"laketon.example/laketon/internal/replica/archive"
)

// Expected failure: a node keeps serving on a full disk, and its vote log is at the signer.
func TestKnownIssueFullDiskNodeDeliversBatchesThatItCannotExport(t *testing.T) {
	t.Parallel()
	f := createFixture(t, nodetest.GetParameters())
	var isFull atomic.Bool
	f.createSigner(0).startProcess()
	f.Members[0].InjectFullDisk(&isFull)
	f.StartAll()
	isFull.Store(true)
	delivered := f.WaitForProgress(0, 10)
	f.StopMember(0)
	stored, err := archive.Open(filepath.Join(f.Members[0].DataDirectory, archive.DirectoryName), archive.Options{ReadOnly: true})
	require.NoError(t, err)
	defer func() { _ = stored.Close() }()
	knownissue.RequireReproduced(t, stored.GetLatestBatch() < delivered.Batch)
}
