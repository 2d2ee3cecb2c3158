package node

import (
	"context"
	"errors"

	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/protocol"
)

// signingQueueLength bounds the requests that wait for a slow disk. Further ones
// are dropped, which costs this member's vote and nothing else.
const signingQueueLength = 64

type signingJob struct {
	// Exactly one field is set.
	horizon *signer.Position
	request *signer.Request
	// sentPrepare is a prepare vote whose certificate has not arrived yet.
	sentPrepare *protocol.Statement
}

// requestSignatures runs on the voting loop.
func (n *node) requestSignatures(actions *consensus.Actions) {
	// A horizon that does not fit is retried, because nothing may be signed before it.
	if actions.Horizon != nil {
		n.pendingHorizon = actions.Horizon
	}
	if n.pendingHorizon != nil && trySend(n.signingQueue, signingJob{horizon: n.pendingHorizon}) {
		n.pendingHorizon = nil
	}
	for index := range actions.SignRequests {
		if n.pendingHorizon == nil {
			trySend(n.signingQueue, signingJob{request: &actions.SignRequests[index]})
		}
	}
}

func (n *node) runSigner(ctx context.Context) {
	isLogFull := false
	for {
		var job signingJob
		select {
		case <-ctx.Done():
			return
		case job = <-n.signingQueue:
		}
		err := n.performSigningJob(job)
		switch {
		case errors.Is(err, signer.ErrLogFailed):
			n.logger.Error("this node stops signing", "error", err)
			n.submit(func(consensus.Instant) { n.engine.Halt(consensus.ReasonDiskFailure) })
			return
		case errors.Is(err, signer.ErrLogFull) && !isLogFull:
			n.logger.Error("this node does not vote until its archive is writable", "error", err)
		case err != nil:
			n.logger.Debug("signer refused a request", "error", err)
		}
		isLogFull = errors.Is(err, signer.ErrLogFull)
	}
}

func (n *node) performSigningJob(job signingJob) error {
	if job.horizon != nil {
		return n.signer.RecordHorizon(*job.horizon)
	}
	if job.sentPrepare != nil {
		n.precomputeRound(*job.sentPrepare)
		return nil
	}
	n.metrics.voteLogSync.startWrite()
	signed, err := n.signer.Sign(*job.request)
	n.metrics.voteLogSync.finishWrite(err)
	if err == nil {
		n.submit(func(now consensus.Instant) { n.handleSigned(now, signed) })
	}
	for _, hook := range n.hooks.onSigned {
		hook(job.request, signed, err)
	}
	return err
}

// handleSigned runs on the voting loop, which sends the vote before it yields its thread to the signer.
func (n *node) handleSigned(now consensus.Instant, signed signer.Signed) {
	n.engine.HandleSigned(now, signed)
	if signed.Statement.Type == protocol.TypePrepare && signed.Round == n.status.Load().Round {
		trySend(n.signingQueue, signingJob{sentPrepare: &signed.Statement})
	}
}

// precomputeRound uses the wait for the certificate of prepare, unless a request is waiting (journal/pairing-check.md).
func (n *node) precomputeRound(prepare protocol.Statement) {
	verifier, err := n.trust.FindVerifier(prepare.MemberSetHash)
	if err != nil || len(n.signingQueue) > 0 {
		return
	}
	commit := prepare
	commit.Type = protocol.TypeCommit
	verifier.PrecomputeVotes(prepare, commit)
	n.signer.PrecomputeVote(commit)
}
