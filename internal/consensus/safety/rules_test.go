package safety_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/consensus/safety"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/verify"
	"laketon.example/laketon/internal/wire"
)

const (
	memberCount = 7
	prepare     = protocol.TypePrepare
	commit      = protocol.TypeCommit
	skip        = protocol.TypeSkip
)

// fixture is a state at the genesis, with the keys of all members.
type fixture struct {
	*safety.State
	t       *testing.T
	network *testnet.Network
}

func newFixture(t *testing.T) *fixture {
	return newFixtureWithParameters(t, protocol.Parameters{PeriodMillis: 500, MaxTimeErrorMillis: 250, EpochLength: 4, SealLag: 2})
}

func newFixtureWithParameters(t *testing.T, parameters protocol.Parameters) *fixture {
	network := testnet.New(memberCount, 1, parameters)
	trust := protocol.NewTrustStoreWithVerifier(network.Genesis, network.Verifier)
	return &fixture{safety.NewState(trust, func(protocol.Hash) *protocol.Verifier { return nil }), t, network}
}

// quorum names a certificate of round. Unless it is a skip, it is for a header of batch 1 that was first proposed in headerRound.
type quorum struct {
	voteType           protocol.StatementType
	round, headerRound uint64
}

func (f *fixture) buildFirstHeader(round uint64) *protocol.Header {
	return &f.network.BuildChain(1, func(header *protocol.Header) { header.Round = round })[0].Header
}

func (f *fixture) signCertificate(voteType protocol.StatementType, round uint64, header *protocol.Header) wire.Certificate {
	statement := protocol.Statement{Type: voteType, MemberSetHash: f.network.Verifier.MemberSetHash, Round: round}
	if header != nil {
		statement.HeaderHash = header.ComputeHash()
	}
	return wire.Certificate{SignedStatement: *f.network.SignStatement(statement, f.network.ListQuorum()...), Header: header}
}

func (f *fixture) deliverChain(chain *wire.Chain) {
	for job := f.SelectNew(chain); job != nil; job = f.SelectNew(chain) {
		job.Run()
		verified, isValid := job.GetResult()
		require.True(f.t, isValid)
		f.ApplyChain(verified)
	}
}

func (f *fixture) deliverQuorums(quorums ...quorum) {
	for _, next := range quorums {
		var header *protocol.Header
		if next.voteType != skip {
			header = f.buildFirstHeader(next.headerRound)
		}
		f.deliverChain(&wire.Chain{Certificates: []wire.Certificate{f.signCertificate(next.voteType, next.round, header)}})
	}
}

func (f *fixture) deliverCommits(commits ...*protocol.LeaderCertificate) {
	for _, certificate := range commits {
		f.deliverChain(&wire.Chain{Commits: []protocol.LeaderCertificate{*certificate}})
	}
}

func (f *fixture) signProposal(header *protocol.Header) verify.Proposal {
	signed := f.network.SignStatement(f.BuildStatement(protocol.TypeProposal, header.ComputeHash()), 0)
	proposal, isValid := verify.CheckProposal(f.Verifier, 0, &wire.Proposal{Statement: signed.Statement, Signature: signed.Signature, Header: *header})
	require.True(f.t, isValid)
	return proposal
}

func (f *fixture) buildChild() (*protocol.Header, *verify.Ticket) {
	claim := protocol.TicketClaim{Proof: f.network.Keys[0].ProveTicket(f.Verifier.BuildTicketInput(f.Child.Seed, f.Child.Batch))}
	winner := verify.CheckTicket(f.Verifier, f.Child.Seed, f.Child.Batch, claim)
	header := f.DeriveHeader(winner)
	header.TimeUnixMillis = f.Verifier.ComputeNextSlotStart(f.Tip.Header)
	return &header, winner
}

