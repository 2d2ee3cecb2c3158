package api

import (
	"bytes"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRefusalLogCountsOmittedLines(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var output bytes.Buffer
		log := newRefusalLog(slog.New(slog.NewTextHandler(&output, nil)), slog.LevelInfo, "refused")
		for range refusalLineBurst + 7 {
			log.writeLine(func() []any { return []any{"status", 503} })
		}
		time.Sleep(2 * time.Second)
		synctest.Wait()
		log.writeLine(func() []any { return []any{"status", 400} })
		require.Equal(t, refusalLineBurst, strings.Count(output.String(), "status=503"))
		require.Regexp(t, `omitted_count=7\n.*status=400\n$`, output.String())
	})
}
