package remote_test

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/node/nodetest"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

// The clocks of all nodes are ahead of the signer's, so node 0 asks for each commit vote early, and sends it as soon as it has it.
func TestNodeThatAsksEarlyGetsNoCommitVoteBeforeSignersTime(t *testing.T) {
	t.Parallel()
	const nodeClockLead = 700 * time.Millisecond
	f := createFixture(t, nodetest.GetParameters())
	process := f.createSigner(0)
	process.environment.ReadWallClock = func() time.Time { return time.Now().Add(-nodeClockLead) }
	process.startProcess()
	var firstVoteTimes sync.Map
	f.insertPeerFilter(0, func(body wire.Body, isOutbound bool) {
		var statement protocol.Statement
		switch body := body.(type) {
		case *wire.Vote:
			statement = body.Statement
		case *wire.Certificate:
			statement = body.Statement
		}
		if isOutbound && statement.Type == protocol.TypeCommit {
			firstVoteTimes.LoadOrStore(statement.HeaderHash, process.environment.ReadWallClock().UnixMilli())
		}
	})
	// Without member 3, every commit certificate contains the signer's vote.
	for index := range 3 {
		f.StartMember(index)
	}
	f.WaitForProgress(0, 3)
	judgedCount := 0
	for batch := uint64(1); batch <= 3; batch++ {
		certificate, err := f.Members[0].Client.GetBatch(t.Context(), batch)
		require.NoError(t, err)
		if sentUnixMillis, isSent := firstVoteTimes.Load(certificate.HeaderHash); isSent {
			require.GreaterOrEqual(t, sentUnixMillis, certificate.TimeUnixMillis, "batch=%d", batch)
			judgedCount++
		}
	}
	require.NotZero(t, judgedCount)
}
