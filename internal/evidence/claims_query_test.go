package evidence_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/evidence"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

func TestDepartedMemberAnswersClaimsWithItsCertificates(t *testing.T) {
	for _, isRelayed := range []bool{false, true} {
		c := newModelCluster(t, 13, 4)
		departed, members := c.splitNodes(1)
		receiver := members[0]
		// These claims fill the first page.
		for round := range uint64(682) {
			c.sendStatement(1, c.buildStatement(protocol.TypePrepare, c.round, 1+round), receiver)
			c.commitRound(c.listQuorum(false), members[:1])
		}
		skip := c.buildRedundant(protocol.TypeSkip, c.round)
		deliverCertificate(c.signVotes(skip.Statement, c.listQuorum(!isRelayed)...), departed...)
		deliverMessage(12, skip, departed...)
		c.sendStatement(0, c.buildStatement(protocol.TypeCommit, c.round, 0), receiver)
		c.runFor(3 * time.Second)

		pageCount, uploadedCount := 0, 0
		for response := receiver.ListClaims(evidence.ClaimsRequest{Start: 1 << 40}, evidence.MaxClaimsPageLength); len(response.Claims) > 0; response = receiver.ListClaims(response.Next, evidence.MaxClaimsPageLength) {
			pageCount++
			for claims := response.Claims; len(claims) > 0; c.runFor(time.Second) {
				require.Less(t, c.now, time.Hour)
				answers := departed[0].AnswerClaims(claims)
				receiver.HandleTransfer(&answers.Transfer)
				claims, uploadedCount = answers.Remaining, uploadedCount+len(answers.Transfer.Statements)
			}
		}
		require.Equal(t, []int{0}, receiver.listAccused(), "isRelayed=%t", isRelayed)
		require.Equal(t, 2, pageCount)
		require.Equal(t, 1, uploadedCount)
	}
}

func TestClaimsBeyondOneTransferRemain(t *testing.T) {
	c := newModelCluster(t, 4, 1)
	answers := c.nodes[0].AnswerClaims(slices.Repeat([]evidence.Claim{{Type: protocol.TypeSkip, Number: 1, SignerIndex: 3}}, 130))
	require.Len(t, answers.Transfer.Statements, 128)
	require.Len(t, answers.Remaining, 2)
}

func FuzzClaimsResponse(f *testing.F) {
	f.Add(codec.Encode(&evidence.ClaimsResponse{Claims: []evidence.Claim{
		{Type: protocol.TypeSkip, Number: 1, SignerIndex: 3}, {Type: protocol.TypeProposal, Number: 1, Signers: protocol.NewBitmap(9, 3, 8)},
	}}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if response := new(evidence.ClaimsResponse); codec.Decode(encoded, response) == nil {
			node := newModelCluster(t, 4, 1).nodes[0]
			require.Empty(t, node.ListClaims(response.Next, evidence.MaxClaimsPageLength).Claims)
			require.NoError(t, codec.Decode(codec.Encode(new(node.AnswerClaims(response.Claims).Transfer)), new(evidence.Transfer)))
		}
	})
}

func TestClaimsQueryListsGossipedProposalOnce(t *testing.T) {
	c := newModelCluster(t, 4, 1)
	c.sendStatement(0, c.buildStatement(protocol.TypeProposal, c.round, 1), c.nodes[0])
	c.runFor(proofTimeout)
	response := c.nodes[1].ListClaims(evidence.ClaimsRequest{}, evidence.MaxClaimsPageLength)
	require.Len(t, response.Claims, 1)
	require.Empty(t, c.nodes[1].ListClaims(response.Next, evidence.MaxClaimsPageLength).Claims)
}

func TestDepartedMemberAnswersClaimWithAnnouncedHalf(t *testing.T) {
	for name, distance := range map[string]uint64{"near round": 0, "distant round": 1000} {
		t.Run(name, func(t *testing.T) {
			c := newModelCluster(t, 4, 1)
			departed, members := c.splitNodes(1)
			c.sendStatement(0, c.buildStatement(protocol.TypePrepare, c.round+distance, 1), departed...)
			c.sendStatement(0, c.buildStatement(protocol.TypePrepare, c.round+distance, 2), members[0])
			c.runFor(proofTimeout)
			require.Empty(t, members[0].listAccused())
			claims := members[0].ListClaims(evidence.ClaimsRequest{}, evidence.MaxClaimsPageLength).Claims
			for range 2 {
				answers := departed[0].AnswerClaims(claims)
				members[0].HandleTransfer(&answers.Transfer)
				claims = answers.Remaining
				c.runFor(time.Second)
			}
			require.Equal(t, []int{0}, members[0].listAccused())
		})
	}
}

func TestClaimsQueryListsInterleavedDistantClaimsAndProposalsOnce(t *testing.T) {
	c := newModelCluster(t, 4, 1)
	node, request := c.nodes[0], evidence.ClaimsRequest{}
	readPage := func() int {
		response := node.ListClaims(request, evidence.MaxClaimsPageLength)
		request = response.Next
		return len(response.Claims)
	}
	for offset := range uint64(4) {
		c.sendDistantVotes(200, node)
		c.runFor(2 * proofTimeout)
		c.sendStatement(0, c.buildStatement(protocol.TypeProposal, c.round+offset, 1), node)
		c.runFor(proofTimeout)
		if offset == 0 {
			require.Equal(t, 201, readPage())
		}
	}
	require.Equal(t, []int{512, 3*201 - 512, 0}, []int{readPage(), readPage(), readPage()})
}
