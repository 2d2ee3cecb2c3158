package gateway_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/gateway"
	"laketon.example/laketon/internal/gateway/reader"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/slowtest"
	"laketon.example/laketon/internal/storage/diskfault"
	"laketon.example/laketon/internal/storage/statefile"
)

var historyCount = flag.Uint64("histories", 3, "number of seeds in TestRandomFaultsLoseAndRepeatNoEntry")

// replaceDisk restarts the gateway on directory. Its application then posts all its entries again, in order.
func (f *firm) replaceDisk(directory string) {
	f.Helper()
	f.stopGateway()
	f.config.DataDirectory = directory
	f.startAndWait(f)
	if len(f.acknowledged) > 0 {
		_, problem := f.postEntries(f.acknowledged...)
		require.Empty(f, problem)
	}
}

func TestRandomFaultsLoseAndRepeatNoEntry(t *testing.T) {
	slowtest.SkipIfShort(t)
	for seed := range *historyCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			runCluster(t, clusterOptions{memberCount: 4, seed: seed}, func(c *cluster) {
				random := rand.New(rand.NewPCG(seed, 2))
				c.corruptMembers("censoring", "censoring", "false_pruning")
				c.startAndWait(c.firms...)
				oldDisks := make([][]string, len(c.firms))
				for range 12 {
					f := c.firms[random.IntN(3)]
					require.Empty(c, f.postNewEntries(2, 10))
					oldDisks[f.member] = append(oldDisks[f.member], f.copyDisk())
					c.postForPeriods(1 + random.IntN(2))
					time.Sleep(time.Duration(random.Int64N(int64(period))))
					switch disks := oldDisks[f.member]; random.IntN(4) {
					case 0:
						f.replaceDisk(c.TempDir())
					case 1:
						f.replaceDisk(disks[random.IntN(len(disks))])
					case 2:
						f.stopGateway()
						c.startAndWait(f)
					default:
						for _, f := range c.firms {
							f.stopGateway()
						}
						c.startAndWait(c.firms...)
					}
				}
				c.checkStreams()
			})
		})
	}
}

func TestFenceDecidesRunOfLostDiskBeforeNewEntries(t *testing.T) {
	runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		f := c.firms[1]
		c.startAndWait(c.firms...)
		require.Empty(c, f.postNewEntries(3, 10))
		require.NoError(c, c.chain.latest.WaitForValue(c.Context(), c.chain.latest.GetValue()+1))
		time.Sleep(period / 2)
		f.stopGateway()
		f.config.DataDirectory = c.TempDir()
		f.startGateway()
		var answer document.EntriesResponse
		c.waitUntil("the gateway accepts the repeated entries", func() bool {
			answer, _ = f.postEntries(f.acknowledged...)
			return len(answer.Entries) > 0
		})
		require.Equal(c, document.EntryFinal, answer.Entries[2].Status)
		c.checkStreams()
	})
}

func TestEmptyDiskStartsFromSealedStateAndRefusesExpiredKeys(t *testing.T) {
	runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		f := c.firms[1]
		c.corruptMembers("corrupt_answers")
		f.config.ReplayBatchCount = 4
		c.startAndWait(c.firms...)
		firstAttemptBatch := f.getStatus().AppliedBatch
		c.postForPeriods(14)
		c.checkStreams()
		f.stopGateway()
		f.config.DataDirectory = c.TempDir()
		c.startAndWait(f)
		status := f.getStatus()
		require.Greater(c, status.FirstBatch, firstAttemptBatch)
		require.Equal(c, status.FirstBatch, status.KeyFloorBatch)
		repeated := document.Encode(&document.EntriesRequest{Entries: f.acknowledged[:1], FirstAttemptBatch: &firstAttemptBatch})
		require.Equal(c, document.ProblemKeyExpired, f.callAPI(http.MethodPost, "/v1/entries", repeated, nil))
		_, problem := f.postEntries(f.acknowledged[0])
		require.Equal(c, document.ProblemKeyExpired, problem, "a retry without first_attempt_batch must not become a duplicate")
		f.firstAttemptBatch = &status.AppliedBatch
		answer, _ := f.postEntries(f.acknowledged[len(f.acknowledged)-1])
		require.Equal(c, document.EntryFinal, answer.Entries[0].Status)
		require.Equal(c, document.ProblemBatchPruned, f.callAPI(http.MethodGet, "/v1/stream?from_batch=1", nil, nil))
		c.postForPeriods(2)
		f.checkProofs(c.checkStreams()[status.FirstBatch-1:])

		f.stopGateway()
		f.config.DataDirectory, f.config.ReplayBatchCount = c.TempDir(), gateway.DefaultRetainedBatchCount
		c.startAndWait(f)
		require.Equal(c, uint64(1), f.getStatus().FirstBatch)
		require.Empty(c, f.callAPI(http.MethodPost, "/v1/entries", repeated, &answer))
		require.Equal(c, document.EntryFinal, answer.Entries[0].Status)
	})
}