func TestCertificatesDetermineRoundAndAllowedVotes(t *testing.T) {
	type outcome struct {
		round, batch uint64
		canExtend    bool
		// repeatable holds the headerRound of each header that may be repeated, and commitRound the round of the latest commit vote.
		repeatable  []uint64
		commitRound uint64
	}
	for name, test := range map[string]struct {
		quorums  []quorum
		expected outcome
	}{
		"genesis":                   {nil, outcome{round: 1, canExtend: true}},
		"skip":                      {[]quorum{{skip, 1, 0}}, outcome{round: 2, canExtend: true}},
		"prepare":                   {[]quorum{{prepare, 1, 1}}, outcome{round: 2, repeatable: []uint64{1}, commitRound: 1}},
		"commit alone":              {[]quorum{{commit, 1, 1}}, outcome{round: 2, batch: 1, canExtend: true}},
		"prepare, commit":           {[]quorum{{prepare, 1, 1}, {commit, 1, 1}}, outcome{round: 2, batch: 1, canExtend: true, commitRound: 1}},
		"commit, prepare":           {[]quorum{{commit, 1, 1}, {prepare, 1, 1}}, outcome{round: 2, batch: 1, canExtend: true}},
		"prepare, skip":             {[]quorum{{prepare, 1, 1}, {skip, 1, 0}}, outcome{round: 2, canExtend: true, repeatable: []uint64{1}, commitRound: 1}},
		"skip, prepare":             {[]quorum{{skip, 1, 0}, {prepare, 1, 1}}, outcome{round: 2, canExtend: true, repeatable: []uint64{1}}},
		"skip of a later round":     {[]quorum{{skip, 2, 0}}, outcome{round: 3}},
		"prepare of a later round":  {[]quorum{{prepare, 2, 2}}, outcome{round: 3, repeatable: []uint64{2}}},
		"gap between skips":         {[]quorum{{prepare, 1, 1}, {skip, 1, 0}, {skip, 3, 0}}, outcome{round: 4, commitRound: 1}},
		"skips in descending order": {[]quorum{{skip, 2, 0}, {skip, 1, 0}}, outcome{round: 3, canExtend: true}},
		"skipped repeat":            {[]quorum{{prepare, 1, 1}, {skip, 2, 0}}, outcome{round: 3, repeatable: []uint64{1}, commitRound: 1}},
		"unskipped sibling":         {[]quorum{{prepare, 1, 1}, {skip, 1, 0}, {prepare, 2, 2}}, outcome{round: 3, repeatable: []uint64{2}, commitRound: 2}},
		"committed repeat":          {[]quorum{{commit, 2, 1}}, outcome{round: 3, batch: 1, canExtend: true}},
		"commit after a repeat":     {[]quorum{{prepare, 2, 1}, {commit, 1, 1}}, outcome{round: 3, batch: 1, canExtend: true}},
		"repeat after a commit":     {[]quorum{{commit, 1, 1}, {prepare, 3, 1}}, outcome{round: 4, batch: 1, canExtend: true}},
	} {
		t.Run(name, func(t *testing.T) {
			readOutcome := func(f *fixture) outcome {
				child, _ := f.buildChild()
				actual := outcome{round: f.Round, batch: f.Head.Header.Batch, canExtend: f.IsJustified(f.signProposal(child))}
				for round := uint64(1); round < f.Round; round++ {
					if f.IsJustified(f.signProposal(f.buildFirstHeader(round))) {
						actual.repeatable = append(actual.repeatable, round)
					}
				}
				return actual
			}
			f, restarted := newFixture(t), newFixture(t)
			f.deliverQuorums(test.quorums...)
			restarted.RestoreChain(f.BuildCheckpoint())
			actual := readOutcome(f)
			require.Equal(t, actual, readOutcome(restarted))
			if prepared := f.TakeChanges().Prepared; prepared != nil {
				request := f.BuildCommitRequest(prepared)
				require.Equal(t, f.signCertificate(commit, request.Round, prepared.Header).Statement, request.Statement)
				actual.commitRound = request.Round
			}
			require.Equal(t, test.expected, actual)
		})
	}
}

func TestHeadIsRepeatableFromCompactionThreshold(t *testing.T) {
	f := newFixture(t)
	for range safety.CompactionThreshold {
		require.False(t, f.IsJustified(f.signProposal(f.Head.Header)))
		f.deliverQuorums(quorum{skip, f.Round, 0})
	}
	require.True(t, f.IsJustified(f.signProposal(f.Head.Header)))
	f.deliverChain(&wire.Chain{Certificates: []wire.Certificate{f.signCertificate(prepare, f.Round, f.Head.Header)}})
	require.Len(t, f.BuildCheckpoint().Certificates, 1)
	require.Equal(t, &safety.Justification{CanExtend: true}, f.FindJustification())
}

