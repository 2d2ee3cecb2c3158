package node

import (
	"context"
	"time"

	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/evidence"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/transport"
)

// claimsQueryTimeout limits the wait of a query for the evidence machine.
const claimsQueryTimeout = 2 * time.Second

// callEvidenceMachine returns the result of call, which runs on the machine's goroutine.
func callEvidenceMachine[T any](ctx context.Context, service *evidenceService, call func(*evidence.Machine) T) (result T, err error) {
	results := make(chan T, 1)
	service.inbox.pushCall(func(machine *evidence.Machine) { results <- call(machine) })
	channels.SendSignal(service.wake)
	select {
	case <-ctx.Done():
		return result, ctx.Err()
	case result = <-results:
		return result, nil
	}
}

// answerClaimsRequest returns nil after claimsQueryTimeout.
func (service *evidenceService) answerClaimsRequest(request evidence.ClaimsRequest) []byte {
	ctx, cancel := context.WithTimeout(context.Background(), claimsQueryTimeout)
	defer cancel()
	response, err := callEvidenceMachine(ctx, service, func(machine *evidence.Machine) *evidence.ClaimsResponse { return machine.ListClaims(request) })
	if err != nil {
		return nil
	}
	return codec.Encode(response)
}

// runClaimAnswers answers the claims of member id until ctx ends. It backs off while that member has no new ones.
func (sender *evidenceSender) runClaimAnswers(ctx context.Context, id protocol.MemberID) {
	var request evidence.ClaimsRequest
	for interval := minTransferInterval; channels.WaitForDelay(ctx, interval); {
		if next, err := sender.answerClaims(ctx, id, request); err == nil && next != request {
			request, interval = next, minTransferInterval
		} else {
			interval = min(2*interval, maxTransferInterval)
		}
	}
}

// answerClaims reads one page of the claims of member id, and uploads all answers to that member.
func (sender *evidenceSender) answerClaims(ctx context.Context, id protocol.MemberID, request evidence.ClaimsRequest) (next evidence.ClaimsRequest, err error) {
	address, networkID := sender.getAddress(id), sender.service.trust.GetLatestVerifier().NetworkID
	encoded, err := transport.SendQuery(ctx, address, networkID, codec.Encode(&request))
	if err != nil {
		return next, err
	}
	var response evidence.ClaimsResponse
	if err := codec.Decode(encoded, &response); err != nil {
		return next, err
	}
	for claims := response.Claims; len(claims) > 0; channels.WaitForDelay(ctx, minTransferInterval) {
		answers, err := callEvidenceMachine(ctx, sender.service, func(machine *evidence.Machine) evidence.ClaimAnswers { return machine.AnswerClaims(claims) })
		if err == nil && len(answers.Transfer.Statements) > 0 {
			err = transport.SendUpload(ctx, address, networkID, codec.Encode(&answers.Transfer))
		}
		if err != nil {
			return next, err
		}
		claims = answers.Remaining
	}
	return response.Next, nil
}
