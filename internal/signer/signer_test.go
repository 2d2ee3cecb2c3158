package signer

import (
	"crypto/ed25519"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	blst "github.com/supranational/blst/bindings/go"

	"laketon.example/laketon/internal/protocol"
)

func TestRulesBeforeAndAfterRestart(t *testing.T) {
	const prepare, commit, skip, proposal, seal = protocol.TypePrepare, protocol.TypeCommit, protocol.TypeSkip, protocol.TypeProposal, protocol.TypeSeal
	nextSet := buildPrepare(1)
	nextSet.SetNumber, nextSet.Statement.MemberSetHash = 1, protocol.Hash{1}
	for name, test := range map[string]struct {
		first, second Request
		expected      error
	}{
		"second prepare":                  {buildRequest(prepare, 5, 1), buildRequest(prepare, 5, 2), ErrConflict},
		"commit of the prepared header":   {buildRequest(prepare, 5, 1), buildRequest(commit, 5, 1), nil},
		"commit after another prepare":    {buildRequest(prepare, 5, 1), buildRequest(commit, 5, 2), ErrConflict},
		"commit after another commit":     {buildRequest(commit, 5, 1), buildRequest(commit, 5, 2), ErrConflict},
		"commit after skip":               {buildRequest(skip, 5, 0), buildRequest(commit, 5, 1), ErrConflict},
		"prepare after another commit":    {buildRequest(commit, 5, 1), buildRequest(prepare, 5, 2), ErrConflict},
		"prepare of the committed header": {buildRequest(commit, 5, 1), buildRequest(prepare, 5, 1), nil},
		"prepare after skip":              {buildRequest(skip, 5, 0), buildRequest(prepare, 5, 1), nil},
		"skip after prepare":              {buildRequest(prepare, 5, 1), buildRequest(skip, 5, 0), nil},
		"skip after commit":               {buildRequest(commit, 5, 1), buildRequest(skip, 5, 0), ErrConflict},
		"commit after abstention":         {buildRequest(protocol.TypeAbstain, 5, 0), buildRequest(commit, 5, 1), ErrConflict},
		"abstention after commit":         {buildRequest(commit, 5, 1), buildRequest(protocol.TypeAbstain, 5, 0), ErrConflict},
		"abstention after skip":           {buildRequest(skip, 5, 0), buildRequest(protocol.TypeAbstain, 5, 0), nil},
		"abstention after prepare":        {buildRequest(prepare, 5, 1), buildRequest(protocol.TypeAbstain, 5, 0), nil},
		"abstention of the next round":    {buildRequest(commit, 5, 1), buildRequest(protocol.TypeAbstain, 6, 0), nil},
		"skip of the next round":          {buildRequest(commit, 5, 1), buildRequest(skip, 6, 0), nil},
		"second proposal":                 {buildRequest(proposal, 5, 1), buildRequest(proposal, 5, 2), ErrConflict},
		"second seal digest":              {buildRequest(seal, 5, 1), buildRequest(seal, 5, 2), ErrConflict},
		"seal of an earlier batch":        {buildRequest(seal, 5, 1), buildRequest(seal, 4, 2), nil},
		"seal before the highest vote":    {buildRequest(skip, 5, 0), buildRequest(seal, 4, 1), nil},
		"vote before the highest vote":    {buildRequest(skip, 5, 0), buildRequest(commit, 4, 1), ErrStale},
		"proposal before highest vote":    {buildRequest(skip, 5, 0), buildRequest(proposal, 4, 1), ErrStale},
		"vote before a proposal":          {buildRequest(proposal, 5, 1), buildRequest(commit, 4, 1), nil},
		"lower round of the next set":     {buildPrepare(5), nextSet, nil},
		"higher round of an earlier set":  {nextSet, buildPrepare(5), ErrStale},
	} {
		for _, isRestarted := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/isRestarted=%t", name, isRestarted), func(t *testing.T) {
				f := newFixture(t)
				expected := f.requireSigned(test.first)
				if isRestarted {
					require.Equal(t, []Request{test.first}, f.restartSigner().TakeLoggedRequests())
					require.Nil(t, f.TakeLoggedRequests())
				}
				_, err := f.Sign(test.second)
				require.ErrorIs(t, err, test.expected)
				require.Equal(t, err == nil, f.Contains(test.second.Position, test.second.Statement))
				f.files[0].FailAfter(0)
				require.Equal(t, expected, f.requireSigned(test.first), "an identical statement needs no write")
			})
		}
	}
}

