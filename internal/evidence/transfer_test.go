package evidence_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/evidence"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/transport"
)

func TestTransfersCarryProofsAndHalvesWithoutALink(t *testing.T) {
	c := newModelCluster(t, 7, 2)
	departed, members := c.splitNodes(1)
	departed[0].HandleProof(c.buildProof(1))
	c.sendStatement(0, c.buildStatement(protocol.TypeSkip, c.round, 0), departed...)
	c.sendStatement(0, c.buildStatement(protocol.TypeCommit, c.round, 0), members[0])
	c.sendDistantVotes(200, departed...)
	for range 2 {
		c.runFor(3 * time.Second)
		for _, listed := range departed[0].ListTransfers() {
			transfer := new(evidence.Transfer)
			require.NoError(t, codec.Decode(codec.Encode(&listed), transfer))
			members[0].HandleTransfer(transfer)
		}
	}
	c.runFor(3 * time.Second)
	for _, node := range members {
		require.Equal(t, c.faultyMembers, node.listAccused())
	}
}

func TestForgedTransferCostsOneCheckAndAccusesNobody(t *testing.T) {
	c := newModelCluster(t, 4, 1)
	node, forged := c.nodes[0], c.buildProof(0)
	forged.First.Signers, forged.Second.Signers = protocol.NewBitmap(4, 3), protocol.NewBitmap(4, 3)
	node.HandleTransfer(&evidence.Transfer{Proofs: slices.Repeat([]protocol.Evidence{*forged}, 64)})
	node.HandleTransfer(&evidence.Transfer{Statements: slices.Repeat([]protocol.SignedStatement{forged.First, forged.Second}, 64)})
	c.runFor(time.Second)
	c.requireProofs(nil)
	require.Equal(t, 2+1, node.GetStatistics().CheckCount)
	require.False(t, node.isOffender(3))
}

func TestLargestTransferFitsAnUpload(t *testing.T) {
	seal := protocol.SignedStatement{Statement: protocol.Statement{Type: protocol.TypeSeal, Batch: 1}, Signers: protocol.NewBitmap(protocol.MaxMemberCount, 0)}
	largest := &evidence.Transfer{Proofs: slices.Repeat([]protocol.Evidence{{First: seal, Second: seal}}, 64), Statements: slices.Repeat([]protocol.SignedStatement{seal}, 128)}
	require.LessOrEqual(t, len(codec.Encode(largest)), transport.MaxUploadSize)
}

func FuzzTransfer(f *testing.F) {
	c := newModelCluster(f, 4, 1)
	skip := *c.signVotes(c.buildStatement(protocol.TypeSkip, 1, 0), 0)
	proposal := *c.signStatement(0, c.buildStatement(protocol.TypeProposal, 1, 1))
	f.Add(codec.Encode(&evidence.Transfer{Proofs: []protocol.Evidence{{First: skip, Second: skip}}, Statements: []protocol.SignedStatement{skip, proposal}}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if transfer := new(evidence.Transfer); codec.Decode(encoded, transfer) == nil {
			c := newModelCluster(t, 4, 1)
			c.nodes[0].HandleTransfer(transfer)
			c.runFor(time.Second)
			c.requireProofs(nil)
		}
	})
}

func TestAdoptedHalvesOfTwoStandbysAreProved(t *testing.T) {
	c := newModelCluster(t, 7, 1)
	standbys, holders := c.splitNodes(1)
	c.sendStatement(0, c.buildStatement(protocol.TypeSkip, c.round, 0), standbys...)
	holders[1].AdoptStatement(c.signVotes(c.buildStatement(protocol.TypeCommit, c.round, 0), 0))
	c.sendDistantVotes(200, standbys...)
	for range 2 {
		c.runFor(3 * time.Second)
		for _, transfer := range standbys[0].ListSharedTransfers(true) {
			for _, signed := range transfer.Statements {
				holders[0].AdoptStatement(&signed)
			}
		}
	}
	c.runFor(10 * time.Second)
	for _, node := range holders {
		require.Equal(t, c.faultyMembers, node.listAccused())
	}
}

