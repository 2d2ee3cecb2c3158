package evidence

import (
	"cmp"
	"slices"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/wire"
)

// A day of round certificates is too much to upload. Whatever conflicts with one is
// announced, so a node without links reads each member's claims by query, and uploads only the answers.

// ClaimsRequest selects the entries of LogClaims from Start, and the other claims in memory from StatementsStart.
type ClaimsRequest = wire.ClaimsRequest

// ClaimsResponse answers a [ClaimsRequest].
type ClaimsResponse struct {
	// Next is the request for the following entries.
	Next   ClaimsRequest
	Claims []Claim
}

// Transcode implements [codec.Value].
func (response *ClaimsResponse) Transcode(c *codec.Codec) {
	response.Next.Transcode(c)
	codec.Slice(c, &response.Claims, MaxClaimsPageLength)
}

// MaxClaimsPageLength limits [ClaimsResponse.Claims].
const MaxClaimsPageLength = 512

func (a *announcer) getClaimsEnd() ClaimsRequest {
	return ClaimsRequest{Session: a.config.Session, Start: a.logs[LogClaims].end, StatementsStart: max(a.logs[LogStatements].end, a.logs[LogExcessClaims].end, a.logs[LogDistantClaims].end)}
}

func (a *announcer) listClaims(request ClaimsRequest, maxLength int) *ClaimsResponse {
	if request.Session != a.config.Session {
		request = ClaimsRequest{Session: a.config.Session}
	}
	response := &ClaimsResponse{Next: request}
	addClaims := func(start *uint64, logs ...Log) {
		var entries []entry
		for _, log := range logs {
			unread := a.logs[log].entries[a.logs[log].countBefore(*start):]
			entries = append(entries, unread[:min(len(unread), maxLength)]...)
		}
		slices.SortFunc(entries, func(a, b entry) int { return cmp.Compare(a.sequence, b.sequence) })
		for _, e := range entries[:min(len(entries), maxLength-len(response.Claims))] {
			*start = e.sequence + 1
			if !a.proofs.isObsolete(&e) {
				response.Claims = append(response.Claims, *e.claim)
			}
		}
	}
	addClaims(&response.Next.Start, LogClaims)
	addClaims(&response.Next.StatementsStart, LogStatements, LogExcessClaims, LogDistantClaims)
	return response
}

// ClaimAnswers is the result of [Machine.AnswerClaims].
type ClaimAnswers struct {
	Transfer Transfer
	// Remaining holds the claims whose answers wait for a check, or did not fit in Transfer.
	Remaining []Claim
}

func (x *transferExchange) answerClaims(claims []Claim) (answers ClaimAnswers) {
	for _, claim := range claims {
		halves, isComplete := x.findConflictingHalves(&claim)
		if len(answers.Transfer.Statements)+len(halves) > maxTransferStatementCount {
			halves, isComplete = nil, false
		}
		answers.Transfer.Statements = append(answers.Transfer.Statements, halves...)
		if !isComplete {
			answers.Remaining = append(answers.Remaining, claim)
		}
	}
	return answers
}

// findConflictingHalves returns verified statements that each conflict with claim for a further signer, and queues the checks of the unverified ones.
func (x *transferExchange) findConflictingHalves(claim *Claim) (halves []protocol.SignedStatement, isComplete bool) {
	verifier := x.config.Trust.GetVerifier(claim.SetNumber)
	if verifier == nil {
		x.hasUnknownSetClaim = true
		return nil, true
	}
	statement, signers := new(claim.buildStatement(verifier)), claim.listSigners(verifier)
	if signers.GetSize() != verifier.GetMemberCount() {
		return nil, true
	}
	isComplete = true
	for _, half := range x.detector.findConflicts(verifier, statement, signers) {
		switch {
		case len(halves) == maxTransferStatementCount || !x.proofs.provesConflict(half, statement, signers):
		case half.verified == nil:
			isComplete = false
			x.detector.queueVerification(half.getSignerID(), half)
		default:
			halves, signers = append(halves, *half.verified), signers.Subtract(half.verified.Signers)
		}
	}
	return halves, isComplete
}
