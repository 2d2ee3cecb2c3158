package proofs

import (
	"context"
	"errors"
	"time"

	"laketon.example/laketon/internal/backoff"
	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/evidence"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/transport"
)

const (
	// claimsQueryTimeout limits the wait of a query for the evidence machine.
	claimsQueryTimeout = 2 * time.Second
	// baseClaimsInterval limits the backoff for a member that is unreachable or has no new claims.
	baseClaimsInterval = 3 * time.Second
	// claimsIntervalPerLeaver keeps all departed members together within a quarter of a node's rate of queries.
	claimsIntervalPerLeaver = 500 * time.Millisecond
)

// errClaimsQueryRefused results from a node's rate limit, or from a release without that query.
var errClaimsQueryRefused = errors.New("claims query was refused")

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

// AnswerClaimsRequest returns nil after claimsQueryTimeout.
func (service *Service) AnswerClaimsRequest(request evidence.ClaimsRequest) []byte {
	ctx, cancel := context.WithTimeout(context.Background(), claimsQueryTimeout)
	defer cancel()
	response, err := callMachine(ctx, service, func(machine *evidence.Machine) *evidence.ClaimsResponse { return machine.ListClaims(request) })
	if err != nil {
		return nil
	}
	return codec.Encode(response)
}

// computeClaimsBackoff doubles interval up to maxInterval, or up to maxTransferInterval if err is a refused query.
func computeClaimsBackoff(interval, maxInterval time.Duration, err error) time.Duration {
	if errors.Is(err, errClaimsQueryRefused) {
		maxInterval = maxTransferInterval
	}
	return backoff.DoubleDelay(interval, 0, min(maxInterval, maxTransferInterval))
}

// countRecentLeavers counts the members that left at a handover within protocol.RetentionTime before nowUnixMillis.
func countRecentLeavers(trust *protocol.TrustStore, nowUnixMillis int64) int {
	latest := trust.GetLatestVerifier().MemberSet
	number := latest.Number
	for ; number > 0; number-- {
		if handover := trust.GetHandover(number); handover == nil || nowUnixMillis-handover.Certificate.Header.TimeUnixMillis > protocol.RetentionTime.Milliseconds() {
			break
		}
	}
	first := trust.GetVerifier(number).MemberSet
	return int(latest.NextMemberID-first.NextMemberID) + len(first.Members) - len(latest.Members)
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
			leaverCount := countRecentLeavers(sender.service.config.Trust, sender.service.config.Clock.ReadInstant().GetUnixMillis())
			interval = computeClaimsBackoff(interval, max(baseClaimsInterval, time.Duration(leaverCount)*claimsIntervalPerLeaver), err)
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
		return next, errors.Join(errClaimsQueryRefused, err)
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
