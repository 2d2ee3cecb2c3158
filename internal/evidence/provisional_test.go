package evidence_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/knownissue"
	"laketon.example/laketon/internal/protocol"
)

// proveInMinority returns two nodes that are linked to at most f members, and have each received one of two conflicting votes of member 0.
func proveInMinority(t *testing.T, stallDuration time.Duration) (*cluster, []*testNode) {
	c := newModelCluster(t, 13, 1)
	minority, _ := c.splitNodes(2)
	c.runFor(time.Second)
	c.clockOffset = stallDuration
	for variant, node := range minority {
		c.sendStatement(0, c.buildStatement(protocol.TypePrepare, c.round, uint64(variant)), node)
	}
	c.runFor(proofTimeout)
	return c, minority
}

func TestMinorityAccusesWithinADayWithoutBatches(t *testing.T) {
	_, minority := proveInMinority(t, 23*time.Hour)
	for _, node := range minority {
		require.True(t, node.accused[0])
		require.Empty(t, node.ListProvisionalProofs())
	}
}

// Expected failure: the node may lack the headers that expired the proof's keys (journal/bugs/minority-withholds-proof.md). The previous test is the control.
func TestKnownIssueMinorityWithholdsProofAfterADay(t *testing.T) {
	_, minority := proveInMinority(t, 25*time.Hour)
	knownissue.RequireReproduced(t, !minority[0].accused[0] && len(minority[0].ListProvisionalProofs()) > 0)
}

func TestMinorityHasProvisionalProofAfterADayWithoutBatches(t *testing.T) {
	c, minority := proveInMinority(t, 25*time.Hour)
	for _, node := range minority {
		require.Empty(t, node.accused)
		provisional := node.ListProvisionalProofs()
		require.Len(t, provisional, 1)
		require.Equal(t, []protocol.MemberID{0}, provisional[0].Accused)
	}
	c.splitNodes(0)
	c.runFor(proofTimeout)
	require.True(t, minority[0].accused[0])
	require.Empty(t, minority[0].ListProvisionalProofs())
}

func TestProvedAgeWithinADayMakesProvisionalProofOrdinary(t *testing.T) {
	c, minority := proveInMinority(t, 25*time.Hour)
	minority[0].SetProvedAge(new(protocol.RetentionTime))
	minority[1].SetProvedAge(new(protocol.RetentionTime + time.Millisecond))
	c.runFor(time.Second)
	require.True(t, minority[0].accused[0])
	require.Empty(t, minority[0].ListProvisionalProofs())
	require.Empty(t, minority[1].accused)
}
