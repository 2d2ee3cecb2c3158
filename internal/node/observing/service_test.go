package observing

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/observation"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/storage/statefile"
	"laketon.example/laketon/internal/wire"
)

func newTestConfig(t *testing.T, memberCount int) Config {
	return Config{
		Logger: slog.New(slog.DiscardHandler), Trust: testnet.New(memberCount, 1, protocol.GetDefaultParameters()).Trust, DataDirectory: t.TempDir(), Interval: time.Hour,
		ReadClock: func() protocol.Instant { return protocol.Instant{UnixNanos: time.Now().UnixNano()} },
		IsLinked:  func(protocol.MemberID) bool { return true }, SendMessage: func(*wire.Message, ...protocol.MemberID) {},
	}
}

func TestRestartLosesNoSampledInterval(t *testing.T) {
	config := newTestConfig(t, 4)
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(3 * time.Second)
		runProcess := func(duration time.Duration) {
			ctx, cancel := context.WithTimeout(t.Context(), duration)
			defer cancel()
			New(config).RunSamples(ctx)
		}
		runProcess(20*time.Minute + time.Second)
		runProcess(20*time.Minute + time.Second)
		require.Empty(t, New(config).pending)
		// This process is killed one second after the hour, before its next tick.
		go New(config).RunSamples(t.Context())
		time.Sleep(20*time.Minute - 4*time.Second)
		pending := New(config).pending
		require.Len(t, pending, 1)
		require.EqualValues(t, 359, pending[0].Members[1].Counts[observation.ColumnLinkedShare])
	})
}

func TestDeletedSamplesFileIsRestored(t *testing.T) {
	config := newTestConfig(t, 4)
	// The first process writes the file, and the second only reads it.
	for processIndex := range 2 {
		config.StateFiles = statefile.NewMonitor(config.Logger)
		service := New(config)
		if processIndex == 0 {
			service.saveSamples()
		}
		require.NoError(t, os.Remove(service.getSamplesPath()))
		config.StateFiles.CheckFiles()
		require.FileExists(t, service.getSamplesPath())
	}
}

func TestDamagedSamplesFileIsIgnored(t *testing.T) {
	config := newTestConfig(t, 4)
	for _, content := range []string{"", "[]", "[null]", "[{}]", "[{"} {
		require.NoError(t, os.WriteFile(New(config).getSamplesPath(), []byte(content), 0o600))
		service := New(config)
		service.sampleMembers(1)
		require.Len(t, service.current.Members, 4, content)
	}
}

func TestClaimedReleasesDisplaceNoOther(t *testing.T) {
	config := newTestConfig(t, 46)
	service := New(config)
	for id := range protocol.MemberID(46) {
		service.setReleasesLocked(id, [2]observation.Release{observation.Release(fmt.Sprint("a", id)), observation.Release(fmt.Sprint("b", id))})
	}
	require.Len(t, service.current.buildObservation(0, config.Trust.GetLatestVerifier()).Releases, 92)
}
