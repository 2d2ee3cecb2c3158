package gateway_test

import (
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/gateway/queue"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/slowtest"
	"laketon.example/laketon/internal/storage/diskfault"
)

// listFilesByKind returns the sorted paths in the data directory, by their directory and extension, or by their name at the top level.
func (f *firm) listFilesByKind() map[string][]string {
	synctest.Wait()
	pathsByKind := map[string][]string{}
	require.NoError(f, fs.WalkDir(os.DirFS(f.config.DataDirectory), ".", func(name string, file fs.DirEntry, err error) error {
		if err == nil && !file.IsDir() {
			pathsByKind[getFileKind(name)] = append(pathsByKind[getFileKind(name)], filepath.Join(f.config.DataDirectory, name))
		}
		return err
	}))
	return pathsByKind
}

func getFileKind(name string) string {
	if directory := filepath.Dir(name); directory != "." {
		return directory + "/*" + filepath.Ext(name)
	}
	return name
}

func editFile(path string, edit func(content []byte) []byte) error {
	content, err := os.ReadFile(path)
	if err != nil || len(content) == 0 {
		return err
	}
	return os.WriteFile(path, edit(content), 0o600)
}

var fileFaults = map[string]func(path string) error{
	"damage": func(path string) error {
		return editFile(path, func(content []byte) []byte { content[len(content)*2/5] ^= 1; return content })
	},
	"truncate": func(path string) error {
		return editFile(path, func(content []byte) []byte { return content[:len(content)/2] })
	},
	"delete":    os.Remove,
	"fail_sync": nil,
}

// faultyFirm is a firm whose files are changed between its acknowledgements.
type faultyFirm struct {
	*firm
	setConnected func(bool)
	// failingKind holds the kind of file whose syncs fail.
	failingKind atomic.Value
}

func (c *cluster) startFaultyFirm() *faultyFirm {
	f := &faultyFirm{firm: c.firms[1], setConnected: c.firms[1].interceptDials()}
	f.config.Testing.SegmentSize = 200
	f.config.Testing.FaultHook = func(operation diskfault.Operation, path string) error {
		if name, _ := filepath.Rel(f.config.DataDirectory, path); operation == diskfault.OperationSync && f.failingKind.Load() == getFileKind(name) {
			return syscall.EIO
		}
		return nil
	}
	c.startAndWait(c.firms...)
	for range 4 {
		require.Empty(c, f.postNewEntries(3, 10))
		f.waitForEmptyQueue()
	}
	return f
}

func (f *firm) waitForEmptyQueue() {
	f.Helper()
	f.waitUntil("no entry is pending", func() bool { return f.isReady() && f.getStatus().PendingCount == 0 })
}

// acknowledgeOffline posts entries that stay pending and fill several segments, and returns the index of the first.
func (f *faultyFirm) acknowledgeOffline() (firstIndex int) {
	f.setConnected(false)
	f.firstAttemptBatch, firstIndex = new(f.getStatus().AppliedBatch+1), len(f.acknowledged)
	for range 6 {
		require.Empty(f, f.postNewEntries(2, 30))
	}
	return firstIndex
}

// waitForStart returns the error with which the gateway exits, or nil once it is ready.
func (f *firm) waitForStart() (err error) {
	f.waitUntil("the gateway is ready or has exited", func() bool {
		synctest.Wait()
		select {
		case err = <-f.exited:
			f.stopRun = nil
			return true
		default:
			return f.isReady()
		}
	})
	return err
}

// recoverMissingEntries follows the documented procedure after a loss among the entries from firstIndex on.
func (f *faultyFirm) recoverMissingEntries(firstIndex int) {
	f.startGateway()
	require.ErrorIs(f, f.waitForStart(), queue.ErrMissingEntries, "the loss is reported until it is confirmed")
	var discarded []string
	f.config.DiscardPending = func(key string) { discarded = append(discarded, key) }
	f.startAndWait(f.firm)
	f.stopGateway()
	f.config.DiscardPending = nil
	f.startAndWait(f.firm)
	f.waitForEmptyQueue()
	answer, problem := f.postEntries(f.acknowledged[firstIndex:]...)
	require.Empty(f, problem)
	for _, state := range answer.Entries {
		require.False(f, state.Status == document.EntryFinal && slices.Contains(discarded, state.Key), "key=%s was discarded", state.Key)
	}
}

// checkRetries requires that a retry of each final entry is recognized or refused.
func (f *firm) checkRetries() {
	for _, firstAttemptBatch := range []*uint64{nil, new(uint64(1))} {
		f.firstAttemptBatch = firstAttemptBatch
		for index := 0; index < len(f.acknowledged); index += 3 {
			if answer, problem := f.postEntries(f.acknowledged[index]); problem != document.ProblemKeyExpired {
				require.Empty(f, problem)
				require.Equal(f, document.EntryFinal, answer.Entries[0].Status)
			}
		}
	}
}

