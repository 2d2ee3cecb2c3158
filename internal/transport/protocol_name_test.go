package transport

import (
	"fmt"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// versionLog counts the lines that name both versions.
type versionLog struct{ lineCount atomic.Int32 }

func (log *versionLog) Write(line []byte) (int, error) {
	if text := string(line); strings.Contains(text, "laketon-link/3/") && strings.Contains(text, "laketon-link/4/") {
		log.lineCount.Add(1)
	}
	return len(line), nil
}

func isDialDelayed(dialer *Mesh, peer PeerID) bool {
	return time.Duration((*dialer.peers.Load())[peer].deniedUntil.Load()) >= time.Minute
}

func TestRefuseAndLogEarlierProtocolVersion(t *testing.T) {
	configs, log := createConfigs(t, 3), new(versionLog)
	configs[0].Dial, configs[0].Logger = dialUnreachable, slog.New(slog.NewTextHandler(log, nil))
	current := startNode(t, configs[0])
	for _, config := range configs[1:] {
		config.Peers = nil
		earlier := startNode(t, config)
		earlier.identity.Load().tlsConfig.NextProtos = []string{fmt.Sprintf("laketon-link/3/%x", config.NetworkID)}
		earlier.SetPeers(configs[0].Peers[:1])
		waitUntil(t, func() bool { return isDialDelayed(earlier.Mesh, 0) })
	}
	waitUntil(t, func() bool { return current.GetStatistics().HandshakesRefused >= 2 && log.lineCount.Load() > 0 })
	require.EqualValues(t, 1, log.lineCount.Load())
	require.Zero(t, current.GetStatistics().HandshakesCompleted)
}

func TestRedialRarelyAfterProtocolAlert(t *testing.T) {
	configs := createConfigs(t, 2)
	dialer := startNode(t, configs[0])
	connection, err := configs[1].Listener.Accept()
	require.NoError(t, err)
	defer func() { _ = connection.Close() }()
	_, err = connection.Write([]byte{21, 3, 3, 0, 2, 2, byte(alertNoApplicationProtocol)})
	require.NoError(t, err)
	waitUntil(t, func() bool { return isDialDelayed(dialer.Mesh, 1) })
}
