package cli

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/devnet"
	"laketon.example/laketon/internal/slowtest"
)

var hexValue = regexp.MustCompile(`"[0-9a-f]{64,}"`)

// saveAsWindowsEditor rewrites the file at path with a byte order mark, CRLF and upper-case hex.
func saveAsWindowsEditor(t *testing.T, path string) {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	text := hexValue.ReplaceAllStringFunc(string(content), strings.ToUpper)
	require.NoError(t, os.WriteFile(path, []byte("\ufeff"+strings.ReplaceAll(text, "\n", "\r\n")), 0o600))
}

func getCommandOutput(t require.TestingT, arguments ...string) string {
	output, err := exec.Command("laketon", arguments...).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return string(output)
}

func TestSetUpWithHostNamesEditedFilesAndMarkupInNames(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	names := []string{"<script>", "=1+1", `x" level=ERROR msg="`, "%s%d $(id)"}
	addresses, err := devnet.AssignLoopbackAddresses(len(names), 0)
	require.NoError(t, err)
	directory := t.TempDir()
	getPath := func(index int, name string) string { return filepath.Join(directory, strconv.Itoa(index), name) }
	var memberFiles []string
	for index, name := range names {
		_, port, _ := net.SplitHostPort(addresses[index].Peer)
		output := getCommandOutput(t, "keygen", "--dir", getPath(index, ""), "--name", name, "--address", "localhost:"+port, "--listen", addresses[index].Peer)
		assert.Contains(t, output, strconv.Quote(name))
		memberFiles = append(memberFiles, getPath(index, "member.json"))
	}
	for index := range names {
		saveAsWindowsEditor(t, memberFiles[index])
		getCommandOutput(t, append([]string{"genesis", "--start-time", "2026-01-01T00:00:00Z", "--period", "100ms", "--max-time-error", "2s", "--out", getPath(index, "genesis.json")}, memberFiles...)...)
		for _, name := range []string{"genesis.json", "config.toml", "online-keys.json", "api-token"} {
			saveAsWindowsEditor(t, getPath(index, name))
		}
		process, err := devnet.StartProcess([]string{"laketon", "run", "--config", getPath(index, "config.toml")}, nil, getPath(index, "log"))
		require.NoError(t, err)
		t.Cleanup(func() { process.Terminate(clusterTimeout) })
	}

	clientFlags := []string{"--node", "http://" + addresses[0].API, "--genesis", getPath(0, "genesis.json")}
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		output := getCommandOutput(t, append([]string{"watch", "--count", "10"}, clientFlags...)...)
		assert.Regexp(t, `leader \d `+regexp.QuoteMeta(fmt.Sprintf("%q", names[2])), output)
		assert.NotContains(t, output, "%!")
	}, clusterTimeout, 50*time.Millisecond)

	log, err := os.ReadFile(getPath(0, "log"))
	require.NoError(t, err)
	assert.Contains(t, string(log), `msg="node is voting"`)
	assert.Regexp(t, `^(time=\S+ level=(INFO|WARN) msg="[^"]*"( \w+=([^ "\n]+|"([^"\\]|\\.)*"))*\n)+$`, string(log))
}
