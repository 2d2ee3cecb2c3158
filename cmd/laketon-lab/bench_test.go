package main

import (
	"bytes"
	"encoding/json"
	"os"
	"runtime"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/measure"
	"laketon.example/laketon/internal/slowtest"
)

func TestBenchMeasuresLiveMembersAndCleansUp(t *testing.T) {
	slowtest.SkipIfShort(t)
	if runtime.GOOS != "linux" {
		t.Skip("resource use is read from /proc")
	}
	temporaryDirectory := t.TempDir()
	t.Setenv("TMPDIR", temporaryDirectory)
	var output bytes.Buffer
	root := newRootCommand()
	root.SetOut(&output)
	root.SetArgs([]string{"bench", "--members", "7", "--dead", "1", "--warmup", "1s", "--duration", "5s", "--json"})
	require.NoError(t, root.ExecuteContext(t.Context()))

	var report measure.Report
	require.NoError(t, json.Unmarshal(output.Bytes(), &report))
	assert.Equal(t, 1, report.DeadMemberCount)
	assert.Zero(t, report.LostMemberCount)
	assert.Equal(t, 6, report.ProcessCount)
	assert.Equal(t, 6*10, report.PairCount)
	assert.Positive(t, report.BatchCount)
	assert.Positive(t, report.WaitP50Millis)
	assert.Positive(t, report.EndResidentMegabytes.Mean)
	assert.Positive(t, report.LoopbackBytesPerSlot)
	remaining, err := os.ReadDir(temporaryDirectory)
	require.NoError(t, err)
	assert.Empty(t, remaining)
}
