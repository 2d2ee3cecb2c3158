package transport

import (
	"fmt"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

// versionLog counts the lines that name both versions.
type versionLog struct{ lineCount atomic.Int32 }

func (log *versionLog) Write(line []byte) (int, error) {
	if text := string(line); strings.Contains(text, "laketon-link/2/") && strings.Contains(text, "laketon-link/3/") {
		log.lineCount.Add(1)
	}
	return len(line), nil
}

func TestRefuseAndLogEarlierProtocolVersion(t *testing.T) {
	configs, log := createConfigs(t, 2), new(versionLog)
	configs[0].Dial, configs[0].Logger = dialUnreachable, slog.New(slog.NewTextHandler(log, nil))
	configs[1].Peers = nil
	current, earlier := startNode(t, configs[0]), startNode(t, configs[1])
	earlier.identity.Load().tlsConfig.NextProtos = []string{fmt.Sprintf("laketon-link/2/%x", configs[1].NetworkID)}
	earlier.SetPeers(configs[0].Peers)
	waitUntil(t, func() bool { return current.GetStatistics().HandshakesRefused >= 2 && log.lineCount.Load() > 0 })
	require.EqualValues(t, 1, log.lineCount.Load())
	require.Zero(t, current.GetStatistics().HandshakesCompleted)
}