func TestRefuseMalformedRequest(t *testing.T) {
	f := newFixture(t)
	for _, edit := range []func(*Request){
		func(request *Request) { request.Statement.Type = 0 },
		func(request *Request) { request.Statement.Batch = 1 },
		func(request *Request) { request.Round++ },
		func(request *Request) { request.Attachment = make([]byte, MaxAttachmentSize+1) },
	} {
		request := buildPrepare(1)
		edit(&request)
		f.requireRefused(request, protocol.ErrMalformed)
	}
	largest := buildRequest(protocol.TypeSeal, 1, 1)
	largest.Attachment = make([]byte, MaxAttachmentSize)
	f.requireSigned(largest)
	require.Equal(t, []Request{largest}, f.restartSigner().TakeLoggedRequests())
}

func TestFloorSurvivesRecyclingAndRestart(t *testing.T) {
	f := newFixture(t).signRounds(1, 1)
	require.NoError(t, f.RecordHorizon(Position{Round: 3}))
	require.NoError(t, f.RecordHorizon(Position{Round: 2}))
	f.requireRefused(buildPrepare(1), ErrStale)
	f.requireRefused(buildPrepare(3), ErrStale)
	require.True(t, f.Contains(Position{Round: 3}, buildPrepare(3).Statement))
	f.signRounds(4, 100).restartSigner()
	f.requireRefused(buildRequest(protocol.TypeSeal, 3, 1), ErrStale)
	f.requireSigned(buildRequest(protocol.TypeSeal, 4, 1))
}

func TestRefuseConflictWithRecycledRecord(t *testing.T) {
	f := newFixture(t)
	seal := buildRequest(protocol.TypeSeal, 2, 1)
	expected := f.requireSigned(seal)
	f.requireSigned(buildRequest(protocol.TypeProposal, 200, 1))
	f.signRounds(1, 19)
	for batch := range uint64(2) {
		f.requireSigned(buildRequest(protocol.TypeSeal, 3+batch, 1))
	}
	require.Equal(t, expected, f.requireSigned(seal))
	f.requireRefused(buildRequest(protocol.TypeSeal, 2, 2), ErrConflict)
	f.restartSigner()
	f.requireRefused(buildRequest(protocol.TypeSeal, 2, 2), ErrStale)
	f.requireRefused(buildRequest(protocol.TypeProposal, 200, 2), ErrStale)
}

func TestHistoryStaysBounded(t *testing.T) {
	f := newFixture(t)
	for round := uint64(1); round <= 3*retainedSealBatchCount; round++ {
		f.signRounds(round, round).requireSigned(buildRequest(protocol.TypeSeal, round, 1))
	}
	require.LessOrEqual(t, len(f.history.entries), retainedSealBatchCount+MinBlockCount)
	f.requireRefused(buildRequest(protocol.TypeSeal, 1, 2), ErrStale)
}

func TestFullRingRefusesUntilRelease(t *testing.T) {
	f := newFixture(t)
	capacity := f.log.getCapacity()
	for round := range capacity {
		f.requireSigned(buildPrepare(round + 1))
	}
	f.requireRefused(buildPrepare(capacity+1), ErrLogFull)
	f.Release(capacity)
	require.Len(t, f.restartSigner().TakeLoggedRequests(), int(capacity))
	f.requireRefused(buildPrepare(capacity+1), ErrLogFull)
	require.NoError(t, f.RecordHorizon(Position{Round: 1}))
	f.Release(1)
	f.requireSigned(buildPrepare(capacity + 1))
	f.requireRefused(buildPrepare(capacity+2), ErrLogFull)
}

func TestFailedWriteOrSyncStopsSigning(t *testing.T) {
	for index := range 4 {
		f := newFixture(t).signRounds(1, 1)
		f.files[index%2].FailAfter(index / 2)
		f.requireRefused(buildPrepare(2), ErrLogFailed)
		f.files[index%2].FailAfter(-1)
		f.requireRefused(buildPrepare(1), ErrLogFailed)
		f.requireRefused(buildPrepare(3), ErrLogFailed)
		require.ErrorIs(t, f.RecordHorizon(Position{Round: 9}), ErrLogFailed)
	}
}

// blockingFile reports each Sync on entered and then waits for resumed.
type blockingFile struct {
	File
	entered, resumed chan struct{}
}

func (file blockingFile) Sync() error {
	file.entered <- struct{}{}
	<-file.resumed
	return file.File.Sync()
}

func TestBlockedSyncDelaysOnlyTheSignature(t *testing.T) {
	f := newFixture(t)
	entered, resumed, result := make(chan struct{}), make(chan struct{}), make(chan error, 1)
	f.log.isSequential = false
	for index, file := range f.files {
		f.log.copies[index] = blockingFile{file, entered, resumed}
	}
	go func() {
		_, err := f.Sign(buildPrepare(1))
		result <- err
	}()
	<-entered
	<-entered
	resumed <- struct{}{}
	f.Release(0)
	f.requireUnlogged(UnloggedRequest{MemberSetHash: testSetHash, Anchor: &protocol.Anchor{}})
	require.False(t, f.IsLost() || f.IsRiskAccepted() || f.Contains(Position{Round: 1}, buildPrepare(1).Statement))
	require.Zero(t, f.GetSequence())
	require.Empty(t, result)
	resumed <- struct{}{}
	require.NoError(t, <-result)
}

