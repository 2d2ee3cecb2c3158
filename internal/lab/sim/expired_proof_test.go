package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/evidence"
	"laketon.example/laketon/protocol"
)

// A proof that reaches some members just before its member set expires is refused by the others forever.
func TestExpiredProofFailsNoRound(t *testing.T) {
	t.Parallel()
	s := startChangingCluster(t, 1, 0)
	runUntilBeforeHandover(t, s)
	s.runFor(8 * s.getPeriod())
	for _, m := range s.members[:4] {
		m.killProcesses(false)
	}
	for _, m := range s.members {
		m.setClockOffset(evidence.RetentionTime + time.Minute)
	}
	s.runFor(8 * s.getPeriod())
	signed := protocol.SignedStatement{Statement: protocol.Statement{Type: protocol.TypeSkip, MemberSetHash: s.verifier.MemberSetHash}, Signers: protocol.NewBitmap(10)}
	signed.Signers.Add(1)
	accused, proof := s.members[1], &protocol.Evidence{First: signed, Second: signed}
	accused.isAtRisk = true
	for _, m := range s.members[5:] {
		p := m.processes[0]
		p.postEvent(func(now consensus.Instant) { p.engine.AddConviction(now, accused.id, proof) })
	}
	startBatch := s.oracle.getCommittedCount()
	s.runFor(400 * s.getPeriod())
	requireNoViolation(t, s)
	require.EqualValues(t, 400, s.oracle.getCommittedCount()-startBatch)
}