func TestOldDiskBeyondRetentionRequiresDiscardPending(t *testing.T) {
	runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		for _, f := range c.firms {
			f.config.RetainedBatchCount = 12
		}
		f := c.firms[1]
		c.startAndWait(c.firms...)
		require.Empty(c, f.postNewEntries(1, 10))
		oldDisk := f.copyDisk()
		c.postForPeriods(24)
		require.Equal(c, f.getFirstBatch()+11, f.getStatus().AppliedBatch)
		f.stopGateway()
		f.config.DataDirectory = oldDisk
		f.startGateway()
		require.ErrorIs(c, f.waitForExit(), reader.ErrUndecidedEntries)

		discarded := make(chan string, 10)
		f.config.DiscardPending = func(key string) { discarded <- key }
		c.startAndWait(f)
		require.Len(c, discarded, 1)
		require.Equal(c, f.acknowledged[0].Key, <-discarded)
		f.stopGateway()
		f.config.DiscardPending = nil
		c.startAndWait(f)
		c.waitUntil("the skipped keys are older than the retention", func() bool { return f.getStatus().AppliedBatch >= f.getStatus().KeyFloorBatch+12 })
		require.Equal(c, document.ProblemKeyExpired, f.postNewEntries(1, 10), "a retry can come at any time")
		f.firstAttemptBatch = new(f.getStatus().AppliedBatch)
		require.Empty(c, f.postNewEntries(1, 10))
		var actual []document.StreamEntry
		for _, batch := range f.readStream("", c.chain.latest.GetValue()+3) {
			actual = append(actual, batch.entries...)
		}
		require.Len(c, actual, 1)
		require.Equal(c, uint64(len(f.acknowledged)-1), actual[0].Sequence)
	})
}

func TestFullDiskRefusesAtOnceAndLosesNothing(t *testing.T) {
	runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		var failing atomic.Value
		f := c.firms[1]
		f.config.Testing.FaultHook = func(operation diskfault.Operation, _ string) error {
			if failing.Load() == operation {
				return syscall.ENOSPC
			}
			return nil
		}
		c.startAndWait(c.firms...)
		for _, operation := range []diskfault.Operation{diskfault.OperationWrite, diskfault.OperationSync} {
			c.postForPeriods(2)
			failing.Store(operation)
			startTime := time.Now()
			_, problem := f.postEntries(document.PostedEntry{Key: "refused", Data: make([]byte, 500)})
			require.Equal(c, document.ProblemOverloaded, problem)
			require.Less(c, time.Since(startTime), period/10)
			time.Sleep(6 * period)
			failing.Store(diskfault.Operation(""))
		}
		f.stopGateway()
		c.startAndWait(f)
		c.checkStreams()
	})
}

func TestRefuseDataDirectoryOfAnotherGateway(t *testing.T) {
	runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		owner, other := c.firms[0], c.firms[1]
		c.startAndWait(owner, c.firms[2], c.firms[3])
		other.config.DataDirectory = owner.config.DataDirectory
		other.startGateway()
		require.ErrorIs(c, other.waitForExit(), statefile.ErrLocked)
		owner.stopGateway()
		other.startGateway()
		require.ErrorIs(c, other.waitForExit(), gateway.ErrForeignDirectory)
	})
}
