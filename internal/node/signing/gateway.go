package signing

import (
	"context"
	"errors"
	"fmt"

	"laketon.example/laketon/internal/api"
	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/node/core"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/signer"
)

// Gateway signs the statements of the firm's gateway, one at a time. A repeated or conflicting one reaches
// neither the voting loop nor the signer, so a gateway causes at most three signatures for each batch.
type Gateway struct {
	engine  *core.EngineHandle
	backend Backend
	// turn has capacity 1, and guards results.
	turn    chan struct{}
	results signer.GatewayResults
}

func NewGateway(engine *core.EngineHandle, backend Backend) *Gateway {
	return &Gateway{engine: engine, backend: backend, turn: make(chan struct{}, 1)}
}

// SignStatement is an [api.GatewaySigner].
func (service *Gateway) SignStatement(ctx context.Context, statement protocol.GatewayStatement) ([]byte, error) {
	select {
	case service.turn <- struct{}{}:
		defer func() { <-service.turn }()
	case <-ctx.Done():
		return nil, fmt.Errorf("wait for earlier gateway signatures: %w", ctx.Err())
	}
	result, err := service.results.SignOnce(statement, func() (signer.UnloggedResult, error) { return service.requestSignature(ctx, statement) })
	switch {
	case errors.Is(err, signer.ErrStale):
		return nil, fmt.Errorf("%w: %w", api.ErrSealTooLate, err)
	case err != nil:
		return nil, translateSealError(statement.Batch, err)
	case statement.Kind == protocol.GatewayStorage:
		return result.Share[:], nil
	}
	return result.Signature[:], nil
}

func (service *Gateway) requestSignature(ctx context.Context, statement protocol.GatewayStatement) (signer.UnloggedResult, error) {
	type outcome struct {
		result signer.UnloggedResult
		err    error
	}
	outcomes := make(chan outcome, 1)
	handleResult := func(result signer.UnloggedResult, err error) { outcomes <- outcome{result, err} }
	service.engine.SubmitCall(func(engine *consensus.Engine, _ consensus.Instant) {
		if request, err := engine.AdmitGatewayStatement(statement); err != nil {
			handleResult(signer.UnloggedResult{}, err)
		} else {
			service.backend.SignForGateway(request, handleResult)
		}
	})
	select {
	case finished := <-outcomes:
		return finished.result, finished.err
	case <-ctx.Done():
		return signer.UnloggedResult{}, fmt.Errorf("wait for the signer: %w", ctx.Err())
	}
}

// SignForGateway implements [Backend].
func (service *Local) SignForGateway(request signer.UnloggedRequest, handleResult func(signer.UnloggedResult, error)) {
	go func() { handleResult(service.signer.SignUnlogged(request)) }()
}

// SignForGateway is that of [Backend] during the lease.
func (r *Remote) SignForGateway(request signer.UnloggedRequest, handleResult func(signer.UnloggedResult, error)) {
	r.session.SignUnlogged(request, handleResult)
}
