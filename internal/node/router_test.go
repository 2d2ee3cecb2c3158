package node

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/node/core"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/transport"
	"laketon.example/laketon/internal/wire"
)

func TestMalformedFrameReachesNoService(t *testing.T) {
	// The router has no services, so a call to one would panic.
	handler := &router{logger: slog.New(slog.DiscardHandler), engine: core.NewEngineHandle()}
	valid := codec.Encode(&wire.Message{Body: new(wire.Status)})
	for _, frame := range [][]byte{nil, {0xff}, valid[:len(valid)-1], append(valid, 0)} {
		handler.HandleFrame(1, transport.LaneVoting, frame)
	}
	require.Empty(t, handler.engine.Inbox.TakeEvents(nil))
}
