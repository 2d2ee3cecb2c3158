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
			n.submitCall(func(consensus.Instant) { n.engine.HaltSigning(consensus.ReasonDiskFailure) })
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
	n.metrics.voteLogSync.startWrite()
	signed, err := n.signRequest(*job.request)
	n.metrics.voteLogSync.finishWrite(err)
	if err == nil {
		n.submitCall(func(now consensus.Instant) { n.engine.HandleSigned(now, signed) })
	}
	for _, hook := range n.hooks.onSigned {
		hook(job.request, signed, err)
	}
	return err
}

// signRequest uses the sync of a prepare vote for the rest of the round (journal/pairing-check.md).
func (n *node) signRequest(request signer.Request) (signer.Signed, error) {
	prepare, commit := request.Statement, request.Statement
	commit.Type = protocol.TypeCommit
	verifier, err := n.trust.FindVerifier(prepare.MemberSetHash)
	if err != nil || prepare.Type != protocol.TypePrepare {
		return n.signer.Sign(request)
	}
	return n.signer.SignAndPrecompute(request, commit, func() { verifier.PrecomputeVotes(prepare, commit) })
}
