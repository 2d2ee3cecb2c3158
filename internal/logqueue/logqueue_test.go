package logqueue

import (
	"io"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestBlockedReaderCostsOnlyCountedLines(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const queuedLineCount, droppedLineCount = 1024, 7
		reader, destination := io.Pipe()
		writer, line := NewWriter(destination, slog.NewTextHandler(destination, nil)), strings.Repeat("x", maxQueuedByteCount/queuedLineCount-1)+"\n"
		for range 1 + queuedLineCount + droppedLineCount {
			_, err := io.WriteString(writer, line)
			require.NoError(t, err)
			synctest.Wait()
		}
		startTime := time.Now()
		writer.Close()
		require.Equal(t, flushTimeout, time.Since(startTime))

		go func() {
			<-writer.flushed
			assert.NoError(t, destination.Close())
		}()
		content, err := io.ReadAll(reader)
		require.NoError(t, err)
		require.Regexp(t, `^time=\S+ level=WARN .* line_count=7\n$`, strings.TrimPrefix(string(content), strings.Repeat(line, 1+queuedLineCount)))
	})
}
