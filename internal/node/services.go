package node

import (
	"context"
	"sync"

	"golang.org/x/time/rate"

	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/wire"
	"laketon.example/laketon/protocol"
)

// hooks connects background services to the node. Services append to it while
// they start, before any goroutine runs. No hook may block.
type hooks struct {
	// tasks each run on their own goroutine until the context ends.
	tasks []func(ctx context.Context)
	// onMessage sees each decoded message on its link's goroutine. If it returns
	// true, the message is consumed and does not reach the engine.
	onMessage []func(from protocol.MemberID, message *wire.Message) (isConsumed bool)
	// onEvidenceFrame receives the frames of the evidence lane on their link's goroutine.
	onEvidenceFrame []func(from protocol.MemberID, frame []byte)
	// onLinkState sees each change of a peer's links, on a link's goroutine.
	onLinkState []func(peer protocol.MemberID, isLinked bool)
	// onSigned sees each result of the signer on the signer's goroutine.
	onSigned []func(request *signer.Request, signed signer.Signed, err error)
	// onFork sees a fork on the voting loop before the node reports it. It may block, because the node has halted.
	onFork []func(fork *consensus.Fork)
	// onActions sees the engine's actions on the voting loop, after the node has
	// sent and published them. It may use the engine, and lower actions.Deadline.
	onActions []func(now consensus.Instant, actions *consensus.Actions)
}

func (n *node) startServices() error {
	for _, start := range []func() error{
		n.startMetrics,
		n.startStatusPage,
		n.startClockMonitor,
		n.startArchiveWriter,
		n.startMembership,
		n.startHistoryServer,
		n.startBackfill,
		n.startEvidence,
		n.startStamps,
		n.startCollectorScaling,
		n.startGarbageCollection,
	} {
		if err := start(); err != nil {
			return err
		}
	}
	return nil
}

type peerMessage[T any] struct {
	from protocol.MemberID
	body T
}

// queueMessages diverts the messages with a body of type T from the engine to a
// queue, and drops them while it is full.
func queueMessages[T wire.Body](n *node, capacity int, isAdmitted func(from protocol.MemberID) bool) <-chan peerMessage[T] {
	queue := make(chan peerMessage[T], capacity)
	n.hooks.onMessage = append(n.hooks.onMessage, func(from protocol.MemberID, message *wire.Message) bool {
		body, isMatch := message.Body.(T)
		if isMatch && isAdmitted(from) {
			trySend(queue, peerMessage[T]{from, body})
		}
		return isMatch
	})
	return queue
}

// newPeerLimiters returns a function that gives each peer a token bucket of its own.
func newPeerLimiters(perSecond rate.Limit, burst int) func(protocol.MemberID) *rate.Limiter {
	var limiters sync.Map
	return func(id protocol.MemberID) *rate.Limiter {
		limiter, isKnown := limiters.Load(id)
		if !isKnown {
			limiter, _ = limiters.LoadOrStore(id, rate.NewLimiter(perSecond, burst))
		}
		return limiter.(*rate.Limiter)
	}
}

// newPeerLimiter returns a function that admits each peer at most perSecond times a second.
func newPeerLimiter(perSecond int) func(protocol.MemberID) bool {
	getLimiter := newPeerLimiters(rate.Limit(perSecond), perSecond)
	return func(id protocol.MemberID) bool { return getLimiter(id).Allow() }
}
