package trace

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/explain"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
)

func TestTimeBeforeStartCountsAsPauseOfEveryBatchDueInIt(t *testing.T) {
	network := testnet.New(4, 1, protocol.GetDefaultParameters())
	chain := network.BuildChain(3, nil)
	now := protocol.Instant{Monotonic: time.Second, UnixNanos: (chain[1].Header.TimeUnixMillis + 25_000) * 1e6}
	var pauses []int64
	tracer := NewTracer(Config{
		Logger: slog.New(slog.DiscardHandler), Trust: network.Trust, DataDirectory: t.TempDir(), Head: chain[0], ReadClock: func() protocol.Instant { return now },
		IsLinked: func(protocol.MemberID) bool { return true }, IsVoteMissing: func(protocol.MemberID) bool { return false },
		HandleTrace: func(trace *explain.Trace) { pauses = append(pauses, trace.PausedMillis) },
	})
	for _, certificate := range chain[1:] {
		tracer.queueEvent(now, event{round: certificate.VoteRound, step: explain.StepPrepareVote})
		tracer.queueEvent(now, event{round: certificate.VoteRound, step: explain.StepDelivery, certificate: certificate})
	}
	tracer.updateTraces(false)
	require.Len(t, pauses, 2)
	require.InDeltaSlice(t, []int64{25_000, 24_500}, pauses, 250)
}
