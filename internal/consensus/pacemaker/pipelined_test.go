package pacemaker_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

// prepareTip ends the current round on the prepare certificate of the head's child, which becomes the tip.
func (f *fixture) prepareTip(t *testing.T) {
	f.member.IsPipelined = true
	f.applyCertificate(protocol.TypePrepare, f.member.Round)
	f.member.SelectTip(true)
	require.True(t, f.member.HasUncommittedTip())
	f.StartBatch(0)
}

func TestSkippedChildDoesNotRestartCommitWait(t *testing.T) {
	f := newFixture()
	f.prepareTip(t)
	m, child := f.member, &f.chain[1].Header
	prepared := wire.Certificate{Header: child}
	prepared.Statement = m.BuildStatement(protocol.TypePrepare, child.ComputeHash())
	m.RestoreChain(&wire.Chain{Certificates: []wire.Certificate{prepared}})
	require.True(t, m.IsAwaitingParent())
	require.Equal(t, commitWait, f.runFor(commitWait+time.Millisecond).complaint)

	f.failAttempts(1, time.Millisecond)
	require.Equal(t, uint64(1), m.FindJustification().MissingRound)
	require.True(t, f.IsCommitWaitOver())
}

func TestRoundSkippedForOverdueTipDoesNotCountForBackoff(t *testing.T) {
	for isOverdue, expected := range map[bool]time.Duration{true: phase, false: 250 * time.Millisecond} {
		f := newFixture()
		f.commitBatch(0, 0)
		f.member.IsPipelined = true
		if isOverdue {
			f.prepareTip(t)
			f.runFor(time.Second)
		}
		f.failAttempts(4, time.Millisecond)
		require.Equal(t, expected, f.member.GetPhaseTimeout(1), "isOverdue=%t", isOverdue)
	}
}
