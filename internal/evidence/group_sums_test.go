package evidence_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

func TestVoteInSumIsProvedOnlyByItselfOrInCertificate(t *testing.T) {
	for name, deliverHalf := range map[string]func(*cluster, protocol.Statement){
		"vote at an honest collector": func(c *cluster, commit protocol.Statement) { c.sendStatement(0, commit, c.nodes[0]) },
		"certificate from the sum": func(c *cluster, commit protocol.Statement) {
			deliverCertificate(c.signVotes(commit, c.listQuorum(true)...), c.nodes[0])
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newModelCluster(t, 4, 1)
			commit := c.buildStatement(protocol.TypeCommit, c.round, 0)
			c.sendStatement(0, c.buildStatement(protocol.TypeSkip, c.round, 0), c.nodes[1])
			expected := c.nodes[0].GetStatistics().RecordCount
			deliverMessage(0, &wire.GroupSum{SignedStatement: *c.signVotes(commit, 0)}, c.nodes[0])
			c.runFor(proofTimeout)
			require.Equal(t, expected, c.nodes[0].GetStatistics().RecordCount)
			for _, node := range c.nodes {
				require.Empty(t, node.ListProofs())
			}
			deliverHalf(c, commit)
			c.requireProofs(c.faultyMembers)
		})
	}
}
