package verify_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/verify"
	"laketon.example/laketon/internal/wire"
)

// signShares returns the shares of the first signerCount members. Those of invalidIndexes sign another message.
func signShares(network *testnet.Network, message []byte, signerCount int, invalidIndexes ...int) (shares []protocol.MemberShare) {
	for index, keys := range network.Keys[:signerCount] {
		shares = append(shares, protocol.MemberShare{SignerIndex: index, Share: keys.SignVote(message)})
	}
	for _, index := range invalidIndexes {
		shares[index].Share = network.Keys[index].SignVote([]byte("other"))
	}
	return shares
}

func TestAggregationRemovesExactlyTheInvalidShares(t *testing.T) {
	const malformedIndex = 5
	network := testnet.New(31, 1, protocol.GetDefaultParameters())
	verifier := network.Verifier
	vote := protocol.Statement{Type: protocol.TypeSkip, MemberSetHash: verifier.MemberSetHash, Round: 1}
	for name, test := range map[string]struct {
		signerCount, validCount int
		invalidIndexes          []int
		isComplete              bool
	}{
		"quorum":                  {21, 0, nil, true},
		"one below the quorum":    {20, 0, nil, false},
		"one invalid in a quorum": {21, 0, []int{0}, false},
		"a quorum remains":        {31, 0, []int{0, 1, 2, 7, 12, 13, 19, 24, 29, 30}, true},
		"after a valid prefix":    {23, 20, []int{20, 22}, true},
		"none valid after prefix": {22, 20, []int{20, 21}, false},
		"no curve point":          {22, 0, []int{malformedIndex}, true},
	} {
		t.Run(name, func(t *testing.T) {
			job := &verify.AggregationJob{Verifier: verifier, Vote: vote, ValidCount: test.validCount}
			job.Shares = signShares(network, vote.BuildMessage(verifier.NetworkID), test.signerCount, test.invalidIndexes...)
			if slices.Contains(test.invalidIndexes, malformedIndex) {
				job.Shares[malformedIndex].Share = protocol.VoteShare{1}
			}
			job.Run()
			var actual []int
			for _, share := range job.Invalid {
				actual = append(actual, share.SignerIndex)
			}
			require.Equal(t, test.invalidIndexes, actual)
			require.Len(t, job.Shares, test.signerCount-len(actual))
			certificate := job.GetCertificate().GetMessage()
			if require.Equal(t, test.isComplete, certificate != nil); test.isComplete {
				require.NoError(t, verifier.VerifyQuorum(&certificate.SignedStatement))
			}
		})
	}
}

func TestComplaintCertificateNeedsHalfTheMembers(t *testing.T) {
	for memberCount, threshold := range map[int]int{4: 2, 7: 4, 10: 5} {
		network := testnet.New(memberCount, 1, protocol.GetDefaultParameters())
		verifier := network.Verifier
		isValid := func(certificate *wire.ComplaintCertificate) bool {
			job := &verify.ComplaintJob{Verifier: verifier, Certificate: certificate}
			job.Run()
			return job.IsValid
		}
		complaint := protocol.Complaint{MemberSetHash: verifier.MemberSetHash, Round: 1}
		message, certificate := complaint.BuildMessage(verifier.NetworkID), &wire.ComplaintCertificate{Complaint: complaint}
		job := &verify.AggregationJob{Verifier: verifier, Complaint: &complaint, Shares: signShares(network, message, threshold-1)}
		job.Run()
		require.False(t, job.IsComplete())
		certificate.Signers, certificate.Signature, _ = verifier.AggregateShares(message, job.Shares)
		require.False(t, isValid(certificate))
		certificate.Signers.Add(threshold)
		require.False(t, isValid(certificate))

		job = &verify.AggregationJob{Verifier: verifier, Complaint: &complaint, Shares: signShares(network, message, threshold)}
		job.Run()
		require.True(t, isValid(job.GetComplaintCertificate()))
		require.Nil(t, job.GetCertificate().GetMessage())

		skipped := network.SignStatement(protocol.Statement{Type: protocol.TypeSkip, MemberSetHash: verifier.MemberSetHash, Round: 1}, network.ListQuorum()...)
		require.False(t, isValid(&wire.ComplaintCertificate{Complaint: complaint, Signers: skipped.Signers, Signature: skipped.VoteSignature}))
	}
}

