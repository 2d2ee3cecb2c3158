package safety_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/wire"
)

const pipelinedEpochLength = 6

func newPipelinedFixture(t *testing.T, epochLength, sealLag uint32) *fixture {
	parameters := protocol.Parameters{PeriodMillis: 500, MaxTimeErrorMillis: 250, EpochLength: epochLength, SealLag: sealLag}
	f := newFixtureWithParameters(t, parameters)
	f.IsPipelined = true
	return f
}

func (f *fixture) deliverCertificate(voteType protocol.StatementType, round uint64, header *protocol.Header) {
	f.deliverChain(&wire.Chain{Certificates: []wire.Certificate{f.signCertificate(voteType, round, header)}})
}

// prepareChild delivers the prepare certificate of a new header, and selects that as the tip if the rules allow it.
func (f *fixture) prepareChild() *protocol.Header {
	header, _ := f.buildChild()
	f.deliverCertificate(prepare, f.Round, header)
	f.SelectTip(true)
	return header
}

// startPipeline returns a state in round 2 with an uncommitted parent as its tip, and a valid child of that.
func startPipeline(t *testing.T) (f *fixture, parent, child *protocol.Header) {
	f = newPipelinedFixture(t, pipelinedEpochLength, 2)
	parent = f.prepareChild()
	child, _ = f.buildChild()
	f.TakeChanges()
	return f, parent, child
}

func (f *fixture) restoreAttachment(request signer.Request) {
	var chain wire.Chain
	require.NoError(f.t, codec.Decode(request.Attachment, &chain))
	f.RestoreChain(&chain)
}

func TestChildOfPreparedHeaderEqualsChildOfCommittedHeader(t *testing.T) {
	f, parent, child := startPipeline(t)
	_, winner := f.buildChild()
	require.True(t, f.HasUncommittedTip())
	require.True(t, f.IsJustified(f.signProposal(child)) && f.IsChild(f.signProposal(child), winner))
	require.Equal(t, parent.Coordinator, f.GetCoordinator(1))
	attemptID := f.GetAttemptID()

	f.deliverCertificate(commit, 1, parent)
	expected, _ := f.buildChild()
	require.False(t, f.HasUncommittedTip())
	require.Equal(t, expected, child)
	require.Equal(t, attemptID, f.GetAttemptID())
}

func TestEitherTipCanBeSelected(t *testing.T) {
	f, parent, child := startPipeline(t)
	for _, prefersPrepared := range []bool{false, true, false} {
		f.SelectTip(prefersPrepared)
		require.Equal(t, prefersPrepared, f.IsJustified(f.signProposal(child)))
		require.Equal(t, !prefersPrepared, f.IsJustified(f.signProposal(parent)))
	}
}

func TestOnlyFirstPreparationOfOrdinaryHeaderIsExtended(t *testing.T) {
	prepareOnce := func(f *fixture) { f.prepareChild() }
	for name, test := range map[string]struct {
		epochLength, sealLag uint32
		deliver              func(*fixture)
		expected             bool
	}{
		"shortest epoch":  {pipelinedEpochLength, 2, prepareOnce, true},
		"too short epoch": {pipelinedEpochLength - 1, 2, prepareOnce, false},
		"seal lag of 1":   {pipelinedEpochLength, 1, prepareOnce, false},
		"switch off":      {pipelinedEpochLength, 2, func(f *fixture) { f.IsPipelined = false; f.prepareChild() }, false},
		"retry":           {pipelinedEpochLength, 2, func(f *fixture) { f.deliverCertificate(skip, 1, nil); f.prepareChild() }, true},
		"repeat":          {pipelinedEpochLength, 2, func(f *fixture) { f.deliverCertificate(prepare, 2, f.prepareChild()) }, false},
		"skipped round":   {pipelinedEpochLength, 2, func(f *fixture) { f.prepareChild(); f.deliverCertificate(skip, 1, nil) }, false},
		"skipped child":   {pipelinedEpochLength, 2, func(f *fixture) { f.prepareChild(); f.deliverCertificate(skip, 2, nil) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newPipelinedFixture(t, test.epochLength, test.sealLag)
			test.deliver(f)
			require.Equal(t, test.expected, f.HasUncommittedTip())
			f.SelectTip(true)
			require.Equal(t, test.expected, f.HasUncommittedTip())
			require.Equal(t, f.Tip.Hash, f.Child.ParentHash)
		})
	}
}

// advanceToEpochEnd commits all batches of the first epoch but the last.
func (f *fixture) advanceToEpochEnd() {
	for range pipelinedEpochLength - 1 {
		round := f.Round
		f.deliverCertificate(commit, round, f.prepareChild())
	}
}

