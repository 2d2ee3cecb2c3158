// Package adversary turns an honest member into a Byzantine one, for the
// simulator and the fault lab. It must not be linked into the product.
//
// A [Liar] sits between an unmodified consensus engine and the network, and
// works from messages alone. It is a seeded state machine without I/O, clock or
// goroutine: the caller passes every message in either direction to a Handle
// method, then calls [Liar.AdvanceState] and performs the returned [Output].
//
// The liars of one coalition share their keys and a seed, so they act in
// concert without a channel of their own. They send forgeries only to honest
// members, and therefore verify nothing that they receive.
package adversary

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/transport"
	"laketon.example/laketon/internal/wire"
)

// NoDeadline is the [Output.Deadline] of a liar that waits only for messages.
const NoDeadline = time.Duration(math.MaxInt64)

// DefaultFloodRate is the number of frames per second that a flooding liar sends.
const DefaultFloodRate = 200

// Config describes one liar. All fields but Self are the same in a coalition.
type Config struct {
	// GetPhaseTimeout, if set, returns the phase timeout after which enough honest members complain. The default is the declared one.
	GetPhaseTimeout func() time.Duration
	// Genesis is the verifier of the genesis member set.
	Genesis *protocol.Verifier
	Self    protocol.MemberID
	// Coalition holds the keys of every liar, Self included.
	Coalition map[protocol.MemberID]signer.Keys
	// SignJointVote, if set, returns the sum of the shares of ids, for the cost of one signature.
	SignJointVote func(ids []protocol.MemberID, message []byte) protocol.VoteShare
	Seed          uint64
	// Behaviours holds names from [ListBehaviours], or [All].
	Behaviours []string
	// FloodRate is in frames per second, over all receivers. 0 selects DefaultFloodRate.
	FloodRate int
}

// Output is the work that the caller of [Liar.AdvanceState] must perform.
type Output struct {
	// Deliveries go to the liar's own engine.
	Deliveries []Delivery
	// Sends and Frames go to the network.
	Sends  []consensus.Send
	Frames []Frame
	// Conflicts holds the validly signed statements, sent now or earlier, that
	// have turned out to conflict with another that this liar sent.
	Conflicts []SentStatement
	// Deadline is the monotonic time of the next call, unless a message comes first.
	Deadline time.Duration
}

// Delivery is a message for the liar's own engine.
type Delivery struct {
	From    protocol.MemberID
	Message *wire.Message
}

// Frame holds bytes that are usually not the encoding of any message.
type Frame struct {
	To       protocol.MemberID
	Lane     transport.Lane
	Data     []byte
	Delivery wire.Delivery
}

// packet is a message on its way to the network.
type packet struct {
	to       []protocol.MemberID
	message  *wire.Message
	delivery wire.Delivery
	// sendAt is the monotonic time before which the packet is held.
	sendAt time.Duration
	// isForged keeps a statement with an invalid signature out of Output.Conflicts.
	isForged bool
}

func (p packet) replaceBody(body wire.Body) packet {
	p.message = &wire.Message{Progress: p.message.Progress, Body: body}
	return p
}

func (p packet) replaceReceivers(to ...protocol.MemberID) packet {
	p.to = to
	return p
}

// Liar is one Byzantine member. It is not safe for concurrent use.
type Liar struct {
	// logNonces holds that of each member's latest recovery request.
	logNonces map[protocol.MemberID]uint64

	config Config
	now    consensus.Instant
	// random makes the choices that the coalition need not share.
	random *rand.Rand

	view     view
	schedule schedule
	counts   map[string]int
	sent     statementLog
	// isUnlinked is set for each member whose last link has ended.
	isUnlinked map[protocol.MemberID]bool
	// proofPollNumbers holds the number of each peer's pending poll for proofs.
	proofPollNumbers map[protocol.MemberID]uint64
	// takeovers holds the latest rounds that the liar coordinates instead of its engine.
	takeovers []*takeover
	// queue is in ascending order of sendAt. No packet is held for more than a
	// few periods, so the engine's rate bounds its length.
	queue  []packet
	output Output
}

