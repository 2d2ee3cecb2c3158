package node_test

import (
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/node/nodetest"
	"laketon.example/laketon/internal/signer"
)

// hookedFile calls beforeSync before each sync.
type hookedFile struct {
	signer.File
	beforeSync func() error
}

func (file hookedFile) Sync() error {
	if err := file.beforeSync(); err != nil {
		return err
	}
	return file.File.Sync()
}

// setVoteLogHook applies beforeSync to one copy of the vote log.
func setVoteLogHook(member *nodetest.Member, beforeSync func() error) {
	member.Environment.OpenVoteLog = func(path string) (signer.File, error) {
		file, err := signer.OpenLogFile(path)
		if path == member.Config.VoteLogFile {
			file = hookedFile{file, beforeSync}
		}
		return file, err
	}
}

func TestNodeResumesOnceItsVoteLogHasSpace(t *testing.T) {
	t.Parallel()
	cluster := nodetest.CreateCluster(t, 4, nodetest.GetParameters())
	var isFull atomic.Bool
	setVoteLogHook(cluster.Members[0], func() error {
		if isFull.Load() {
			return syscall.ENOSPC
		}
		return nil
	})
	cluster.StartAll()
	cluster.StopMember(3)
	isFull.Store(true)
	requireNotReady(t, cluster, 0, "vote_log_full")
	isFull.Store(false)
	cluster.WaitForProgress(0, 3)
	cluster.WaitForStatus(0, isVoting)
}

func TestObsoleteVotesAreNotLogged(t *testing.T) {
	t.Parallel()
	const missedBatchCount = 30
	cluster := nodetest.CreateCluster(t, 4, nodetest.GetParameters())
	var isBlocked atomic.Bool
	var syncCount atomic.Int64
	setVoteLogHook(cluster.Members[0], func() error {
		for syncCount.Add(1); isBlocked.Load() && t.Context().Err() == nil; {
			time.Sleep(time.Millisecond)
		}
		return nil
	})
	cluster.StartAll()
	isBlocked.Store(true)
	cluster.WaitForProgress(1, missedBatchCount)
	cluster.StopMember(3)
	syncCount.Store(0)
	isBlocked.Store(false)
	cluster.WaitForProgress(1, 2)
	// Each missed batch has queued two votes.
	require.Less(t, syncCount.Load(), int64(missedBatchCount))
}

func TestStartOnFullDiskWaitsForSpace(t *testing.T) {
	t.Parallel()
	cluster := nodetest.CreateCluster(t, 4, nodetest.GetParameters())
	var openCount atomic.Int32
	cluster.Members[0].Environment.OpenVoteLog = func(path string) (signer.File, error) {
		// The first attempt has created one copy of the log by then.
		if count := openCount.Add(1); count == 2 || count == 3 {
			return nil, syscall.ENOSPC
		}
		return signer.OpenLogFile(path)
	}
	cluster.StartAll()
	cluster.StopMember(3)
	cluster.WaitForProgress(0, 3)
}
