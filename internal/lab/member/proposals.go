package member

import (
	"crypto/ed25519"
	"slices"

	"laketon.example/laketon/internal/lab/history"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/transport"
	"laketon.example/laketon/internal/wire"
)

var proposalKinds = findKinds("Proposal", "ForwardedProposal")

type proposalFrame struct {
	sender  protocol.MemberID
	payload []byte
}

func (r *recorder) retainProposal(sender protocol.MemberID, lane transport.Lane, payload []byte) {
	if len(r.member.settings.Liars) > 0 && lane == transport.LaneVoting && len(payload) > 0 && slices.Contains(proposalKinds, payload[0]) {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.recentProposals = appendRecent(r.recentProposals, proposalFrame{sender, payload})
	}
}

// recordPreparedProposal records the proposal that the member has voted for with prepare, if a liar signed it.
func (r *recorder) recordPreparedProposal(prepare protocol.Statement) {
	r.mutex.Lock()
	frames := slices.Clone(r.recentProposals)
	r.mutex.Unlock()
	expected := prepare
	expected.Type = protocol.TypeProposal
	for _, frame := range slices.Backward(frames) {
		message, err := wire.Decode(frame.payload)
		if err != nil {
			continue
		}
		proposal, _ := message.Body.(*wire.Proposal)
		signer := frame.sender
		if forwarded, isForwarded := message.Body.(*wire.ForwardedProposal); isForwarded {
			proposal, signer = &forwarded.Proposal, forwarded.Coordinator
		}
		// Liars keep their genesis keys.
		if proposal.Statement == expected && r.member.isLiar(signer) &&
			ed25519.Verify(r.member.genesis.MemberSet.Members[signer].IdentityKey[:], expected.BuildMessage(r.member.networkID), proposal.Signature[:]) {
			r.recordReceived(signer, expected)
			return
		}
	}
}

func (r *recorder) recordReceived(signer protocol.MemberID, statement protocol.Statement) {
	r.member.history.WriteRecord(history.Record{Received: &history.Received{Member: r.member.id, Signers: []protocol.MemberID{signer}, Statement: history.Statement(statement)}})
}
