package node

import (
	"context"
	"errors"
	"log/slog"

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

// signingService performs the signer's durable writes on a goroutine of its own.
type signingService struct {
	logger    *slog.Logger
	trust     *protocol.TrustStore
	signer    *signer.Signer
	engine    *engineHandle
	seals     *sealService
	syncTimer *syncTimer
	queue     chan signingJob
	// pendingHorizon belongs to the voting loop.
	pendingHorizon *signer.Position
}

func (n *node) newSigningService() *signingService {
	return &signingService{
		logger: n.logger, trust: n.trust, signer: n.signer, engine: n.engine, seals: n.services.seals,
		syncTimer: n.services.metrics.voteLogSync, queue: make(chan signingJob, signingQueueLength),
	}
}

// requestSignatures runs on the voting loop.
func (service *signingService) requestSignatures(actions *consensus.Actions) {
	// A horizon that does not fit is retried, because nothing may be signed before it.
	if actions.Horizon != nil {
		service.pendingHorizon = actions.Horizon
	}
	if service.pendingHorizon != nil && trySend(service.queue, signingJob{horizon: service.pendingHorizon}) {
		service.pendingHorizon = nil
	}
	for index := range actions.SignRequests {
		if service.pendingHorizon == nil {
			trySend(service.queue, signingJob{request: &actions.SignRequests[index]})
		}
	}
}

func (service *signingService) runSigner(ctx context.Context) {
	isLogFull := false
	for {
		var job signingJob
		select {
		case <-ctx.Done():
			return
		case job = <-service.queue:
		}
		err := service.performSigningJob(job)
		switch {
		case errors.Is(err, signer.ErrLogFailed):
			service.logger.Error("this node stops signing", "error", err)
			service.engine.submitCall(func(engine *consensus.Engine, _ consensus.Instant) { engine.HaltSigning(consensus.ReasonDiskFailure) })
			return
		case errors.Is(err, signer.ErrLogFull) && !isLogFull:
			service.logger.Error("this node does not vote until its archive is writable", "error", err)
		case err != nil:
			service.logger.Debug("signer refused a request", "error", err)
		}
		isLogFull = errors.Is(err, signer.ErrLogFull)
	}
}

func (service *signingService) performSigningJob(job signingJob) error {
	if job.horizon != nil {
		return service.signer.RecordHorizon(*job.horizon)
	}
	service.syncTimer.startWrite()
	signed, err := service.signRequest(*job.request)
	service.syncTimer.finishWrite(err)
	if err == nil {
		service.engine.submitCall(func(engine *consensus.Engine, now consensus.Instant) { engine.HandleSigned(now, signed) })
	}
	service.seals.handleSigned(job.request, signed, err)
	return err
}

// signRequest uses the sync of a prepare vote for the rest of the round (journal/pairing-check.md).
func (service *signingService) signRequest(request signer.Request) (signer.Signed, error) {
	prepare, commit := request.Statement, request.Statement
	commit.Type = protocol.TypeCommit
	verifier, err := service.trust.FindVerifier(prepare.MemberSetHash)
	if err != nil || prepare.Type != protocol.TypePrepare {
		return service.signer.Sign(request)
	}
	return service.signer.SignAndPrecompute(request, commit, func() { verifier.PrecomputeVotes(prepare, commit) })
}
