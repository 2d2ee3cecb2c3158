package trace

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

func TestRoundTraceNamesTimesAndSenders(t *testing.T) {
	network := testnet.New(4, 1, protocol.GetDefaultParameters())
	var output strings.Builder
	require.Nil(t, NewRecorder(slog.New(slog.NewTextHandler(&output, nil)), network.Trust))
	trace := NewRecorder(slog.New(slog.NewTextHandler(&output, &slog.HandlerOptions{Level: slog.LevelDebug})), network.Trust)
	skip := protocol.Statement{Type: protocol.TypeSkip, Round: 7}
	// The last vote is a retransmission.
	for index, from := range []protocol.MemberID{2, 3, 2} {
		trace.RecordMessage(time.Duration(index+1)*10*time.Millisecond, from, &wire.Message{Body: &wire.Vote{Statement: skip}})
	}
	now := consensus.Instant{Monotonic: 40 * time.Millisecond, UnixNanos: time.UnixMilli(network.Verifier.StartTimeUnixMillis + 40).UnixNano()}
	actions := &consensus.Actions{Certificates: []consensus.RoundCertificate{{SignedStatement: &protocol.SignedStatement{Statement: skip}}}}
	trace.RecordPass(now, time.Millisecond, actions, new(consensus.Status))
	require.Contains(t, output.String(), `longest_pass=1ms events="10.0 receive Vote.skip.7 peer:2 peers:2 last:20.0 count:3, 40.0 hold skip.7"`)
}
