package node

import (
	"context"
	"time"

	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/transport"
)

const timerTolerance = 20 * time.Microsecond

func (n *node) runVotingLoop(ctx context.Context, timer *wakeTimer) {
	var events []event
	// armedDeadline is the timer's expiry. Setting it is a system call, so a change within timerTolerance is ignored.
	var armedDeadline time.Duration
	for signalChannel(n.inbox.wake); ; {
		select {
		case <-ctx.Done():
			return
		case <-n.inbox.wake:
		}
		events = n.inbox.takeEvents(events)
		now := n.readClocks()
		for _, next := range events {
			if next.call != nil {
				next.call(now)
			} else {
				n.engine.HandleMessage(now, next.from, next.message)
			}
		}
		now = n.readClocks()
		actions := n.engine.AdvanceState(now)
		n.performActions(now, &actions)
		if armedDeadline <= now.Monotonic || (actions.Deadline-armedDeadline).Abs() > timerTolerance {
			armedDeadline = actions.Deadline
			timer.setDelay(armedDeadline - time.Since(n.startTime))
		}
	}
}

func (n *node) performActions(now consensus.Instant, actions *consensus.Actions) {
	n.requestSignatures(actions)
	for _, request := range actions.UnloggedRequests {
		if result, err := n.signer.SignUnlogged(request); err == nil {
			n.submitCall(func(now consensus.Instant) { n.engine.HandleUnlogged(now, result) })
		}
	}
	for _, job := range actions.Jobs {
		n.verification.SubmitJob(job)
	}
	n.performSends(actions.Sends)
	for _, id := range actions.LinkRequests {
		n.network.RequestLink(transport.PeerID(id))
	}
	if fork := actions.Fork; fork != nil {
		for _, hook := range n.hooks.onFork {
			hook(fork)
		}
		n.logFork(fork)
	}
	// A client that holds a certificate must see its batch in the status. But the status
	// may end a catch-up only after the certificates, or the API would deny their batches.
	wasCatchingUp := n.status.Load().IsCatchingUp
	if !wasCatchingUp {
		n.publishStatus(now)
	}
	for _, commit := range actions.Commits {
		n.server.PublishCertificate(commit.Certificate)
	}
	if wasCatchingUp {
		n.publishStatus(now)
	}
	for _, leaderless := range actions.Leaderless {
		n.server.PublishLeaderless(leaderless.Round, string(leaderless.Reason))
	}
	for _, hook := range n.hooks.onActions {
		hook(now, actions)
	}
}

// reportFork halts the node from any goroutine, on a fork that the engine has not seen.
func (n *node) reportFork(fork *consensus.Fork) {
	n.submitCall(func(now consensus.Instant) {
		n.engine.HaltSigning(consensus.ReasonFork)
		n.performActions(now, &consensus.Actions{Fork: fork})
	})
}

func (n *node) logFork(fork *consensus.Fork) {
	n.logger.Error("two certified headers contradict each other, so more than a third of the members are faulty; this node stops serving",
		"received_batch", fork.Received.Header.Batch, "received_header", fork.Received.Header.ComputeHash())
}
