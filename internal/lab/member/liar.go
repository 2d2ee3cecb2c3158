package member

import (
	"slices"
	"time"

	blst "github.com/supranational/blst/bindings/go"

	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/lab/adversary"
	"laketon.example/laketon/internal/lab/runkeys"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/storage/handoverlog"
	"laketon.example/laketon/internal/transport"
	"laketon.example/laketon/internal/wire"
)

const (
	// liarQueueLength bounds the messages that wait for the adversary. Further ones are dropped.
	liarQueueLength = 4096
	// A liar sends notices for the first maxNoticeCount conflicting statements after each change of
	// its conditions, each to maxNoticeReceiverCount members. One delivered conflict already demands a proof.
	maxNoticeCount         = 32
	maxNoticeReceiverCount = 4
)

// liar is the endpoint of a Byzantine member. One goroutine passes all messages through the adversary.
// It neither accepts nor spreads evidence.
type liar struct {
	transport.Network
	transport.Handler
	member    *member
	adversary *adversary.Liar
	trust     *protocol.TrustStore
	startTime time.Time
	calls     chan func(now consensus.Instant)

	applied     *conditions
	noticeCount int
}

func newLiar(m *member, handler transport.Handler) (*liar, error) {
	trust, err := protocol.RestoreTrustStore(m.genesis, nil) // The node has validated the genesis.
	if err != nil {
		return nil, err
	}
	coalition, voteKeys := make(map[protocol.MemberID]signer.Keys), make(voteKeyTable)
	for _, id := range m.settings.Liars {
		seeds := runkeys.DeriveOnlineSeeds(m.settings.Seed, id, 0)
		coalition[id], voteKeys[id] = signer.NewOnlineKeys(seeds), blst.KeyGen(seeds.Vote[:])
	}
	l := &liar{Handler: handler, member: m, trust: trust, startTime: time.Now(), calls: make(chan func(consensus.Instant), liarQueueLength), applied: new(conditions)}
	l.adversary, err = adversary.New(adversary.Config{
		Genesis: trust.GetLatestVerifier(), Self: m.id, Coalition: coalition, Seed: m.settings.Seed, FloodRate: m.settings.FloodRate,
		SignJointVote: voteKeys.signJointVote,
	})
	return l, err
}

type voteKeyTable map[protocol.MemberID]*blst.SecretKey

// signJointVote signs with the sum of the keys. One signature per key would let the
// liars' forgeries starve the honest members on the same machine (journal/decisions/fault-lab.md).
func (keys voteKeyTable) signJointVote(ids []protocol.MemberID, message []byte) protocol.VoteShare {
	var sum blst.SecretKey
	for _, id := range ids {
		sum.AddAssign(keys[id])
	}
	return protocol.VoteShare(new(blst.P1Affine).Sign(&sum, message, []byte(protocol.VoteCiphersuite)).Serialize())
}

func (l *liar) connectMesh(mesh transport.Network) {
	l.Network = mesh
	go l.runAdversary()
}

func convertIDs[To, From ~uint32](ids []From) []To {
	converted := make([]To, len(ids))
	for index, id := range ids {
		converted[index] = To(id)
	}
	return converted
}

// submitMessage decodes payload, and queues a call of handle for the adversary's goroutine.
func (l *liar) submitMessage(lane transport.Lane, payload []byte, handle func(consensus.Instant, *wire.Message)) {
	if lane == transport.LaneEvidence {
		return
	}
	if message, err := wire.Decode(payload); err == nil {
		l.submitCall(func(now consensus.Instant) { handle(now, message) })
	}
}

func (l *liar) submitCall(call func(consensus.Instant)) {
	select {
	case l.calls <- call:
	default:
	}
}

// HandleLinkPath implements [transport.Handler].
func (l *liar) HandleLinkPath(peer transport.PeerID, path wire.Path) {
	l.submitCall(func(consensus.Instant) { l.adversary.HandleLinkPath(protocol.MemberID(peer), path) })
	l.Handler.HandleLinkPath(peer, path)
}

// HandleLinkState implements [transport.Handler].
func (l *liar) HandleLinkState(peer transport.PeerID, processCount int) {
	l.submitCall(func(consensus.Instant) { l.adversary.HandleLinkState(protocol.MemberID(peer), processCount > 0) })
	l.Handler.HandleLinkState(peer, processCount)
}

