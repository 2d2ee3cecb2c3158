package remote_test

import (
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/node/nodetest"
	"laketon.example/laketon/internal/storage/archive"
)

func TestStartRestoresOverflowLogWithoutPeers(t *testing.T) {
	t.Parallel()
	f := createFixture(t, nodetest.GetParameters())
	var isFull atomic.Bool
	f.createSigner(0).startProcess()
	f.Members[0].InjectFullDisk(&isFull)
	f.StartAll()
	f.WaitForProgress(0, 2)
	isFull.Store(true)
	deliveredBatch := f.WaitForProgress(0, 20).Batch
	for index := range f.Members {
		f.StopMember(index)
	}
	isFull.Store(false)
	f.StartMember(0)
	f.WaitForBatch(0, deliveredBatch)
	f.StopMember(0)
	stored, err := archive.Open(filepath.Join(f.Members[0].DataDirectory, archive.DirectoryName), archive.Options{ReadOnly: true})
	require.NoError(t, err)
	defer func() { _ = stored.Close() }()
	require.NoError(t, stored.CheckRange(deliveredBatch-20, deliveredBatch))
}
