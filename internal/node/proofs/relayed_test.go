package proofs

import (
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/wire"
)

func TestCertificateReachesEvidenceAndStartsAPassOnlyInAFlood(t *testing.T) {
	service, network := newIdleService(t)
	message := &wire.Message{Body: &wire.Certificate{SignedStatement: *network.BuildChain(1, nil)[0].BuildCommit()}}
	service.ObserveMessage(3, message, 1)
	require.False(t, service.inbox.hasStatement)
	service.advanceMachine()
	require.Len(t, service.writer.queued.received, 1)
	needsSync, err := service.writer.writeQueued(false)
	require.NoError(t, err)
	require.False(t, needsSync)

	service.ObserveMessage(3, message, maxDeferredInputSize)
	require.True(t, service.inbox.hasStatement)
}