// Send implements [transport.Network].
func (l *liar) Send(to []transport.PeerID, frame transport.Frame) {
	receivers := convertIDs[protocol.MemberID](to)
	l.submitMessage(frame.Lane, slices.Clone(frame.Payload), func(now consensus.Instant, message *wire.Message) {
		l.loadMemberSets(message.Progress.SetNumber)
		l.adversary.HandleOutgoing(now, consensus.Send{To: receivers, Message: message, Delivery: frame.Delivery})
	})
}

// loadMemberSets gives the adversary the sets in the node's handover log, if it lacks set setNumber. After an error, the next message repeats it.
func (l *liar) loadMemberSets(setNumber uint32) {
	knownNumber := l.trust.GetLatestVerifier().MemberSet.Number
	if setNumber <= knownNumber {
		return
	}
	handovers, _ := handoverlog.ReadHandovers(l.member.config.DataDirectory)
	for _, handover := range handovers[min(int(knownNumber), len(handovers)):] {
		if verifier, err := l.trust.AddHandover(handover); err == nil {
			l.adversary.AddMemberSet(verifier)
		}
	}
}

// HandleFrame implements [transport.Handler].
func (l *liar) HandleFrame(from transport.PeerID, lane transport.Lane, payload []byte) {
	if lane == transport.LaneEvidence {
		l.submitCall(func(consensus.Instant) { l.adversary.HandleEvidenceFrame(protocol.MemberID(from), payload) })
	}
	l.submitMessage(lane, payload, func(now consensus.Instant, message *wire.Message) {
		l.adversary.HandleIncoming(now, protocol.MemberID(from), message)
	})
}

func (l *liar) readClocks() consensus.Instant {
	return consensus.Instant{Monotonic: time.Since(l.startTime), UnixNanos: l.member.readWallClock().UnixNano()}
}

func (l *liar) runAdversary() {
	timer := time.NewTimer(0)
	for {
		l.applyConditions()
		select {
		case <-l.member.lifetime.Done():
			l.member.logger.Info("liar stopped", "behaviour_counts", l.adversary.GetCounts())
			return
		case <-l.applied.replaced:
		case <-timer.C:
		case call := <-l.calls:
			call(l.readClocks())
		}
		output := l.adversary.AdvanceState(l.readClocks())
		l.performOutput(&output)
		timer.Reset(output.Deadline - time.Since(l.startTime))
	}
}

func (l *liar) applyConditions() {
	current := l.member.conditions.Load()
	if current == l.applied {
		return
	}
	if !slices.Equal(current.behaviours, l.applied.behaviours) {
		if err := l.adversary.SetBehaviours(current.behaviours); err != nil {
			panic(err) // The scenario has validated the names.
		}
	}
	l.adversary.SetSides(current.side)
	l.applied, l.noticeCount = current, 0
}

func selectLane(message *wire.Message) transport.Lane {
	if message.IsBulk() {
		return transport.LaneSync
	}
	return transport.LaneVoting
}

func (l *liar) performOutput(output *adversary.Output) {
	for _, send := range output.Sends {
		l.Network.Send(convertIDs[transport.PeerID](send.To), transport.Frame{
			Lane: selectLane(send.Message), Payload: codec.Encode(send.Message), Delivery: send.Delivery,
		})
	}
	for _, frame := range output.Frames {
		l.Network.Send([]transport.PeerID{transport.PeerID(frame.To)}, transport.Frame{Lane: frame.Lane, Payload: frame.Data, Delivery: frame.Delivery})
	}
	for _, delivery := range output.Deliveries {
		l.Handler.HandleFrame(transport.PeerID(delivery.From), selectLane(delivery.Message), codec.Encode(delivery.Message))
	}
	for _, conflict := range output.Conflicts {
		receivers := slices.DeleteFunc(slices.Clone(conflict.To), func(id protocol.MemberID) bool {
			return l.member.isLiar(id) || l.applied.links[id].dropsOutgoing || slices.Contains(l.member.settings.ShippedMembers, id)
		})
		if len(receivers) > 0 && l.noticeCount < maxNoticeCount {
			l.noticeCount++
			receivers = receivers[:min(len(receivers), maxNoticeReceiverCount)]
			l.Network.Send(convertIDs[transport.PeerID](receivers), transport.Frame{Lane: transport.LaneVoting, Payload: encodeNotice(&conflict.Statement)})
		}
	}
}