// runFault applies changeFile, or failing syncs if that is nil, to the oldest or the newest file of kind.
func (f *faultyFirm) runFault(kind string, isOldest, isRunning bool, changeFile func(string) error) (isLossReported bool) {
	f.Logf("kind=%s isOldest=%t", kind, isOldest)
	firstIndex := f.acknowledgeOffline()
	if !isRunning {
		f.stopGateway()
	}
	paths := f.listFilesByKind()[kind]
	if changeFile == nil {
		f.failingKind.Store(kind)
		if kind == "repairs/*" {
			require.NoError(f, os.Remove(paths[0])) // The next read of its batch causes a write.
		}
	} else if len(paths) > 0 && isOldest {
		require.NoError(f, changeFile(paths[0]))
	} else if len(paths) > 0 {
		require.NoError(f, changeFile(paths[len(paths)-1]))
	}
	if changeFile == nil {
		if f.setConnected(true); !isRunning {
			f.startGateway()
		}
		time.Sleep(4 * period)
	}
	if f.stopRun != nil {
		// After a refusal, the entry may still become final.
		if problem := f.postNewEntries(1, 30); changeFile == nil && (kind == "pending/*.segment" || kind == "acknowledged_serials") {
			require.Equal(f, document.ProblemOverloaded, problem)
		}
		time.Sleep(period)
		f.stopGateway()
	}
	f.failingKind.Store("")
	f.setConnected(true)
	f.startGateway()
	if err := f.waitForStart(); kind == "identity" && err != nil {
		require.ErrorContains(f, err, paths[0])
		require.NoError(f, os.Remove(paths[0]))
		f.startAndWait(f.firm)
	} else if isLossReported = err != nil; isLossReported {
		require.ErrorIs(f, err, queue.ErrMissingEntries)
		require.Equal(f, "pending/*.segment", kind)
		f.recoverMissingEntries(firstIndex)
	}
	f.firstAttemptBatch = new(f.getStatus().AppliedBatch + 1)
	require.Empty(f, f.postNewEntries(1, 30))
	f.waitForEmptyQueue()
	if lastBatch := f.getStatus().AppliedBatch; strings.HasPrefix(kind, "batches/") || strings.HasPrefix(kind, "repairs/") {
		f.waitUntil("the stream is repaired", func() bool { return f.canStream(lastBatch) })
	}
	f.checkRetries()
	require.EqualValues(f, 1, f.getStatus().KeyFloorBatch, "batches/ has every key")
	return isLossReported
}

// The application posts an entry again only after a reported loss, so checkStreams finds each silent loss, reordering or repetition.
func TestFaultOfEachFileLosesAndRepeatsNoEntrySilently(t *testing.T) {
	slowtest.SkipIfShort(t)
	for name, changeFile := range fileFaults {
		for state, isRunning := range map[string]bool{"running": true, "stopped": false} {
			t.Run(name+"/"+state, func(t *testing.T) {
				runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
					f := c.startFaultyFirm()
					require.NoError(c, fileFaults["damage"](f.listFilesByKind()["batches/*.segment"][1]))
					c.waitUntil("a batch is repaired", func() bool { return len(f.listFilesByKind()["repairs/*"]) > 0 })
					c.waitUntil("a batch is led and certificates are stored", func() bool {
						return len(f.listFilesByKind()["proposals/*.segment"]) > 0 && len(f.listFilesByKind()["certificates/*.segment"]) > 0
					})
					kinds := slices.Sorted(maps.Keys(f.listFilesByKind()))
					require.Subset(c, kinds, []string{
						"acknowledged_serials", "batches/*.segment", "earlier_gateways", "identity", "keys/*.segment", "last_pending_segment", "peer_records", "pending/*.segment", "shards/*.segment",
					})
					var isLossReported bool
					for _, kind := range kinds {
						isSegment := strings.HasSuffix(kind, ".segment")
						if isSynced := !strings.HasSuffix(kind, ".offsets") && kind != "gateway.lock"; changeFile != nil || isSynced {
							isLossReported = f.runFault(kind, false, isRunning, changeFile) || isLossReported
						}
						if changeFile != nil && isSegment {
							isLossReported = f.runFault(kind, true, isRunning, changeFile) || isLossReported
						}
					}
					// A running gateway writes lost entries again, but reads no record that could show it a changed bit.
					require.Equal(c, changeFile != nil && (!isRunning || name == "damage"), isLossReported)
					c.checkStreams()
				})
			})
		}
	}
}

