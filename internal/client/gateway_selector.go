package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

// gatewaySelector finds the gateway of a firm that answers posts. It is safe for concurrent use.
type gatewaySelector struct {
	gateways []*Gateway
	// member is nil until a gateway has been selected. Keys are unique only for one member id, so a retry at another would be final again.
	member atomic.Pointer[protocol.MemberID]
}

// selectGateway asks all gateways at once, and returns the first that passes checkGateway. Its error is permanent only if each one's is.
func (selector *gatewaySelector) selectGateway(ctx context.Context) (*Gateway, *document.GatewayStatus, error) {
	type checkResult struct {
		gateway *Gateway
		status  *document.GatewayStatus
		err     error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan checkResult, len(selector.gateways))
	for _, gateway := range selector.gateways {
		go func() {
			status, err := selector.checkGateway(ctx, gateway)
			results <- checkResult{gateway, status, err}
		}()
	}
	var failures []error
	for range selector.gateways {
		result := <-results
		if result.err == nil {
			return result.gateway, result.status, nil
		}
		failures = append(failures, fmt.Errorf("gateway %s: %w", result.gateway.getURL(), result.err))
	}
	err := errors.Join(failures...)
	if slices.ContainsFunc(failures, func(failure error) bool { return !isPermanentFailure(failure) }) {
		return nil, nil, errors.New(err.Error())
	}
	return nil, nil, err
}

// checkGateway returns the status of gateway, unless that is of another member or would answer a post with 503.
func (selector *gatewaySelector) checkGateway(ctx context.Context, gateway *Gateway) (*document.GatewayStatus, error) {
	status, err := gateway.GetStatus(ctx)
	if err != nil {
		return nil, err
	} else if !slices.Contains([]string{document.GatewayReady, document.GatewayLeaving, document.GatewayLeft}, status.State) {
		return nil, fmt.Errorf("state=%s reason=%q, expected state=%s", status.State, status.Reason, document.GatewayReady)
	}
	selector.member.CompareAndSwap(nil, &status.Member)
	if expected := *selector.member.Load(); status.Member != expected {
		return nil, fmt.Errorf("%w: member=%d, expected %d, that of the producer's first gateway", ErrInvalidAnswer, status.Member, expected)
	}
	return status, nil
}