func TestChildDiffersFromDerivedHeaderOnlyInChosenFields(t *testing.T) {
	f := newFixture(t)
	f.deliverCommits(f.network.BuildChain(1, func(header *protocol.Header) { header.Convicted.Add(6) })...)
	isChild := func(edit func(*protocol.Header)) bool {
		header, winner := f.buildChild()
		edit(header)
		return f.IsChild(f.signProposal(header), winner)
	}
	require.True(t, isChild(func(h *protocol.Header) {
		h.AnchorsRoot, h.StampsRoot, h.NextMemberSetHash, h.SealDigest = protocol.Hash{1}, protocol.Hash{2}, protocol.Hash{3}, &protocol.Hash{4}
		h.Convicted = protocol.NewBitmap(memberCount, 4, 5, 6)
	}))
	for name, edit := range map[string]func(*protocol.Header){
		"parent's slot":      func(h *protocol.Header) { h.TimeUnixMillis-- },
		"three convictions":  func(h *protocol.Header) { h.Convicted = protocol.NewBitmap(memberCount, 3, 4, 5, 6) },
		"cleared conviction": func(h *protocol.Header) { h.Convicted = protocol.NewBitmap(memberCount) },
		"bitmap size":        func(h *protocol.Header) { h.Convicted = protocol.NewBitmap(memberCount+1, 6) },
		"excluded":           func(h *protocol.Header) { h.Excluded = protocol.NewBitmap(memberCount, 6) },
		"batch":              func(h *protocol.Header) { h.Batch++ },
		"round":              func(h *protocol.Header) { h.Round++ },
		"parent round":       func(h *protocol.Header) { h.ParentRound++ },
		"parent hash":        func(h *protocol.Header) { h.ParentHash[0]++ },
		"epoch start":        func(h *protocol.Header) { h.EpochStart++ },
		"leader":             func(h *protocol.Header) { h.Leader++ },
		"coordinator":        func(h *protocol.Header) { h.Coordinator++ },
		"seed":               func(h *protocol.Header) { h.Seed[0]++ },
		"seed mix":           func(h *protocol.Header) { h.SeedMix[0]++ },
		"member set":         func(h *protocol.Header) { h.MemberSetHash[0]++ },
		"history root":       func(h *protocol.Header) { h.HistoryRoot[0]++ },
	} {
		require.False(t, isChild(edit), name)
	}
}

func TestNewSetStartsAfterTheRoundThatProposedTheHandover(t *testing.T) {
	f := newFixture(t)
	epoch, _ := f.network.HandOver(testnet.Edit{JoinCount: 1}, nil)
	f.deliverCommits(epoch[:3]...)
	// This job ends after the handover.
	delayed := f.SelectNew(&wire.Chain{Certificates: []wire.Certificate{f.signCertificate(skip, 5, nil)}})
	delayed.Run()
	f.deliverChain(&wire.Chain{Certificates: []wire.Certificate{f.signCertificate(prepare, 4, &epoch[3].Header), f.signCertificate(commit, 9, &epoch[3].Header)}})
	require.True(t, f.IsAwaitingSet)

	_, err := f.Trust.AddHandover(f.network.Trust.ListHandovers()[0])
	require.NoError(t, err)
	f.RefreshSets()
	verified, isValid := delayed.GetResult()
	require.True(t, isValid)
	f.ApplyChain(verified)
	require.Equal(t, signer.Position{SetNumber: 1, Round: 5}, f.GetPosition())
	require.True(t, f.FindJustification().CanExtend)
	require.Nil(t, f.TakeChanges().Prepared)
}

func TestSecondHeaderOfABatchStopsTheChain(t *testing.T) {
	for batchIndex := range 2 {
		f := newFixture(t)
		held, other := f.network.BuildChain(2, nil), f.network.BuildChain(2, func(header *protocol.Header) { header.TimeUnixMillis++ })
		f.deliverCommits(held[0], other[batchIndex], held[1])
		require.Equal(t, &safety.Fork{Held: held[0], Received: other[batchIndex]}, f.TakeChanges().Fork)
		require.Equal(t, held[0], f.Head.Certificate)
	}
}

func TestLoggedHeaderCompletesCommitCertificateAfterRestart(t *testing.T) {
	f, restarted := newFixture(t), newFixture(t)
	header, _ := f.buildChild()
	var attachment wire.Chain
	require.NoError(t, codec.Decode(f.BuildPrepareRequest(f.signProposal(header)).Attachment, &attachment))
	restarted.RestoreChain(&attachment)
	restarted.deliverChain(&wire.Chain{Certificates: []wire.Certificate{{SignedStatement: f.signCertificate(commit, 1, header).SignedStatement}}})
	require.Equal(t, header.ComputeHash(), restarted.Head.Hash)
}

// A member with an empty disk can receive a certificate of the latest round before any batch.
func TestListingCertificatesDoesNotScanTheRoundsBetweenThem(t *testing.T) {
	f, expected := newFixture(t), []uint64{1, 2, 1 << 60}
	for _, round := range slices.Backward(expected) {
		f.deliverQuorums(quorum{skip, round, 0})
	}
	for maxCount := 1; maxCount <= len(expected); maxCount++ {
		var actual []uint64
		for _, certificate := range f.ListCertificates(0, f.Round, maxCount) {
			actual = append(actual, certificate.Round)
		}
		require.Equal(t, expected[len(expected)-maxCount:], actual)
	}
}