// Each file of a copy that is taken while the gateway runs can be from before or after some entries became final.
func TestOnlineBackupOpensInAnyOrderOfItsFiles(t *testing.T) {
	slowtest.SkipIfShort(t)
	runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		f := c.startFaultyFirm()
		var copies []string
		for range 2 {
			f.acknowledgeOffline()
			copies = append(copies, f.copyDisk())
			f.setConnected(true)
			f.waitForEmptyQueue()
			time.Sleep(4 * period)
		}
		names := []string{"acknowledged_serials", "pending", "keys", "batches"}
		for selection := 1; selection < 1<<len(names)-1; selection++ {
			f.stopGateway()
			f.config.DataDirectory = copies[0]
			f.config.DataDirectory = f.copyDisk()
			for index, name := range names {
				if selection>>index&1 == 1 {
					path, newer := filepath.Join(f.config.DataDirectory, name), c.TempDir()
					require.NoError(c, os.CopyFS(newer, os.DirFS(copies[1])))
					require.NoError(c, os.RemoveAll(path))
					require.NoError(c, os.Rename(filepath.Join(newer, name), path))
				}
			}
			f.startGateway()
			require.NoError(c, f.waitForStart(), "selection=%04b", selection)
			require.Zero(c, f.getStatus().PendingCount)
			require.EqualValues(c, 1, f.getStatus().KeyFloorBatch)
			f.checkRetries()
		}
		c.checkStreams()
	})
}

func TestLostKeysBeforeRetentionKeepPendingEntries(t *testing.T) {
	runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		c.firms[1].config.RetainedBatchCount = 20
		f := c.startFaultyFirm()
		time.Sleep(24 * period)
		f.acknowledgeOffline()
		f.stopGateway()
		require.NoError(c, os.RemoveAll(filepath.Join(f.config.DataDirectory, "keys")))
		f.setConnected(true)
		f.startGateway()
		require.NoError(c, f.waitForStart())
		f.waitForEmptyQueue()
		f.checkRetries()
		c.checkStreams()
	})
}

func TestLostBatchesAreRepairedBeforePeersPruneThem(t *testing.T) {
	runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		f := c.startFirmWithLongestRetention()
		for _, path := range f.listFilesByKind()["batches/*.segment"][1:6] {
			require.NoError(c, os.Remove(path))
		}
		time.Sleep(40 * period)
		require.True(c, f.canStream(f.getStatus().AppliedBatch))
	})
}

func (c *cluster) startFirmWithLongestRetention() *faultyFirm {
	for _, other := range []*firm{c.firms[0], c.firms[2], c.firms[3]} {
		other.config.RetainedBatchCount = 24
	}
	return c.startFaultyFirm()
}

func TestLostKeysOfBatchesThatNobodyHasRaiseFloor(t *testing.T) {
	runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		f := c.startFirmWithLongestRetention()
		// The gateway could otherwise rebuild the batches from its own shards.
		time.Sleep(40 * period)
		f.acknowledgeOffline()
		f.stopGateway()
		require.NoError(c, os.RemoveAll(filepath.Join(f.config.DataDirectory, "keys")))
		for _, path := range f.listFilesByKind()["batches/*.segment"][1:8] {
			require.NoError(c, errors.Join(os.Remove(path), os.Remove(path+".offsets")))
		}
		f.setConnected(true)
		f.startGateway()
		require.NoError(c, f.waitForStart())
		require.Greater(c, f.getStatus().KeyFloorBatch, uint64(1))
		f.waitForEmptyQueue()
		f.checkRetries()
		answer, _ := f.postEntries(f.acknowledged[len(f.acknowledged)-12:]...)
		require.Len(c, answer.Entries, 12, "the pending entries were kept")
	})
}

func TestEachChangedByteOfIdentityStopsStart(t *testing.T) {
	runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		f := c.firms[1]
		c.startAndWait(c.firms...)
		for _, stopped := range c.firms {
			stopped.stopGateway()
		}
		path := filepath.Join(f.config.DataDirectory, "identity")
		intact, err := os.ReadFile(path)
		require.NoError(c, err)
		for offset := range intact {
			damaged := slices.Clone(intact)
			damaged[offset] ^= 1
			require.NoError(c, os.WriteFile(path, damaged, 0o600))
			f.startGateway()
			err := f.waitForExit()
			require.ErrorContains(c, err, "read "+path, "offset=%d", offset)
		}
	})
}

func TestUnreadDamagedBatchIsRepairedBeforePeersPruneIt(t *testing.T) {
	runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		f := c.startFirmWithLongestRetention()
		for _, path := range f.listFilesByKind()["batches/*.segment"][1:6] {
			require.NoError(c, fileFaults["damage"](path))
		}
		time.Sleep(40 * period)
		require.True(c, f.canStream(f.getStatus().AppliedBatch))
	})
}
