package guard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/signer"
)

func (f *fixture) buildFutureHeader(lead time.Duration) *protocol.Header {
	header := f.buildHeader(1)
	header.TimeUnixMillis += lead.Milliseconds()
	return header
}

func (f *fixture) requireHold(expected time.Duration, asked signer.Request) {
	f.t.Helper()
	signed, err := f.SignStatement(asked)
	require.Equal(f.t, &HoldError{expected}, err)
	require.Zero(f.t, signed)
}

func TestCommitVoteIsHeldAcrossLeasesAndRestarts(t *testing.T) {
	f := startVoting(t)
	header := f.buildFutureHeader(200 * time.Millisecond)
	commit, skip := f.buildAsked(protocol.TypeCommit, header), f.buildAsked(protocol.TypeSkip, nil)
	commit.Header = f.buildHeader(1) // A compromised node attaches a header whose time has come.
	f.endRound(protocol.TypePrepare, header)
	f.requireHold(200*time.Millisecond, commit)
	_, err := f.log.Sign(signer.Request{Position: signer.Position{Round: skip.Statement.Round}, Statement: skip.Statement})
	require.ErrorIs(t, err, signer.ErrConflict, "a held vote is logged")

	_, err = f.BeginLease()
	require.NoError(t, err)
	f.requireHold(200*time.Millisecond, commit)
	f.restartGuard(nil)
	f.advanceClocks(200*time.Millisecond - 1)
	f.requireHold(1, commit)
	f.advanceClocks(1)
	signed, err := f.SignStatement(commit)
	require.NoError(t, err)
	require.Equal(t, f.network.Keys[0].SignVote(commit.Statement.BuildMessage(f.network.Verifier.NetworkID)), signed.Share)
}

func TestCommitVoteForRepeatIsHeld(t *testing.T) {
	f := startVoting(t)
	header := f.buildFutureHeader(200 * time.Millisecond)
	var commits []signer.Request
	for range 2 {
		commits = append(commits, f.buildAsked(protocol.TypeCommit, header))
		f.endRound(protocol.TypePrepare, header)
		for _, commit := range commits {
			f.requireHold(200*time.Millisecond, commit)
		}
	}
	f.advanceClocks(200 * time.Millisecond)
	for _, commit := range commits {
		f.requireResult(nil, commit)
	}
}

func TestCommitVoteIsHeldWhileNodeWithholdsHeader(t *testing.T) {
	f := startVoting(t)
	header := f.buildFutureHeader(200 * time.Millisecond)
	prepare, commit := f.buildAsked(protocol.TypePrepare, header), f.buildAsked(protocol.TypeCommit, header)
	require.NoError(t, f.addCertificate(prepare.Statement, nil, 1, 2, 3))
	f.requireHold(0, signer.Request{Statement: commit.Statement})
	require.NoError(t, f.addCertificate(prepare.Statement, header, 1, 2, 3))
	f.requireHold(200*time.Millisecond, commit)
}

func TestChainedAnchorNeedsPreparedParent(t *testing.T) {
	for endType, expected := range map[protocol.StatementType]error{protocol.TypePrepare: nil, protocol.TypeSkip: signer.ErrStale} {
		f := startVoting(t)
		var header *protocol.Header
		if endType == protocol.TypePrepare {
			header = f.buildHeader(1)
		}
		f.endRound(endType, header)
		_, err := f.SignUnlogged(signer.UnloggedRequest{MemberSetHash: f.state.Verifier.MemberSetHash, Anchor: &protocol.Anchor{Round: f.state.Round, Batch: 2}})
		require.ErrorIs(t, err, expected)
	}
}
