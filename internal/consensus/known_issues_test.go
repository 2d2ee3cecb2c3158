package consensus_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/lab/knownissue"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
)

func TestKnownIssueRestartedLeaderCannotSeal(t *testing.T) {
	requestSeal := func(isRestarted bool) error {
		m := passHorizon(t)
		if isRestarted {
			m.restartProcess()
			m.deliverChain(buildChain(testnet.New(4, 1, parameters).BuildChain(5, nil), 1, 5))
			m.deliverReplies(true, 1, 2, 3)
		}
		m.runFor(4 * time.Second)
		require.EqualValues(t, 5, m.engine.GetStatus().Batch)
		return m.engine.RequestSeal(m.now, 5, protocol.Hash{1}, nil)
	}
	require.NoError(t, requestSeal(false), "control: no restart")
	knownissue.RequireReproduced(t, errors.Is(requestSeal(true), consensus.ErrCannotSign))
}
