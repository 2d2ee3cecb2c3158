package evidence_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/evidence"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
)

// Retained claims are answered without a further page, so the pause in reading claims does not bound their answers.
func TestUnreadAnswersToRetainedClaimsAreBounded(t *testing.T) {
	const memberCount, roundCount = 45, 25
	c := newModelCluster(t, memberCount, memberCount-1)
	page := evidence.Page{Log: evidence.LogClaims}
	for offset := range uint64(roundCount) {
		page.Claims = append(page.Claims, evidence.Claim{Type: protocol.TypeSeal, Number: c.round + offset, Signers: protocol.NewBitmap(memberCount, c.faultyMembers...)})
	}
	// The node polls a peer outside its sample only after a frame from it.
	c.nodes[0].receiveFrame(0, new(evidence.Frame))
	c.servePage(0, c.nodes[0], page)
	for _, claim := range page.Claims {
		for _, signer := range c.faultyMembers {
			c.acceptStatement(signer, c.buildStatement(protocol.TypeSeal, claim.Number, 0), c.nodes...)
		}
	}
	require.EqualValues(t, 1024, c.readPages(evidence.Poll{Log: evidence.LogConflicts}, time.Second)[0].Cursor.End)
}

func TestRestoredRecordsObeyTheQuotaAndAreHeldOnce(t *testing.T) {
	c := newModelCluster(t, 4, 3)
	node := c.nodes[0]
	senderQuota := c.fillOtherQuotas(node)
	before := node.GetStatistics().RecordCount
	for _, count := range []int{10, 10, 3 * senderQuota} {
		for offset := range uint64(count) {
			require.True(t, node.RestoreRecord(&evidence.Record{Statement: c.buildStatement(protocol.TypeSkip, c.round+offset, 0)}))
		}
		require.Equal(t, before+min(count, senderQuota), node.GetStatistics().RecordCount)
	}
}

func TestSumTakesOneVoteOfEachSigner(t *testing.T) {
	// Member 1 has the vote whose check starts the sum, and member 0 one that joins it.
	for repeatingSigner := range 2 {
		c := newModelCluster(t, 4, 3)
		vote := c.buildStatement(protocol.TypePrepare, c.round, 1)
		c.sendStatement(0, vote, c.nodes...)
		c.sendStatement(1, vote, c.nodes...)
		deliverMessage(repeatingSigner, c.buildMessage(2, vote), c.nodes...)
		deliverCertificate(c.signVotes(c.buildStatement(protocol.TypePrepare, c.round, 0), 1, 2, 3), c.nodes...)
		c.requireProofs([]int{1})
		require.Equal(t, 1, c.sumStatistics().CheckCount, "repeatingSigner=%d", repeatingSigner)
	}
}

func TestConvictionAfterTheExpiryOfItsKeysRestsOnAnotherProof(t *testing.T) {
	for _, isExpired := range []bool{false, true} {
		// The second member set is in office for over a day, or for 4 batches.
		parameters := protocol.GetDefaultParameters()
		parameters.PeriodMillis = 60_000
		parameters.EpochLength = uint32(protocol.RetentionTime/parameters.GetPeriod()) + 2
		if !isExpired {
			parameters.EpochLength = 4
		}
		c, network := newCurveCluster(t, 4, 3)
		_, second := network.HandOver(testnet.Edit{Parameters: &parameters}, nil)
		_, third := second.HandOver(testnet.Edit{Reinstated: []protocol.MemberID{2}}, nil)
		c.advanceHead(third, 0, 0, 0)
		c.serveProof(1, c.nodes[0], c.buildProof(0))
		require.Equal(t, !isExpired, c.nodes[0].accused[0], "isExpired=%t", isExpired)
	}
}
