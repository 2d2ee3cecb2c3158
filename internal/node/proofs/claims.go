package proofs

import (
	"context"
	"fmt"
	"net"
	"time"

	"laketon.example/laketon/internal/backoff"
	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/evidence"
	"laketon.example/laketon/internal/fairshare"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/transport"
)

const (
	// claimsQueryTimeout limits the wait of a query for the evidence machine.
	claimsQueryTimeout = 2 * time.Second
	// baseClaimsInterval limits the backoff for a member that is unreachable or has no new claims.
	baseClaimsInterval = 3 * time.Second
	// Each second, fullPageRate queries get a whole page of claims, and the others up to shortPageLength.
	fullPageRate, shortPageLength = 8, 64
)

// claimsCursor is the position in one member's claims. It is valid only while generation equals Service.claimsGeneration.
type claimsCursor struct {
	request    evidence.ClaimsRequest
	generation uint64
}

// callMachine returns the result of call, which runs on the machine's goroutine.
func callMachine[T any](ctx context.Context, service *Service, call func(*evidence.Machine) T) (result T, err error) {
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

// AnswerClaimsRequest returns nil after claimsQueryTimeout. A caller that has all claims costs the machine nothing.
func (service *Service) AnswerClaimsRequest(callerHost string, request evidence.ClaimsRequest) []byte {
	if request == service.statistics.Load().claimsEnd {
		return codec.Encode(&evidence.ClaimsResponse{Next: request})
	}
	maxLength := shortPageLength
	if service.fullPageLimiter.AdmitRequest(fairshare.ParseCaller(net.JoinHostPort(callerHost, "0"))) {
		maxLength = evidence.MaxClaimsPageLength
	}
	ctx, cancel := context.WithTimeout(context.Background(), claimsQueryTimeout)
	defer cancel()
	response, err := callMachine(ctx, service, func(machine *evidence.Machine) *evidence.ClaimsResponse {
		return machine.ListClaims(request, maxLength)
	})
	if err != nil {
		return nil
	}
	return codec.Encode(response)
}

// runClaimAnswers answers the claims of member id until ctx ends. It backs off while that member has no new ones.
func (sender *uploader) runClaimAnswers(ctx context.Context, id protocol.MemberID) {
	var cursor claimsCursor
	for interval, isReachable := minTransferInterval, false; channels.WaitForDelay(ctx, interval); {
		next, err := sender.answerClaims(ctx, sender.getAddress(id), cursor)
		// A half that the member has not announced is proved only by an upload.
		if err == nil && !isReachable {
			channels.SendSignal(sender.receiverReached)
		}
		if isReachable = err == nil; isReachable && next != cursor {
			cursor, interval = next, minTransferInterval
		} else {
			interval = backoff.DoubleDelay(interval, 0, baseClaimsInterval)
		}
	}
}

// answerClaims reads one page of the claims of the node at address, and uploads all answers to that node.
func (sender *uploader) answerClaims(ctx context.Context, address string, cursor claimsCursor) (next claimsCursor, err error) {
	if generation := sender.service.claimsGeneration.Load(); generation != cursor.generation {
		cursor = claimsCursor{generation: generation}
	}
	encoded, err := transport.SendQuery(ctx, address, sender.service.config.Trust.GetLatestVerifier().NetworkID, codec.Encode(&cursor.request))
	if err != nil {
		return next, err
	}
	var response evidence.ClaimsResponse
	if err := codec.Decode(encoded, &response); err != nil {
		return next, fmt.Errorf("claims query to %s was refused: %w", address, err)
	}
	return claimsCursor{response.Next, cursor.generation}, sender.uploadAnswers(ctx, address, response.Claims)
}

// uploadAnswers uploads the statements that conflict with claims to the node at address.
func (sender *uploader) uploadAnswers(ctx context.Context, address string, claims []evidence.Claim) error {
	for ; len(claims) > 0; channels.WaitForDelay(ctx, minTransferInterval) {
		answers, err := callMachine(ctx, sender.service, func(machine *evidence.Machine) evidence.ClaimAnswers { return machine.AnswerClaims(claims) })
		if err == nil && len(answers.Transfer.Statements) > 0 {
			err = transport.SendUpload(ctx, address, sender.service.config.Trust.GetLatestVerifier().NetworkID, codec.Encode(&upload{transfer: answers.Transfer}))
		}
		if err != nil {
			return err
		}
		claims = answers.Remaining
	}
	return nil
}