// New returns a liar, or an error that names the invalid field of config.
func New(config Config) (*Liar, error) {
	if config.Coalition[config.Self] == nil {
		return nil, fmt.Errorf("create liar: coalition has no keys for self=%d", config.Self)
	}
	if config.FloodRate < 0 {
		return nil, fmt.Errorf("create liar: floodRate=%d, expected at least 0", config.FloodRate)
	}
	config.FloodRate = cmp.Or(config.FloodRate, DefaultFloodRate)
	l := &Liar{
		logNonces:        make(map[protocol.MemberID]uint64),
		config:           config,
		random:           rand.New(rand.NewPCG(config.Seed, uint64(config.Self))),
		proofPollNumbers: make(map[protocol.MemberID]uint64),
		view:             newView(config.Genesis, config.Coalition),
		counts:           make(map[string]int),
		isUnlinked:       make(map[protocol.MemberID]bool),
		output:           Output{Deadline: NoDeadline},
	}
	l.view.signJointVote = config.SignJointVote
	if err := l.SetBehaviours(config.Behaviours); err != nil {
		return nil, fmt.Errorf("create liar: %w", err)
	}
	return l, nil
}

// AddMemberSet supplies a later member set, which the liar enters when its engine does.
func (l *Liar) AddMemberSet(verifier *protocol.Verifier) {
	l.view.verifiers[verifier.MemberSetHash] = verifier
	l.view.verifiersByNumber[verifier.MemberSet.Number] = verifier
}

// SetSides names the members on one side of a partition. Conflicting statements
// then go to the honest members on that side and to the other honest members.
// With an empty side, they go to the two halves of the honest members in order of id.
func (l *Liar) SetSides(side []protocol.MemberID) {
	l.view.side = slices.Clone(side)
	l.view.splitHonest()
}

// HandleLinkPath takes the path to a member, by which the liar times its messages.
func (l *Liar) HandleLinkPath(id protocol.MemberID, path wire.Path) {
	l.view.delays[id] = (path.RoundTrip / 2).Round(delayResolution)
	l.view.maxDelay = max(l.view.maxDelay, l.view.delays[id])
}

// HandleLinkState records whether member id is linked. A conflict that is sent only once goes to linked members.
func (l *Liar) HandleLinkState(id protocol.MemberID, isLinked bool) { l.isUnlinked[id] = !isLinked }

func (l *Liar) isLinked(id protocol.MemberID) bool { return !l.isUnlinked[id] }

// GetCounts returns how often each behaviour has changed, dropped or added a message.
func (l *Liar) GetCounts() map[string]int { return maps.Clone(l.counts) }

// HandleOutgoing takes a message that the engine wants to send.
func (l *Liar) HandleOutgoing(now consensus.Instant, send consensus.Send) {
	l.now = now
	l.view.followProgress(send.Message.Progress)
	l.view.noteMessage(now, l.config.Self, send.Message)
	original := packet{to: send.To, message: send.Message, delivery: send.Delivery}
	if l.interceptOutgoing(original) {
		return
	}
	for _, whole := range l.applyGroup(groupCoordinator, []packet{original}) {
		colluders, honest := splitMembers(whole.to, l.view.isLiar)
		l.enqueuePackets(whole.replaceReceivers(colluders...))
		if l.isRevealingTakeover(whole) {
			honest = nil
		}
		packets := []packet{whole.replaceReceivers(honest...)}
		for current := groupCoordinator + 1; current < groupCount; current++ {
			packets = l.applyGroup(current, packets)
		}
		l.enqueuePackets(packets...)
	}
}

