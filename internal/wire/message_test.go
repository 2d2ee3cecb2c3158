package wire

import (
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

func listSampleMessages() []*Message {
	header := protocol.Header{Batch: 7, Convicted: protocol.NewBitmap(10, 3), Excluded: protocol.NewBitmap(10), SealDigest: &protocol.Hash{1}}
	vote := protocol.SignedStatement{Statement: protocol.Statement{Type: protocol.TypeCommit, Round: 9}, Signers: protocol.NewBitmap(10, 1, 9)}
	frontier := protocol.Frontier{}.AppendHeader(protocol.Hash{2})
	anchor := protocol.Anchor{Ticket: &protocol.TicketClaim{Member: 4}, Seal: &protocol.SealClaim{}, StampRoot: &protocol.Hash{3}}
	bodies := []Body{
		&Proposal{
			Statement: protocol.Statement{Type: protocol.TypeProposal}, Header: header,
			Evidence: []protocol.Evidence{{First: vote, Second: vote}}, StampPath: &protocol.Path{Hashes: []protocol.Hash{{4}}},
		},
		&Proposal{
			Statement: protocol.Statement{Type: protocol.TypeProposal},
			Header:    protocol.Header{Format: protocol.FormatV3, SealLag: 3, EarlySeals: [protocol.MaxEarlySealCount]*protocol.Hash{1: {6}}},
			EarlySealProofs: [protocol.MaxEarlySealCount]EarlySealProof{
				1: {Signature: new(protocol.Signature), Availability: new(protocol.Availability)},
			},
		},
		&Vote{Statement: vote.Statement},
		&Certificate{SignedStatement: vote, Header: &header},
		&AuditResponse{Anchors: []protocol.Anchor{anchor}, StampRoots: []protocol.Hash{{5}}},
		&Chain{Frontier: &frontier, Commits: []protocol.LeaderCertificate{{Header: header}}, Certificates: []Certificate{{SignedStatement: vote}}},
		&FrontierResponse{frontier},
		&RecoveryReply{LatestStatement: &vote},
		&SetOffer{Step: StepSupply, Requests: SetRequests{
			Change: &protocol.ApprovedChange{Change: protocol.Change{Joining: []protocol.Applicant{{}}}, Approvals: []protocol.Approval{{}}}, Rotations: []protocol.Rotation{{}},
		}},
		&Directory{
			Handovers: []protocol.Handover{{Certificate: protocol.LeaderCertificate{Header: header}, Update: protocol.SetUpdate{Updated: []protocol.Member{{}}}}},
			Named:     &NamedSet{Certificate: protocol.LeaderCertificate{Header: header}}, Addresses: []MemberAddress{{}},
		},
	}
	var messages []*Message
	for _, body := range bodies {
		messages = append(messages, &Message{Progress: Progress{SetNumber: 1, Round: 2, Batch: 3}, Body: body})
	}
	return messages
}

func TestRefuseTruncatedAndExtendedMessages(t *testing.T) {
	for _, message := range listSampleMessages() {
		encoded := codec.Encode(message)
		decoded, err := Decode(encoded)
		require.NoError(t, err)
		require.IsType(t, message.Body, decoded.Body)
		require.Equal(t, encoded, codec.Encode(decoded))
		for length := range encoded {
			_, err := Decode(encoded[:length])
			require.ErrorIs(t, err, codec.ErrMalformed, "%T cut at %d", message.Body, length)
		}
		_, err = Decode(append(encoded, 0))
		require.ErrorIs(t, err, codec.ErrMalformed)
	}
}

func TestRefuseStatementOfAnotherType(t *testing.T) {
	for _, body := range []Body{
		&Vote{Statement: protocol.Statement{Type: protocol.TypeProposal}},
		&Proposal{Statement: protocol.Statement{Type: protocol.TypePrepare}},
		&Certificate{SignedStatement: protocol.SignedStatement{Statement: protocol.Statement{Type: protocol.TypeSeal}}},
	} {
		_, err := Decode(codec.Encode(&Message{Body: body}))
		require.ErrorContains(t, err, "statementType")
	}
}

func FuzzDecodeMessage(f *testing.F) {
	for _, message := range listSampleMessages() {
		f.Add(codec.Encode(message))
	}
	for _, entry := range bodyTypes {
		body, _ := reflect.TypeAssert[Body](reflect.New(entry.Type))
		f.Add(codec.Encode(&Message{Body: body}))
	}
	f.Fuzz(func(t *testing.T, frame []byte) {
		if message, err := Decode(frame); err == nil {
			require.Equal(t, frame, codec.Encode(message))
		}
	})
}

// A longer proposal needs a second copy on the stream for each member with a stamp root.
func TestUsualProposalOfVersion3FitsDatagramAt300Members(t *testing.T) {
	const stampPathLength = 9
	members := protocol.NewBitmap(300)
	proposal := &Proposal{
		Statement: protocol.Statement{Type: protocol.TypeProposal},
		Header:    protocol.Header{Format: protocol.FormatV3, SealLag: 3, Convicted: members, Excluded: members},
		StampPath: &protocol.Path{Hashes: make([]protocol.Hash, stampPathLength)},
	}
	proposal.EarlySealProofs[0] = EarlySealProof{Signature: new(protocol.Signature), Availability: &protocol.Availability{Signers: members}}
	require.LessOrEqual(t, len(codec.Encode(&Message{Body: proposal})), MaxDatagramSize)
	require.Len(t, codec.Encode(&protocol.LeaderCertificate{Header: proposal.Header, Signers: members}), 669)
}
