package member

import (
	"bytes"
	"fmt"
	"hash/maphash"
	"slices"
	"sync"

	"laketon.example/laketon/internal/lab/adversary"
	"laketon.example/laketon/internal/lab/history"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/transport"
	"laketon.example/laketon/internal/wire"
)

// conflictNoticeKind starts a frame that only the lab knows. With it a liar tells a receiver that a statement
// which it sent was validly signed and is part of a conflict, so that the receiver need verify nothing.
const conflictNoticeKind = 0xff

func encodeNotice(statement *protocol.Statement) []byte {
	return append([]byte{conflictNoticeKind}, codec.Encode(statement)...)
}

// retainedFrameCount is how many recent statements a recorder holds for each liar, and of its own.
const retainedFrameCount = 32

// findKinds returns the first bytes of the messages with the given names.
func findKinds(names ...string) (kinds []byte) {
	for kind := range evidenceIndex {
		if slices.Contains(names, formatKind(kind)) {
			kinds = append(kinds, byte(kind))
		}
	}
	if len(kinds) != len(names) {
		panic(fmt.Sprintf("names=%q match kinds=%v, expected one each", names, kinds))
	}
	return kinds
}

// statementKinds are the messages that can carry a statement of their sender.
var statementKinds = findKinds("Vote", "Certificate", "Proposal", "Seal")

// recorder is the endpoint of an honest member. It records the statements that the
// member sends, and the conflicting statements that reach it.
type recorder struct {
	transport.Network
	transport.Handler
	member *member

	mutex      sync.Mutex
	recentSent []protocol.Statement
	// recentHashes identifies the latest sent frames with a statement, so that a retransmission is not decoded.
	recentHashes []uint64
	// recentFrames holds, by liar, the latest frames with a statement.
	recentFrames map[protocol.MemberID][][]byte
	// recentProposals holds the latest frames with a proposal, of any sender, in a run with liars.
	recentProposals []proposalFrame
}

func newRecorder(m *member, handler transport.Handler) *recorder {
	return &recorder{Handler: handler, member: m, recentFrames: make(map[protocol.MemberID][][]byte)}
}

func (r *recorder) connectMesh(mesh transport.Network) { r.Network = mesh }

func hasStatement(lane transport.Lane, payload []byte) bool {
	return lane == transport.LaneVoting && len(payload) > 0 && slices.Contains(statementKinds, payload[0])
}

// findSignedStatement returns the statement in payload if sender is one of its signers.
func (r *recorder) findSignedStatement(payload []byte, sender protocol.MemberID) (statement protocol.Statement, isSigned bool) {
	message, err := wire.Decode(payload)
	if err != nil {
		return statement, false
	}
	// A collector's own vote leaves it only inside a certificate. In the genesis set, an id is an index.
	if certificate, isCertificate := message.Body.(*wire.Certificate); isCertificate {
		return certificate.Statement, certificate.MemberSetHash == r.member.memberSetHash && certificate.Signers.Contains(int(sender))
	}
	return adversary.FindStatement(message.Body)
}

func appendRecent[T any](recent []T, latest T) []T {
	return append(recent[max(0, len(recent)+1-retainedFrameCount):], latest)
}

// Send implements [transport.Network]. A statement is recorded before it leaves.
func (r *recorder) Send(to []transport.PeerID, frame transport.Frame) {
	r.member.frames.sent.addFrames(frame.Lane, frame.Payload, len(to))
	if hasStatement(frame.Lane, frame.Payload) && r.addSentFrame(frame.Payload) {
		if statement, isSigned := r.findSignedStatement(frame.Payload, r.member.id); isSigned && r.recordSent(statement) && statement.Type == protocol.TypePrepare {
			defer r.recordPreparedProposal(statement)
		}
	}
	r.Network.Send(to, frame)
}

var frameHashSeed = maphash.MakeSeed()

// addSentFrame returns false if payload was sent recently.
func (r *recorder) addSentFrame(payload []byte) bool {
	hash := maphash.Bytes(frameHashSeed, payload)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if slices.Contains(r.recentHashes, hash) {
		return false
	}
	r.recentHashes = appendRecent(r.recentHashes, hash)
	return true
}

// recordSent returns false if statement was recorded recently.
func (r *recorder) recordSent(statement protocol.Statement) bool {
	sentAt, proposalAge := history.ReadClock(), r.measureProposalAge(statement)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if slices.Contains(r.recentSent, statement) {
		return false
	}
	r.recentSent = appendRecent(r.recentSent, statement)
	r.member.frames.syncCount.Add(voteLogCount)
	r.member.history.WriteRecord(history.Record{At: sentAt, Sent: &history.MemberStatement{Member: r.member.id, Statement: history.Statement(statement), ProposalAge: proposalAge}})
	return true
}

// HandleFrame implements [transport.Handler].
func (r *recorder) HandleFrame(from transport.PeerID, lane transport.Lane, payload []byte) {
	r.member.frames.received.addFrames(lane, payload, 1)
	r.retainProposal(protocol.MemberID(from), lane, payload)
	if sender := protocol.MemberID(from); r.member.isLiar(sender) {
		var noticed protocol.Statement
		switch {
		case hasStatement(lane, payload):
			r.mutex.Lock()
			if !slices.ContainsFunc(r.recentFrames[sender], func(recent []byte) bool { return bytes.Equal(recent, payload) }) {
				r.recentFrames[sender] = appendRecent(r.recentFrames[sender], payload)
			}
			r.mutex.Unlock()
		case len(payload) > 0 && payload[0] == conflictNoticeKind && codec.Decode(payload[1:], &noticed) == nil:
			r.recordConflict(sender, noticed)
			return
		}
	}
	r.Handler.HandleFrame(from, lane, payload)
}

// recordConflict records noticed only if it has really arrived.
func (r *recorder) recordConflict(sender protocol.MemberID, noticed protocol.Statement) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, payload := range slices.Backward(r.recentFrames[sender]) {
		if statement, isSigned := r.findSignedStatement(payload, sender); isSigned && statement == noticed {
			r.recordReceived(sender, statement)
			return
		}
	}
}
