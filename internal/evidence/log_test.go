package evidence

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSlowReaderGetsEveryEntryWithABoundedCursor(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var log entryLog
	var cursor Cursor
	isRead := map[uint64]bool{}
	for step := 0; step < 100 || len(cursor.Gaps) > 0; step++ {
		for count := random.IntN(10); step < 100 && count > 0; count-- {
			log.appendEntry(entry{}, func(e *entry) bool { return isRead[e.sequence] })
		}
		remainingCount := 1 + random.IntN(3)
		log.readEntries(&cursor, func(e *entry) bool {
			isRead[e.sequence], remainingCount = true, remainingCount-1
			return remainingCount > 0
		})
		require.LessOrEqual(t, len(cursor.Gaps), maxGapCount)
	}
	require.Len(t, isRead, int(log.end))
	require.Less(t, len(log.entries), int(log.end), "obsolete entries are not removed")

	visitCount := 0
	log.readEntries(&Cursor{Gaps: []Gap{{End: log.end}, {End: log.end}}}, func(*entry) bool {
		visitCount++
		return true
	})
	require.Len(t, log.entries, visitCount, "overlapping gaps")
}
