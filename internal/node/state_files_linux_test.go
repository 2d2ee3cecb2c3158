package node_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/node/nodetest"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/storage/handoverlog"
	"laketon.example/laketon/internal/storage/statefile/statefiletest"
	"laketon.example/laketon/internal/storage/tracelog"
)

// listStateFiles returns the restart marker of member, and the files that its node has written. It omits the empty lock files.
func listStateFiles(t *testing.T, cluster *nodetest.Cluster, index int) []string {
	member := cluster.Members[index]
	paths, err := filepath.Glob(member.Config.VoteLogFile[:len(member.Config.VoteLogFile)-len("log")] + "*")
	require.NoError(t, err)
	paths = append(paths, filepath.Join(filepath.Dir(member.Config.VoteLogFile), handoverlog.SetNumberFileName),
		signer.GetMarkerPath(cluster.Trust.GetVerifier(0).MemberSet.Members[index].OwnerKey))
	require.NoError(t, filepath.WalkDir(member.Config.DataDirectory, func(path string, entry fs.DirEntry, err error) error {
		// Traces are diagnostics, which no node restores, and only a late batch creates their file.
		if err == nil && !entry.IsDir() && filepath.Ext(path) != ".tmp" && !slices.Contains(tracelog.FileNames[:], entry.Name()) {
			paths = append(paths, path)
		}
		return err
	}))
	return slices.DeleteFunc(paths, isMissingOrEmpty)
}

func isMissingOrEmpty(path string) bool {
	information, err := os.Stat(path)
	return err != nil || information.Size() == 0
}

// Three of four members are a bare quorum, which resumes only with confirmed vote logs and the handover.
func TestBareQuorumRestartsAfterLossOfEveryStateFile(t *testing.T) {
	t.Parallel()
	statefiletest.RunLosses(t, func(t *testing.T, loseFile func(string)) {
		cluster := nodetest.StartCluster(t, 4, nodetest.GetParameters())
		completeHandover(t, cluster)
		batch := cluster.WaitForProgress(0, 8).Batch
		var paths []string
		for index := range cluster.Members {
			cluster.WaitForBatch(index, batch)
			paths = append(paths, listStateFiles(t, cluster, index)...)
		}
		for _, path := range paths {
			loseFile(path)
		}
		require.EventuallyWithT(t, func(t *assert.CollectT) {
			for _, path := range paths {
				switch {
				case strings.HasPrefix(filepath.Base(path), "received."): // Its entries move to the evidence table.
				case filepath.Base(filepath.Dir(path)) == "rounds": // No process holds a second copy of old round certificates.
					assert.FileExists(t, path)
				default:
					assert.False(t, isMissingOrEmpty(path), "path=%s is not restored", path)
				}
			}
		}, 20*time.Second, 100*time.Millisecond)
		cluster.WaitForProgress(0, 4)
		for index := range cluster.Members {
			cluster.StopMember(index)
		}
		for index := range 3 {
			cluster.StartMember(index)
		}
		cluster.WaitForProgress(0, 3)
	})
}