func TestDepartedMemberUploadsOlderStatementsLast(t *testing.T) {
	const round, laterCount = 1000, 200
	c := newModelCluster(t, 7, 1)
	departed, members := c.splitNodes(1)
	c.sendStatement(0, c.buildStatement(protocol.TypeCommit, round, 0), members[0])
	for offset := range uint64(1 + laterCount) {
		c.sendStatement(0, c.buildStatement(protocol.TypeSkip, round+offset, 0), departed...)
	}
	for _, listTransfers := range []func() []evidence.Transfer{departed[0].ListTransfers, departed[0].ListOlderTransfers} {
		require.False(t, members[0].accused[0])
		for range 6 {
			for _, transfer := range listTransfers() {
				members[0].HandleTransfer(&transfer)
			}
			c.runFor(2 * time.Second)
		}
	}
	require.True(t, members[0].accused[0])
}

// uploadOnce lets leaver verify its announced statements, and passes them to receiver.
func (c *cluster) uploadOnce(leaver, receiver *testNode) {
	c.runFor(3 * time.Second)
	leaver.ListTransfers()
	c.runFor(time.Second)
	for _, transfer := range leaver.ListTransfers() {
		receiver.HandleLeaverTransfer(c.now, leaver.id, &transfer)
	}
	c.runFor(3 * time.Second)
}

// The holder of the second statement need not be the receiver, as when a forged handover hides a joiner from the leaver.
func TestOneUploadMeetsALaterExpectedStatementAtAnyMember(t *testing.T) {
	for uploadedType, expectedType := range map[protocol.StatementType]protocol.StatementType{
		protocol.TypeSkip: protocol.TypeCommit, protocol.TypeProposal: protocol.TypeProposal,
	} {
		for holderIndex := range 2 {
			c := newModelCluster(t, 4, 1)
			leavers, members := c.splitNodes(1)
			expected := c.buildStatement(expectedType, c.round, 0)
			c.sendStatement(0, c.buildStatement(uploadedType, c.round, 1), leavers...)
			c.commitRound(c.listQuorum(false), members)
			c.runHealthyRounds(20, members)
			c.uploadOnce(leavers[0], members[0])
			c.restartNode(members[0])
			c.sendStatement(0, expected, members[holderIndex])
			c.runFor(proofTimeout)
			require.True(t, members[0].accused[0] && members[1].accused[0], "uploadedType=%s holderIndex=%d", uploadedType, holderIndex)
		}
	}
}

func TestSignerCannotDisplaceItsUploadedStatement(t *testing.T) {
	c := newModelCluster(t, 4, 2)
	leavers, members := c.splitNodes(1)
	senderQuota := c.limitTable(members[0])
	c.sendStatement(0, c.buildStatement(protocol.TypeSkip, c.round, 0), leavers...)
	c.uploadOnce(leavers[0], members[0])
	c.sendDistantVotes(2*senderQuota, members...)
	c.sendStatement(0, c.buildStatement(protocol.TypeCommit, c.round, 0), members...)
	c.runFor(proofTimeout)
	require.True(t, members[0].accused[0])
}

func TestForgedUploadExposesOnlyTheLeaver(t *testing.T) {
	c := newModelCluster(t, 4, 1)
	forged := *c.signStatement(0, c.buildStatement(protocol.TypeProposal, c.round-1, 1))
	forged.Signers = protocol.NewBitmap(4, c.coordinator)
	c.nodes[0].HandleLeaverTransfer(c.now, 0, &evidence.Transfer{Statements: []protocol.SignedStatement{forged}})
	c.runFor(time.Second)
	require.True(t, c.nodes[0].isOffender(0))
	require.False(t, c.nodes[0].isOffender(protocol.MemberID(c.coordinator)))
	c.requireProofs(nil)
}