func TestRotationKeepsTheKeysOfEarlierSets(t *testing.T) {
	f := newFixture(t)
	expected := f.requireSigned(buildPrepare(1))
	keys := NewOnlineKeys(OnlineSeeds{Identity: Seed{1}})
	publicKey, nextSetHash := keys.GetIdentityKey(), protocol.Hash{1}
	f.restartSigner().setKeys(map[protocol.Hash]Keys{testSetHash: hashKeys(1), nextSetHash: keys})
	require.Equal(t, expected, f.requireSigned(buildPrepare(1)))

	proposal := buildRequest(protocol.TypeProposal, 2, 1)
	proposal.SetNumber, proposal.Statement.MemberSetHash = 1, nextSetHash
	signed := f.requireSigned(proposal)
	require.True(t, ed25519.Verify(publicKey[:], proposal.Statement.BuildMessage(testNetworkID), signed.Signature[:]))
	anchor := protocol.Anchor{Round: 2}
	anchor.Signature = f.requireUnlogged(UnloggedRequest{MemberSetHash: nextSetHash, Anchor: &anchor}).Signature
	require.True(t, ed25519.Verify(publicKey[:], anchor.BuildMessage(testNetworkID, nextSetHash), anchor.Signature[:]))
	probe := f.requireUnlogged(UnloggedRequest{MemberSetHash: nextSetHash, ProbeAnswer: &nextSetHash}).Signature
	require.True(t, ed25519.Verify(publicKey[:], protocol.DomainProbe.BuildMessage(&testNetworkID, &nextSetHash), probe[:]))
	ticket := f.requireUnlogged(UnloggedRequest{MemberSetHash: nextSetHash, Ticket: &TicketInput{Batch: 3}})
	require.Equal(t, keys.ProveTicket(protocol.BuildTicketInput(testNetworkID, protocol.Hash{}, 3)), ticket.Proof)

	f.setKeys(map[protocol.Hash]Keys{nextSetHash: keys})
	f.requireRefused(buildPrepare(1), ErrKeysMissing)
	_, err := f.SignUnlogged(UnloggedRequest{MemberSetHash: testSetHash, Anchor: &anchor})
	require.ErrorIs(t, err, ErrKeysMissing)
	f.requireUnlogged(UnloggedRequest{MemberSetHash: testSetHash, ProbeAnswer: &nextSetHash})
}

// countingKeys counts the shares that it computes.
type countingKeys struct {
	hashKeys
	shareCount int
}

func (keys *countingKeys) SignVote(message []byte) protocol.VoteShare {
	keys.shareCount++
	return keys.hashKeys.SignVote(message)
}

func TestPrecomputedShareServesOnlyItsLoggedStatement(t *testing.T) {
	f, keys := newFixture(t), &countingKeys{hashKeys: 2}
	f.setKeys(map[protocol.Hash]Keys{testSetHash: keys})
	requireShare := func(request Request, signingKeys hashKeys) {
		require.Equal(t, signingKeys.SignVote(request.Statement.BuildMessage(testNetworkID)), f.requireSigned(request).Share)
	}
	commit := buildRequest(protocol.TypeCommit, 1, 1)
	f.PrecomputeVote(commit.Statement)
	require.False(t, f.Contains(commit.Position, commit.Statement))
	requireShare(buildPrepare(1), 2)
	requireShare(commit, 2)
	require.Equal(t, 2, keys.shareCount)
	require.True(t, f.Contains(commit.Position, commit.Statement))

	refused := buildRequest(protocol.TypeCommit, 2, 1)
	f.PrecomputeVote(refused.Statement)
	requireShare(buildRequest(protocol.TypeCommit, 2, 2), 2)
	f.requireRefused(refused, ErrConflict)

	rotated := buildRequest(protocol.TypeCommit, 3, 1)
	f.PrecomputeVote(rotated.Statement)
	f.setKeys(map[protocol.Hash]Keys{testSetHash: hashKeys(3)})
	requireShare(rotated, 3)
}

func TestSignVoteMatchesReference(t *testing.T) {
	for seed := range byte(20) {
		keys, message := NewOnlineKeys(OnlineSeeds{Vote: Seed{seed}}), []byte{seed / 2}
		expected := new(blst.P1Affine).Sign(keys.vote, message, []byte(protocol.VoteCiphersuite)).Serialize()
		require.Equal(t, protocol.VoteShare(expected), keys.SignVote(message))
	}
}