func TestHandoverIsNotExtended(t *testing.T) {
	f := newPipelinedFixture(t, pipelinedEpochLength, 2)
	f.advanceToEpochEnd()
	handover, _ := f.buildChild()
	handover.NextMemberSetHash[0]++
	require.True(t, f.Verifier.IsHandover(handover))
	f.deliverCertificate(prepare, f.Round, handover)
	f.SelectTip(true)
	require.False(t, f.HasUncommittedTip())
}

func TestCoordinatorOrderFollowsReplacedEpochEnd(t *testing.T) {
	f := newPipelinedFixture(t, pipelinedEpochLength, 2)
	f.advanceToEpochEnd()
	replacement, _ := f.buildChild()
	replacement.Round++
	replacement.Convicted = replacement.Convicted.Clone()
	replacement.Convicted.Add(1)
	f.prepareChild()
	require.Contains(t, f.Order, protocol.MemberID(1))
	f.deliverCertificate(commit, replacement.Round, replacement)
	require.NotContains(t, f.Order, protocol.MemberID(1))
}

func TestPrepareCertificateIsDeferredUntilParentIsCommitted(t *testing.T) {
	f, parent, child := startPipeline(t)
	f.deliverCertificate(prepare, 2, child)
	changes := f.TakeChanges()
	require.Len(t, changes.Certificates, 1)
	require.Nil(t, changes.Prepared)
	require.EqualValues(t, 2, f.Round)
	require.True(t, f.IsAwaitingParent())
	require.False(t, f.IsBehindDeferred())

	f.deliverCertificate(commit, 1, parent)
	require.Equal(t, child, f.TakeChanges().Prepared.Header)
	require.EqualValues(t, 3, f.Round)
}

func TestDeferredCertificateAllowsNoCommitAfterItsRound(t *testing.T) {
	f, parent, child := startPipeline(t)
	f.deliverCertificate(prepare, 2, child)
	f.deliverCertificate(skip, 2, nil)
	require.Equal(t, []*protocol.Header{parent}, f.FindJustification().Repeatable)
	f.deliverCertificate(commit, 1, parent)
	require.Nil(t, f.TakeChanges().Prepared)
	require.Equal(t, []*protocol.Header{child}, f.FindJustification().Repeatable)
}

// A grandchild's certificate must not displace that of the child, which may need this member's commit vote.
func TestLaterCertificatesAreDeferredToo(t *testing.T) {
	source, parent, child := startPipeline(t)
	source.deliverCertificate(commit, 1, parent)
	source.prepareChild()
	grandchild, _ := source.buildChild()

	f := newPipelinedFixture(t, pipelinedEpochLength, 2)
	f.deliverCertificate(prepare, 2, child)
	f.deliverCertificate(prepare, 3, grandchild)
	require.EqualValues(t, 1, f.Round)
	require.True(t, f.IsBehindDeferred())
	f.deliverCertificate(commit, 1, parent)
	require.Equal(t, child, f.TakeChanges().Prepared.Header)
	require.EqualValues(t, 3, f.Round)
}

func TestPrepareCertificateIsDeferredUntilItsHeaderArrives(t *testing.T) {
	f := newPipelinedFixture(t, pipelinedEpochLength, 2)
	header, _ := f.buildChild()
	f.deliverChain(&wire.Chain{Certificates: []wire.Certificate{{SignedStatement: f.signCertificate(prepare, 1, header).SignedStatement}}})
	require.Nil(t, f.TakeChanges().Prepared)
	require.True(t, f.IsBehindDeferred())
	f.AttachHeader(header)
	require.True(t, f.HasChanges())
	require.Equal(t, header, f.TakeChanges().Prepared.Header)
}

func TestVoteLogRestoresPipelinedState(t *testing.T) {
	f, parent, child := startPipeline(t)
	prepareRequest := f.BuildPrepareRequest(f.signProposal(child))
	f.deliverCertificate(prepare, 2, child)
	f.deliverCertificate(commit, 1, parent)
	commitRequest := f.BuildCommitRequest(f.TakeChanges().Prepared)

	restarted := newPipelinedFixture(t, pipelinedEpochLength, 2)
	restarted.restoreAttachment(prepareRequest)
	require.Equal(t, wire.Progress{Round: 2}, restarted.GetProgress())
	require.Equal(t, child.ComputeHash(), restarted.BuildCheckpoint().Prepared.ComputeHash())
	restarted.restoreAttachment(commitRequest)
	require.Equal(t, wire.Progress{Round: 3, Batch: 1}, restarted.GetProgress())
}
