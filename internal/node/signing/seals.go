package signing

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"laketon.example/laketon/internal/api"
	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/node/core"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/signer"
)

// Seals passes the application's digests to the engine, one at a time, so
// that they cannot displace votes in the signer's queue.
type Seals struct {
	engine *core.EngineHandle
	// turn has capacity 1 and is full while a request is with the engine or the signer.
	turn    chan struct{}
	current atomic.Pointer[sealJob]
}

type sealJob struct {
	batch  uint64
	digest protocol.Hash
	result chan sealResult
}

type sealResult struct {
	signature protocol.Signature
	err       error
}

func NewSeals(engine *core.EngineHandle) *Seals {
	return &Seals{engine: engine, turn: make(chan struct{}, 1)}
}

// HandleSigned sees each result of the signer, on the signer's goroutine.
func (service *Seals) HandleSigned(request *signer.Request, signed signer.Signed, err error) {
	statement := &request.Statement
	if job := service.current.Load(); job != nil && statement.Type == protocol.TypeSeal && statement.Batch == job.batch && statement.Digest == job.digest {
		channels.TrySend(job.result, sealResult{signed.Signature, err})
	}
}

// SignSeal returns once the seal is in the vote log. The engine then sends it to everyone.
func (service *Seals) SignSeal(ctx context.Context, batch uint64, digest protocol.Hash, availability *protocol.Availability) (protocol.SealClaim, error) {
	select {
	case service.turn <- struct{}{}:
		defer func() { <-service.turn }()
	case <-ctx.Done():
		return protocol.SealClaim{}, fmt.Errorf("seal batch %d: wait for earlier seals: %w", batch, ctx.Err())
	}
	job := &sealJob{batch: batch, digest: digest, result: make(chan sealResult, 1)}
	service.current.Store(job)
	service.engine.SubmitCall(func(engine *consensus.Engine, now consensus.Instant) {
		if err := engine.RequestSeal(now, batch, digest, availability); err != nil {
			channels.TrySend(job.result, sealResult{err: err})
		}
	})
	select {
	case result := <-job.result:
		return protocol.SealClaim{Digest: digest, Signature: result.signature}, translateSealError(batch, result.err)
	case <-ctx.Done():
		return protocol.SealClaim{}, fmt.Errorf("seal batch %d: wait for the vote log, which may still record the seal: %w", batch, ctx.Err())
	}
}

// translateSealError returns the error that [api.Config.SignSeal] requires for one of the engine or the signer.
func translateSealError(batch uint64, err error) error {
	switch {
	case errors.Is(err, signer.ErrConflict):
		return fmt.Errorf("%w: %w", api.ErrSealConflict, err)
	case errors.Is(err, consensus.ErrSealTooLate):
		return fmt.Errorf("%w: %w", api.ErrSealTooLate, err)
	case errors.Is(err, signer.ErrLogFailed):
		// The cause names a local path.
		return fmt.Errorf("seal batch %d: %w", batch, signer.ErrLogFailed)
	}
	return err
}
