package proofs

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/evidence"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/storage/evidencelog"
)

func TestEvidenceWriteWaitsForLoad(t *testing.T) {
	writer := &evidenceWriter{statements: evidencelog.OpenStatements(t.TempDir())}
	require.NoError(t, writer.statements.Append([]evidence.Record{{Statement: protocol.Statement{Type: protocol.TypeSkip, Round: 1}}}))
	written := make(chan error, 1)
	require.NoError(t, writer.loadStatements(func(*evidence.Record) {
		go func() {
			_, err := writer.writeQueued(false)
			written <- err
		}()
		time.Sleep(50 * time.Millisecond)
		require.Empty(t, written, "a write ran during the load")
	}, func(*evidence.Received) {}))
	require.NoError(t, <-written)
	require.NoError(t, writer.statements.Close())
}
