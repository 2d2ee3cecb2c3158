package tracelog

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLogIsBoundedAndSurvivesDamage(t *testing.T) {
	const maxFileSize = 200
	directory := t.TempDir()
	buildLine := func(batch uint64) []byte { return fmt.Appendf(nil, `{"batch":%d}`, batch) }
	reopenLog := func() *Log { return Open(directory, maxFileSize, func(uint64) {}) }
	log := reopenLog()
	for batch := range uint64(100) {
		require.NoError(t, log.AppendLine(batch, buildLine(batch)))
	}
	for fileIndex := range FileNames {
		file, err := os.Stat(log.getPath(fileIndex))
		require.NoError(t, err)
		require.LessOrEqual(t, file.Size(), int64(maxFileSize))
		if fileIndex == 0 {
			require.NoError(t, os.Truncate(log.getPath(0), file.Size()-3))
		}
	}
	require.NoError(t, reopenLog().AppendLine(100, buildLine(100)))
	log = reopenLog()
	for batch, expected := range map[uint64][]byte{1: nil, 86: buildLine(86), 99: nil, 100: buildLine(100)} {
		require.Equal(t, expected, log.ReadLine(batch), "batch=%d", batch)
	}

	require.NoError(t, os.Remove(log.getPath(0)))
	require.NoError(t, log.AppendLine(101, buildLine(101)))
	require.Equal(t, buildLine(101), log.ReadLine(101))
}
