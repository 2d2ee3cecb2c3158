package guard

import (
	"errors"
	"fmt"

	"laketon.example/laketon/internal/consensus/safety"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/signer"
)

// signForGateway signs one digest of each kind for a batch that is open by the guard's own certificates.
func (g *Guard) signForGateway(statement protocol.GatewayStatement) (signer.UnloggedResult, error) {
	request, err := g.state.BuildGatewayRequest(statement)
	if errors.Is(err, safety.ErrGatewayOff) {
		err = fmt.Errorf("%w: %w", ErrRefused, err)
	}
	if err != nil {
		return signer.UnloggedResult{}, err
	}
	return g.gatewayResults.SignOnce(statement, func() (signer.UnloggedResult, error) { return g.log.SignUnlogged(request) })
}
