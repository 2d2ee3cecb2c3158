package member

import (
	"bytes"
	"crypto/ed25519"
	"slices"
	"time"

	"laketon.example/laketon/internal/lab/history"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/transport"
	"laketon.example/laketon/internal/wire"
)

var proposalKinds = findKinds("Proposal", "ForwardedProposal")

type proposalFrame struct {
	sender    protocol.MemberID
	payload   []byte
	arrivedAt time.Time
}

func (r *recorder) retainProposal(sender protocol.MemberID, lane transport.Lane, payload []byte) {
	if lane == transport.LaneVoting && len(payload) > 0 && slices.Contains(proposalKinds, payload[0]) {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.recentProposals = appendRecent(r.recentProposals, proposalFrame{sender, payload, time.Now()})
	}
}

func (r *recorder) listProposalFrames() []proposalFrame {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Clone(r.recentProposals)
}

// findProposal returns nil unless prepare is a vote for the proposal in frame. It verifies no signature.
func (frame proposalFrame) findProposal(prepare protocol.Statement) (proposal *wire.Proposal, signer protocol.MemberID) {
	message, err := wire.Decode(frame.payload)
	if err != nil {
		return nil, 0
	}
	proposal, _ = message.Body.(*wire.Proposal)
	signer = frame.sender
	if forwarded, isForwarded := message.Body.(*wire.ForwardedProposal); isForwarded {
		proposal, signer = &forwarded.Proposal, forwarded.Coordinator
	}
	if prepare.Type = protocol.TypeProposal; proposal.Statement != prepare {
		return nil, 0
	}
	return proposal, signer
}

// measureProposalAge returns [history.MemberStatement.ProposalAge] for a statement that is being sent.
func (r *recorder) measureProposalAge(statement protocol.Statement) history.Duration {
	if statement.Type != protocol.TypePrepare {
		return 0
	}
	for _, frame := range r.listProposalFrames() {
		// The search for the hash spares decoding the proposals of other rounds.
		if age := time.Since(frame.arrivedAt); age >= history.MinProposalAge && bytes.Contains(frame.payload, statement.HeaderHash[:]) {
			if proposal, _ := frame.findProposal(statement); proposal != nil {
				return history.Duration(age)
			}
		}
	}
	return 0
}

// recordPreparedProposal records the proposal that the member has voted for with prepare, if a liar signed it.
func (r *recorder) recordPreparedProposal(prepare protocol.Statement) {
	if len(r.member.settings.Liars) == 0 {
		return
	}
	for _, frame := range slices.Backward(r.listProposalFrames()) {
		// Liars keep their genesis keys.
		if proposal, signer := frame.findProposal(prepare); proposal != nil && r.member.isLiar(signer) &&
			ed25519.Verify(r.member.genesis.MemberSet.Members[signer].IdentityKey[:], proposal.Statement.BuildMessage(r.member.networkID), proposal.Signature[:]) {
			r.recordReceived(signer, proposal.Statement)
			return
		}
	}
}

func (r *recorder) recordReceived(signer protocol.MemberID, statement protocol.Statement) {
	r.member.history.WriteRecord(history.Record{Received: &history.Received{Member: r.member.id, Signers: []protocol.MemberID{signer}, Statement: history.Statement(statement)}})
}
