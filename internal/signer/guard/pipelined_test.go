package guard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/wire"
)

// startPipeline returns a pipelined guard in round 4, with a prepared parent of batch 1 and the prepare vote for a child of that.
func startPipeline(t *testing.T) (f *fixture, parent *protocol.Header, childVote signer.Request) {
	f = startFixture(t)
	f.isPipelined = true
	f.restartGuard(nil)
	f.passHorizon()
	parent = f.buildHeader(1)
	f.endRound(protocol.TypePrepare, parent)
	f.advanceClocks(500 * time.Millisecond)
	f.state.SelectTip(true)
	childVote = f.buildAsked(protocol.TypePrepare, f.buildHeader(2))
	f.state.SelectTip(false)
	require.EqualValues(t, 2, childVote.Header.Batch)
	return f, parent, childVote
}

func (f *fixture) commitParent(parent *protocol.Header) {
	vote := f.state.BuildStatement(protocol.TypeCommit, parent.ComputeHash())
	vote.Round = parent.Round
	require.NoError(f.t, f.addCertificate(vote, parent, 1, 2, 3))
}

func TestNodeChoosesChildOrRepeatOfPreparedHeader(t *testing.T) {
	f, parent, childVote := startPipeline(t)
	repeatVote := f.buildAsked(protocol.TypePrepare, parent)
	f.requireResult(nil, childVote)
	f.requireResult(signer.ErrConflict, repeatVote)

	f, parent, childVote = startPipeline(t)
	f.requireResult(nil, f.buildAsked(protocol.TypePrepare, parent))
	f.requireResult(signer.ErrConflict, childVote)
}

func TestChildOfPreparedHeaderNeedsSwitch(t *testing.T) {
	f, _, childVote := startPipeline(t)
	f.state.IsPipelined = false
	f.requireResult(ErrRefused, childVote)
}

func TestCommitVoteNeedsAndLogsCommittedParent(t *testing.T) {
	f, parent, childVote := startPipeline(t)
	commitVote := f.buildAsked(protocol.TypeCommit, childVote.Header)
	f.requireResult(nil, childVote)
	f.endRound(protocol.TypePrepare, childVote.Header)
	f.requireResult(ErrRefused, commitVote)
	f.commitParent(parent)
	f.requireResult(nil, commitVote)
	f.restartGuard(nil)
	require.Equal(t, wire.Progress{Round: 5, Batch: 1}, f.GetProgress())
}

func TestPipelinedAnchorsAndTicketsStayNearTip(t *testing.T) {
	f, _, _ := startPipeline(t)
	memberSetHash, seed := f.state.Verifier.MemberSetHash, f.state.Child.Seed
	highestBatches := map[uint64]uint64{3: 0, 4: 2, 5: 3, 6: 0}
	for round, highestBatch := range highestBatches {
		for batch := uint64(1); batch <= 4; batch++ {
			_, err := f.SignUnlogged(signer.UnloggedRequest{MemberSetHash: memberSetHash, Anchor: &protocol.Anchor{Round: round, Batch: batch}})
			require.Equal(t, batch <= highestBatch, err == nil, "round=%d batch=%d: %v", round, batch, err)
		}
	}
	for batch := uint64(1); batch <= 5; batch++ {
		_, err := f.SignUnlogged(signer.UnloggedRequest{MemberSetHash: memberSetHash, Ticket: &signer.TicketInput{Seed: seed, Batch: batch}})
		require.Equal(t, batch <= 4, err == nil, "batch=%d: %v", batch, err)
	}
}
