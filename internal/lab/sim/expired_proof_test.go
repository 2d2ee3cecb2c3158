package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/slowtest"
)

// A proof that reaches some members just before its member set expires is refused by the others forever.
func TestExpiredProofFailsNoRound(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	// A day has 720 batches.
	scenario := NewHealthyScenario(1, 10)
	scenario.HasMemberChanges, scenario.Parameters.EpochLength, scenario.Parameters.PeriodMillis = true, 16, 120_000
	s := New(scenario)
	s.runFor(8 * s.getPeriod())
	s.members[1].submitRequests(s.signRotation(s.members[1]))
	require.True(t, s.runUntil(48*s.getPeriod(), func() bool { return s.oracle.getCurrentVerifier() != s.verifier }), s.describeMembers())
	for _, m := range s.members[:3] {
		m.killProcesses(false)
	}
	s.runFor(protocol.RetentionTime + 8*s.getPeriod() + s.getPeriod()/2)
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
