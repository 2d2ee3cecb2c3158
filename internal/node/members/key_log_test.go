package members

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/membership"
	"laketon.example/laketon/internal/node/core"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/signer/remote"
)

func TestUnreadKeyFileIsNotReportedAsLackingKeys(t *testing.T) {
	var output strings.Builder
	service := &Service{logger: slog.New(slog.NewTextHandler(&output, nil)), identity: new(Identity)}
	service.reportMissingKeys(remote.ErrDisconnected)
	require.NotContains(t, output.String(), "lacks")
	service.areKeysMissing = true
	for _, err := range []error{remote.ErrDisconnected, nil, nil} {
		service.reportMissingKeys(err)
	}
	require.Equal(t, 1, strings.Count(output.String(), "could not read"))
	require.Equal(t, 1, strings.Count(output.String(), "lacks"))
}

func TestKeyFileWatchLogsErrorOfFailedRead(t *testing.T) {
	network := testnet.New(4, 1, protocol.Parameters{PeriodMillis: 500, MaxTimeErrorMillis: 250, EpochLength: 4, SealLag: 2})
	network.HandOver(testnet.Edit{Rotating: []protocol.MemberID{0}}, nil)
	retired, readErr := []Keys{localKeys{OnlineKeys: network.Keys[0]}}, remote.ErrDisconnected
	own := &Identity{trust: network.Trust, readKeys: func() ([]Keys, error) { return retired, readErr }}
	own.generations.Store(&retired)
	var output strings.Builder
	var now time.Duration
	service := &Service{
		logger: slog.New(slog.NewTextHandler(&output, nil)), trust: network.Trust, identity: own, linkKeys: retired[0], engine: core.NewEngineHandle(),
		clock:   core.NewClock(time.Now, func() time.Duration { return now }),
		manager: membership.New(membership.Config{Trust: network.Trust, Self: membership.NoMember}, protocol.Instant{}, nil),
	}
	service.watchKeyFile()
	require.Contains(t, output.String(), remote.ErrDisconnected.Error())
	require.NotContains(t, output.String(), "lacks")
	now, readErr = time.Minute, nil
	service.watchKeyFile()
	require.Contains(t, output.String(), "lacks")
}
