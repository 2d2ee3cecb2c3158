// Package signing performs the engine's requests for signatures, with local keys or through a remote signer.
package signing

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/node/core"
	"laketon.example/laketon/internal/node/health"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/restart"
	"laketon.example/laketon/internal/signer"
)

// signingQueueLength bounds the requests that wait for a slow disk. Further ones
// are dropped, which costs this member's vote and nothing else.
const signingQueueLength = 64

// Backend performs the engine's requests for signatures, in this process or through a remote signer.
type Backend interface {
	// RequestSignatures runs on the voting loop. It removes the UnloggedRequests that it takes from actions.
	RequestSignatures(actions *consensus.Actions)
	// SignForGateway runs on the voting loop, and does not block. It calls handleResult once, on any goroutine.
	SignForGateway(request signer.UnloggedRequest, handleResult func(signer.UnloggedResult, error))
	RunSigner(ctx context.Context)
}

type signingJob struct {
	// Exactly one of horizon and request is set.
	horizon *signer.Position
	request *signer.Request
	// queuedAt is a monotonic time.
	queuedAt time.Duration
	// isObsolete is set for a vote that the engine would no longer send, and isDone once the job has left the signer.
	isObsolete, isDone atomic.Bool
}

// Local performs the signer's durable writes on a goroutine of its own.
type Local struct {
	logger    *slog.Logger
	trust     *protocol.TrustStore
	signer    *signer.Signer
	engine    *core.EngineHandle
	clock     *core.Clock
	status    *health.Board
	seals     *Seals
	syncTimer *core.SyncTimer
	queue     chan *signingJob
	// nonceBatches has room for the one batch that the engine can have outstanding.
	nonceBatches chan *restart.Batch
	// pendingHorizon and queuedVotes belong to the voting loop.
	pendingHorizon *signer.Position
	queuedVotes    []*signingJob
}

// Config holds what both backends depend on.
type Config struct {
	Self      protocol.MemberID
	Logger    *slog.Logger
	Trust     *protocol.TrustStore
	Engine    *core.EngineHandle
	Clock     *core.Clock
	Status    *health.Board
	Seals     *Seals
	SyncTimer *core.SyncTimer
	// RequestKeyReload is called when a remote signer may hold other keys than it has listed.
	RequestKeyReload func()
}

func NewLocal(config Config, voteLog *signer.Signer) *Local {
	return &Local{
		logger: config.Logger, trust: config.Trust, signer: voteLog, engine: config.Engine, clock: config.Clock, status: config.Status, seals: config.Seals,
		syncTimer: config.SyncTimer, queue: make(chan *signingJob, signingQueueLength), nonceBatches: make(chan *restart.Batch, 1),
	}
}

// RequestSignatures runs on the voting loop.
func (service *Local) RequestSignatures(actions *consensus.Actions) {
	if actions.NonceBatch != nil {
		service.nonceBatches <- actions.NonceBatch
	}
	// A horizon that does not fit is retried, because nothing may be signed before it.
	if actions.Horizon != nil {
		service.pendingHorizon = actions.Horizon
	}
	if service.pendingHorizon != nil && channels.TrySend(service.queue, &signingJob{horizon: service.pendingHorizon, queuedAt: service.clock.ReadMonotonic()}) {
		service.pendingHorizon = nil
	}
	service.queuedVotes = slices.DeleteFunc(service.queuedVotes, func(job *signingJob) bool {
		job.isObsolete.Store(!service.engine.Engine.IsVoteUseful(&job.request.Statement))
		return job.isObsolete.Load() || job.isDone.Load()
	})
	for index := range actions.SignRequests {
		if service.pendingHorizon == nil {
			service.queueRequest(&actions.SignRequests[index])
		}
	}
}

func (service *Local) queueRequest(request *signer.Request) {
	isDuplicate := slices.ContainsFunc(service.queuedVotes, func(queued *signingJob) bool { return queued.request.Statement == request.Statement })
	job := &signingJob{request: request, queuedAt: service.clock.ReadMonotonic()}
	if !isDuplicate && channels.TrySend(service.queue, job) && request.Statement.Type.IsVote() {
		service.queuedVotes = append(service.queuedVotes, job)
	}
}

// runNonceWrites has a goroutine of its own, so that no vote waits for a sync of the nonce records.
func (service *Local) runNonceWrites(ctx context.Context) {
	for wasFailing := false; ; {
		select {
		case <-ctx.Done():
			return
		case batch := <-service.nonceBatches:
			var err error
			batch.Outcomes, err = restart.RecordPresentations(service.signer.GetNonceRecords(), batch.Presentations)
			if err != nil && !wasFailing {
				service.logger.Error("this node does not reply to restarted members until its nonce records are writable", "error", err)
			}
			wasFailing = err != nil
			service.engine.SubmitCall(func(engine *consensus.Engine, now consensus.Instant) { engine.HandleNonceBatch(now, batch) })
		}
	}
}

func (service *Local) RunSigner(ctx context.Context) {
	var nonceWriter sync.WaitGroup
	defer nonceWriter.Wait()
	nonceWriter.Go(func() { service.runNonceWrites(ctx) })
	for {
		var job *signingJob
		select {
		case <-ctx.Done():
			return
		case job = <-service.queue:
		}
		sequence := service.signer.GetSequence()
		err := service.performSigningJob(job)
		job.isDone.Store(true)
		// A logged statement is signed again without a write, so only a new record shows that the log has room.
		if service.signer.GetSequence() > sequence {
			service.status.IsVoteLogFull.Store(false)
		}
		switch {
		case errors.Is(err, signer.ErrLogFailed):
			service.logger.Error("this node stops signing", "error", err)
			service.engine.SubmitCall(func(engine *consensus.Engine, _ consensus.Instant) { engine.HaltSigning(consensus.ReasonDiskFailure) })
			return
		case errors.Is(err, signer.ErrLogFull) && !service.status.IsVoteLogFull.Swap(true):
			service.logger.Error("this node does not vote until its archive and vote log are writable", "error", err)
		case err != nil:
			service.logger.Debug("signer refused a request", "error", err)
		}
	}
}

func (service *Local) performSigningJob(job *signingJob) error {
	defer service.status.WatchWrite(job.queuedAt, core.GetPeriod(service.trust))()
	if job.isObsolete.Load() {
		return nil
	}
	if job.horizon != nil {
		return service.signer.RecordHorizon(*job.horizon)
	}
	service.syncTimer.StartWrite()
	verifier, _ := service.trust.FindVerifier(job.request.Statement.MemberSetHash) // It is nil after an error.
	signed, err := service.signer.SignInRound(*job.request, verifier)
	service.syncTimer.FinishWrite(err)
	if err == nil {
		service.engine.SubmitCall(func(engine *consensus.Engine, now consensus.Instant) { engine.HandleSigned(now, signed) })
	}
	service.seals.HandleSigned(job.request, signed, err)
	return err
}
