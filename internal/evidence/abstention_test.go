package evidence_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/evidence"
	"laketon.example/laketon/internal/lab/knownissue"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

// Of 7 members, 5 sign a commit certificate and 6 an abstention certificate.

func (c *cluster) signCurrentRound(voteType protocol.StatementType, indexes ...int) *protocol.SignedStatement {
	return c.signVotes(c.buildStatement(voteType, c.round, 0), indexes...)
}

func relaySum(sum *protocol.SignedStatement, receivers ...*testNode) {
	deliverMessage(0, &wire.Certificate{SignedStatement: *sum}, receivers...)
}

func TestAbstentionsBelowTheThresholdAreNotStored(t *testing.T) {
	c := newModelCluster(t, 7, 6)
	expectedCount := c.sumStatistics().RecordCount
	abstention := c.buildMessage(0, c.buildStatement(protocol.TypeAbstain, c.round, 0))
	require.False(t, evidence.CarriesStatement(abstention))
	deliverMessage(0, abstention, c.nodes...)
	relaySum(c.signCurrentRound(protocol.TypeAbstain, 0, 1, 2, 3, 4), c.nodes...)
	c.nodes[0].HandleTransfer(&evidence.Transfer{Statements: []protocol.SignedStatement{*c.signCurrentRound(protocol.TypeAbstain, 0)}})
	c.commitRound(c.listQuorum(true), c.nodes)
	c.runFor(proofTimeout)
	require.Equal(t, expectedCount, c.sumStatistics().RecordCount)
	c.requireProofs(nil)
}

func TestAbstentionCertificateConflictsOnlyWithACommitCertificate(t *testing.T) {
	for name, test := range map[string]struct {
		voteType          protocol.StatementType
		signers, expected []int
	}{
		"commit certificate":  {protocol.TypeCommit, []int{0, 1, 2, 3, 6}, []int{0, 1, 2, 3}},
		"sum of commit votes": {protocol.TypeCommit, []int{0, 1, 2, 3}, nil},
		"prepare certificate": {protocol.TypePrepare, []int{0, 1, 2, 3, 6}, nil},
		"skip certificate":    {protocol.TypeSkip, []int{0, 1, 2, 3, 6}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			c := newModelCluster(t, 7, 5)
			west, east := c.splitHalves()
			deliverCertificate(c.signCurrentRound(protocol.TypeAbstain, 0, 1, 2, 3, 4, 5), west...)
			c.sendStatement(4, c.buildStatement(protocol.TypeCommit, c.round, 0), west...)
			relaySum(c.signCurrentRound(test.voteType, test.signers...), east...)
			c.healAndRequireProofs(test.expected)
			c.runFor(proofTimeout)
			c.requireProofs(test.expected)
		})
	}
}

func TestUnexpectedAbstentionCertificateIsAnnounced(t *testing.T) {
	c := newModelCluster(t, 7, 5)
	relaySum(c.signCurrentRound(protocol.TypeAbstain, 0, 1, 2, 3, 4, 5), c.nodes[0])
	deliverCertificate(c.signCurrentRound(protocol.TypeCommit, 0, 1, 2, 3, 6), c.nodes[1])
	c.requireProofs([]int{0, 1, 2, 3})
}

func TestSmallerSumsReplaceNoCommitCertificate(t *testing.T) {
	for name, addSum := range map[string]func(*testNode, *protocol.SignedStatement){
		"sums of the node":   (*testNode).AdoptStatement,
		"sums of its sender": func(node *testNode, sum *protocol.SignedStatement) { relaySum(sum, node) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newModelCluster(t, 7, 6)
			// A relayed sum is verified once it contains three earlier ones.
			for _, signers := range [][]int{{0}, {1}, {2}, {0, 1, 2}, {3}, {4}, {3, 4}, {2, 3, 4}} {
				addSum(c.nodes[0], c.signCurrentRound(protocol.TypeCommit, signers...))
			}
			c.runFor(proofTimeout)
			relaySum(c.signCurrentRound(protocol.TypeCommit, 0, 1, 2, 3, 4), c.nodes...)
			c.runFor(proofTimeout)
			deliverCertificate(c.signCurrentRound(protocol.TypeAbstain, 0, 1, 2, 3, 4, 5), c.nodes...)
			c.requireProofs([]int{0, 1, 2, 3, 4})
		})
	}
}

func TestSearchAfterAForkAnnouncesArchivedAbstentionCertificates(t *testing.T) {
	c, network := newCurveCluster(t, 7, 5)
	deliverCertificate(c.signCurrentRound(protocol.TypeAbstain, 0, 1, 2, 3, 4, 5), c.nodes[0])
	deliverCertificate(c.signCurrentRound(protocol.TypeCommit, 0, 1, 2, 3, 6), c.nodes[1])
	c.round = 500
	c.runHealthyRounds(20, c.nodes)
	c.restartNode(c.nodes[0])
	c.requireProofs(nil)
	buildBranch := func(round uint64) protocol.LeaderCertificate {
		return *network.BuildChain(1, func(header *protocol.Header) { header.Round = round })[0]
	}
	c.nodes[0].HandleFork(&evidence.Fork{First: buildBranch(400), Second: buildBranch(401)})
	c.requireProofs([]int{0, 1, 2, 3})
}

// Expected failure: an honest member whose vote log was rolled back signs the same pair, so it can be no evidence.
func TestKnownIssueCommitAndAbstentionGoUnproved(t *testing.T) {
	isProved := func(voteType protocol.StatementType) bool {
		c := newModelCluster(t, 4, 1)
		c.sendStatement(0, c.buildStatement(voteType, c.round, 0), c.nodes...)
		c.commitRound(c.listQuorum(true), c.nodes)
		c.runFor(proofTimeout)
		return c.nodes[0].accused[0]
	}
	require.True(t, isProved(protocol.TypeSkip), "control: a skip vote is evidence")
	knownissue.RequireReproduced(t, !isProved(protocol.TypeAbstain))
}
