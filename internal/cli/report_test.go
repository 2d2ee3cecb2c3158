//go:build cgo && unix

package cli

import (
	"fmt"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/node/nodetest"
	"laketon.example/laketon/internal/protocol/document"
)

func TestReportShowsStoppedMemberAndClockOffsetAlsoOffline(t *testing.T) {
	t.Parallel()
	cluster := nodetest.CreateCluster(t, 4, nodetest.GetSealingParameters())
	command := "laketon report --format csv --genesis " + cluster.GenesisFile
	download := "rm -f saved; " + command + " --out saved 2>warnings"
	for _, member := range cluster.Members {
		member.Environment.ObservationInterval = 3 * time.Second
		download += " --node " + member.APIURL + ","
	}
	cluster.Members[1].Environment.ReadWallClock = func() time.Time { return time.Now().Add(550 * time.Millisecond) }
	cluster.StartAll()
	cluster.StopMember(3)
	from := time.Now()
	download += fmt.Sprintf(" --from %s || true", document.FormatTime(from.UnixMilli()))

	expected := regexp.MustCompile(`\n1,member-001,100,[1-9][0-9.]+,[1-9]\d\d[.,].*,none,\d+,\d+\n.*\n3,member-003,0,[0-9.]+,unknown,[^,]+,unknown,unknown,\d+,0\n`)
	directory, fileCount, actual := t.TempDir(), 0, ""
	defer func() { t.Log(actual) }()
	cluster.WaitForStatus(0, func(*document.Status) bool {
		if paths, _ := filepath.Glob(filepath.Join(cluster.Members[0].DataDirectory, "observations", "*.observation")); len(paths) > fileCount {
			fileCount, actual = len(paths), runShell(t, directory, download)
		}
		return expected.MatchString(actual)
	})
	require.Equal(t, actual, runShell(t, directory, command+" saved saved"))
	require.Equal(t, runShell(t, directory, command+" --out merged --node "+cluster.Members[0].APIURL+" saved"), runShell(t, directory, command+" merged"))
	require.Contains(t, runShell(t, directory, "cat warnings"), cluster.Members[3].APIURL)
}