func TestChainWithOneInvalidCertificateHasNoResult(t *testing.T) {
	network := testnet.New(4, 1, protocol.GetDefaultParameters())
	for name, edit := range map[string]func(*protocol.LeaderCertificate, *wire.Certificate){
		"valid":               func(*protocol.LeaderCertificate, *wire.Certificate) {},
		"commit below quorum": func(c *protocol.LeaderCertificate, _ *wire.Certificate) { *c = *network.CertifyHeader(&c.Header, 0, 1) },
		"commit's round":      func(c *protocol.LeaderCertificate, _ *wire.Certificate) { c.VoteRound++ },
		"vote's type":         func(_ *protocol.LeaderCertificate, c *wire.Certificate) { c.Type = protocol.TypePrepare },
		"attached header":     func(_ *protocol.LeaderCertificate, c *wire.Certificate) { c.Header.TimeUnixMillis++ },
		"votes below quorum": func(_ *protocol.LeaderCertificate, c *wire.Certificate) {
			c.SignedStatement = *network.SignStatement(c.Statement, 0, 1)
		},
	} {
		chain := network.BuildChain(2, nil)
		job := &verify.ChainJob{
			Verifier: network.Verifier, Commits: []verify.UnverifiedCommit{{Certificate: chain[0], Verifier: network.Verifier}},
			Certificates: []*wire.Certificate{{SignedStatement: *chain[1].BuildCommit(), Header: &chain[1].Header}},
		}
		edit(chain[0], job.Certificates[0])
		_, isValid := job.GetResult()
		require.False(t, isValid, "before Run")
		finished := make(chan verify.Job)
		verify.NewPool(func(job verify.Job) { finished <- job }).SubmitJob(job)
		require.Same(t, job, <-finished)
		_, isValid = job.GetResult()
		require.Equal(t, name == "valid", isValid, name)
	}
}

func TestAggregationBlamesOnlyInvalidSumsAndShares(t *testing.T) {
	network := testnet.New(31, 1, protocol.GetDefaultParameters())
	verifier := network.Verifier
	vote := protocol.Statement{Type: protocol.TypeSkip, MemberSetHash: verifier.MemberSetHash, Round: 1}
	for name, test := range map[string]struct {
		signerCount                      int
		invalidIndexes                   []int
		isSecondSumMalformed             bool
		expectedSenders, expectedSigners []int
		isComplete                       bool
	}{
		"quorum":           {signerCount: 21, isComplete: true},
		"one below":        {signerCount: 20},
		"invalid sum":      {signerCount: 21, invalidIndexes: []int{3}, expectedSenders: []int{0}},
		"malformed sum":    {signerCount: 21, isSecondSumMalformed: true, expectedSenders: []int{8}},
		"invalid share":    {signerCount: 21, invalidIndexes: []int{17}, expectedSigners: []int{17}},
		"a quorum remains": {signerCount: 22, invalidIndexes: []int{17}, expectedSigners: []int{17}, isComplete: true},
	} {
		t.Run(name, func(t *testing.T) {
			shares := signShares(network, vote.BuildMessage(verifier.NetworkID), test.signerCount, test.invalidIndexes...)
			job := &verify.AggregationJob{Verifier: verifier, Vote: vote, Shares: shares[16:]}
			for group := range slices.Chunk(shares[:16], 8) {
				sum, _ := verifier.AggregateVotes(vote, group)
				job.Sums = append(job.Sums, &verify.PartialSum{SignedStatement: sum, SenderIndex: group[0].SignerIndex})
			}
			if test.isSecondSumMalformed {
				job.Sums[1].VoteSignature = protocol.VoteSignature{1}
			}
			job.Run()
			var senders, signers []int
			for _, sum := range job.InvalidSums {
				senders = append(senders, sum.SenderIndex)
			}
			for _, share := range job.Invalid {
				signers = append(signers, share.SignerIndex)
			}
			require.Equal(t, test.expectedSenders, senders)
			require.Equal(t, test.expectedSigners, signers)
			certificate := job.GetCertificate().GetMessage()
			if require.Equal(t, test.isComplete, certificate != nil); test.isComplete {
				require.NoError(t, verifier.VerifyQuorum(&certificate.SignedStatement))
			}
		})
	}
}

func TestRepeatedRunsSearchEveryBlock(t *testing.T) {
	network := testnet.New(130, 1, protocol.GetDefaultParameters())
	vote := protocol.Statement{Type: protocol.TypeSkip, MemberSetHash: network.Verifier.MemberSetHash, Round: 1}
	job := &verify.AggregationJob{Verifier: network.Verifier, Vote: vote, Shares: signShares(network, vote.BuildMessage(network.Verifier.NetworkID), 70, 0, 69)}
	job.Run()
	job.Run()
	require.Equal(t, []int{68, 68}, []int{len(job.Shares), job.ValidCount})
}
