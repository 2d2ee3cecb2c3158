package queue_test

import (
	"path/filepath"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/gateway/entry"
	"laketon.example/laketon/internal/gateway/queue"
)

func TestDiscardFailsWaitsAndSuccessorsAndKeepsFinalKeys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		options := queue.Options{Directory: t.TempDir(), InMemory: true}
		opened, final, discarded := openQueue(t, options), newEntry("final", "1"), newEntry("discarded", "2")
		snapshots, waitErrors := make(chan queue.Snapshot), make(chan error)
		go func() {
			snapshot, _ := opened.WaitForSnapshot(t.Context(), func(snapshot queue.Snapshot) bool { return len(snapshot.Pending) > 0 })
			snapshots <- snapshot
		}()
		synctest.Wait()
		require.NoError(t, opened.SubmitEntries(t.Context(), queue.Submission{Entries: []entry.Entry{final, discarded}}))
		require.Equal(t, []entry.Entry{final, discarded}, (<-snapshots).Pending)
		go func() {
			_, err := opened.WaitForFinality(t.Context(), "discarded")
			waitErrors <- err
		}()
		require.NoError(t, opened.ApplyBatch(7, []entry.Delivery{{Entry: final}}))
		synctest.Wait()
		opened.DiscardPending()
		require.ErrorIs(t, <-waitErrors, queue.ErrNotPending)
		successor := queue.Submission{Entries: []entry.Entry{newEntry("successor", "")}, After: "discarded"}
		require.ErrorIs(t, opened.SubmitEntries(t.Context(), successor), queue.ErrUnknownPredecessor)
		successor.After = "final"
		require.NoError(t, opened.SubmitEntries(t.Context(), successor))

		opened = openQueue(t, options)
		require.Empty(t, opened.GetSnapshot().Pending)
		require.NoDirExists(t, filepath.Join(options.Directory, "pending"))
		actual, err := opened.WaitForFinality(t.Context(), "final")
		require.NoError(t, err)
		require.Equal(t, queue.KeyState{Position: queue.Position{Batch: 7}, Data: queue.ComputeFingerprint([]byte("1"))}, actual)
	})
}