// HandleIncoming takes a message that the link has authenticated as sent by from.
func (l *Liar) HandleIncoming(now consensus.Instant, from protocol.MemberID, message *wire.Message) {
	l.now = now
	l.view.noteMessage(now, from, message)
	if request, isRequest := message.Body.(*wire.RecoveryRequest); isRequest {
		l.logNonces[from] = request.LogNonce
	}
	if l.interceptIncoming(from, message) {
		return
	}
	for current := range groupCount {
		chosen := l.chooseBehaviour(current, message.Body)
		if hook, isHook := chosen.behaviour.(interceptor); isHook && hook.interceptMessage(l, from, message) {
			l.counts[chosen.name]++
			return
		}
	}
	l.deliverMessage(from, message)
}

// AdvanceState returns the work that is due at now.
func (l *Liar) AdvanceState(now consensus.Instant) Output {
	l.now = now
	l.advanceFlood()
	l.advanceTakeovers()
	for len(l.queue) > 0 && l.hasReached(l.queue[0].sendAt) {
		due := l.queue[0]
		l.queue = l.queue[1:]
		l.output.Sends = append(l.output.Sends, consensus.Send{To: due.to, Message: due.message, Delivery: due.delivery})
		l.output.Conflicts = append(l.output.Conflicts, l.sent.recordPacket(due)...)
	}
	output := l.output
	l.output = Output{Deadline: NoDeadline}
	return output
}

// applyGroup passes packets through the behaviour of group current, and reuses their slice.
func (l *Liar) applyGroup(current group, packets []packet) []packet {
	for index := 0; index < len(packets) && len(l.schedule.groups[current]) > 0; index++ {
		p := packets[index]
		chosen := l.chooseBehaviour(current, p.message.Body)
		hook, isHook := chosen.behaviour.(rewriter)
		// An equivocator chooses its own receivers, so a vote for a colluder triggers it too.
		if !isHook || len(p.to) == 0 && (current != groupVotes || chosen.exposure != provable) {
			continue
		}
		if replacement, isRewritten := hook.rewritePacket(l, p); isRewritten {
			l.counts[chosen.name]++
			packets = slices.Replace(packets, index, index+1, replacement...)
			index += len(replacement) - 1
		}
	}
	return packets
}

func (l *Liar) enqueuePackets(packets ...packet) {
	for _, p := range packets {
		if len(p.to) == 0 {
			continue
		}
		p.sendAt = max(p.sendAt, l.now.Monotonic)
		index, _ := slices.BinarySearchFunc(l.queue, p.sendAt+1, func(queued packet, limit time.Duration) int { return cmp.Compare(queued.sendAt, limit) })
		l.queue = slices.Insert(l.queue, index, p)
	}
}

func (l *Liar) buildPacket(body wire.Body, to ...protocol.MemberID) packet {
	return packet{to: to, message: &wire.Message{Progress: l.view.progress, Body: body}}
}

func (l *Liar) deliverMessage(from protocol.MemberID, message *wire.Message) {
	l.output.Deliveries = append(l.output.Deliveries, Delivery{From: from, Message: message})
}

// hasReached reports whether deadline has come, and otherwise schedules a call for it.
func (l *Liar) hasReached(deadline time.Duration) bool {
	if l.now.Monotonic < deadline {
		l.output.Deadline = min(l.output.Deadline, deadline)
	}
	return l.now.Monotonic >= deadline
}

// splitMembers returns the ids that satisfy isSelected, and the others.
func splitMembers(ids []protocol.MemberID, isSelected func(protocol.MemberID) bool) (selected, others []protocol.MemberID) {
	for _, id := range ids {
		if isSelected(id) {
			selected = append(selected, id)
		} else {
			others = append(others, id)
		}
	}
	return selected, others
}

// intersectMembers splits ids by their presence in sorted, which is in ascending order.
func intersectMembers(ids, sorted []protocol.MemberID) (common, others []protocol.MemberID) {
	return splitMembers(ids, func(id protocol.MemberID) bool {
		_, isFound := slices.BinarySearch(sorted, id)
		return isFound
	})
}
