package queue_test

import (
	"fmt"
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

func TestRequestIDStandsForItsEntriesUntilTheyAreDiscarded(t *testing.T) {
	for name, discardEntries := range map[string]func(*queue.Queue) error{
		"end of a generation": func(opened *queue.Queue) error { opened.DiscardPending(); return nil },
		"skip of the stream":  func(opened *queue.Queue) error { return opened.SkipToCursor(9, entry.Cursor{NextSequence: 5}) },
	} {
		t.Run(name, func(t *testing.T) {
			opened := openQueue(t, queue.Options{Directory: t.TempDir(), InMemory: true})
			submitEntry := func(id, after, key, data string) error {
				submission := queue.Submission{Entries: []entry.Entry{newEntry(key, data)}, FirstAttemptBatch: new(uint64(10)), ID: id, After: after}
				return opened.SubmitEntries(t.Context(), submission)
			}
			require.ErrorIs(t, submitEntry("second", "first", "b", ""), queue.ErrUnknownPredecessor)
			require.NoError(t, submitEntry("first", "", "a", ""))
			require.ErrorIs(t, submitEntry("refused", "first", "a", "other"), queue.ErrKeyConflict)
			for _, after := range []string{"second", "refused"} {
				require.ErrorIs(t, submitEntry("", after, "c", ""), queue.ErrUnknownPredecessor)
			}
			require.NoError(t, submitEntry("second", "first", "b", ""))
			require.NoError(t, discardEntries(opened))
			require.ErrorIs(t, submitEntry("", "second", "c", ""), queue.ErrUnknownPredecessor)
		})
	}
}

func TestOnlyTheLatestRequestIDsAreRemembered(t *testing.T) {
	const maxRequestIDCount = 1 << 14
	opened, entries := openQueue(t, queue.Options{Directory: t.TempDir(), InMemory: true}), []entry.Entry{newEntry("a", "")}
	for index := range maxRequestIDCount + 1 {
		require.NoError(t, opened.SubmitEntries(t.Context(), queue.Submission{Entries: entries, ID: fmt.Sprint(index)}))
	}
	require.ErrorIs(t, opened.SubmitEntries(t.Context(), queue.Submission{Entries: entries, After: "0"}), queue.ErrUnknownPredecessor)
	require.NoError(t, opened.SubmitEntries(t.Context(), queue.Submission{Entries: entries, After: "1"}))
}
