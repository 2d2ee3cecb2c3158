package document

import "fmt"

// ProblemType is the URI that identifies the cause of a refusal.
type ProblemType string

// The causes of a refusal.
const (
	ProblemInvalidParameter ProblemType = "urn:laketon:problem:invalid-parameter"
	ProblemUnknownRoute     ProblemType = "urn:laketon:problem:unknown-route"
	ProblemMethodNotAllowed ProblemType = "urn:laketon:problem:method-not-allowed"
	ProblemRequestTooLarge  ProblemType = "urn:laketon:problem:request-too-large"
	ProblemBatchNotFound    ProblemType = "urn:laketon:problem:batch-not-found"
	ProblemTraceNotFound    ProblemType = "urn:laketon:problem:trace-not-found"
	ProblemCatchingUp       ProblemType = "urn:laketon:problem:catching-up"
	ProblemNotVoting        ProblemType = "urn:laketon:problem:not-voting"
	ProblemForked           ProblemType = "urn:laketon:problem:forked"
	ProblemOverloaded       ProblemType = "urn:laketon:problem:overloaded"
	ProblemNoQuorum         ProblemType = "urn:laketon:problem:no-quorum"
	ProblemNotIncluded      ProblemType = "urn:laketon:problem:not-included"
	ProblemUnauthorized     ProblemType = "urn:laketon:problem:unauthorized"
	ProblemCleartextToken   ProblemType = "urn:laketon:problem:cleartext-token"
	ProblemNotLeader        ProblemType = "urn:laketon:problem:not-leader"
	ProblemSealConflict     ProblemType = "urn:laketon:problem:seal-conflict"
	ProblemSealTooLate      ProblemType = "urn:laketon:problem:seal-too-late"
	ProblemInternal         ProblemType = "urn:laketon:problem:internal-error"
)

// ProblemMediaType is the Content-Type of a [Problem].
const ProblemMediaType = "application/problem+json"

// Problem is an RFC 9457 error response. Readers ignore unknown fields.
type Problem struct {
	Type   ProblemType `json:"type"`
	Title  string      `json:"title"`
	Status int         `json:"status"`
	Detail string      `json:"detail"`
}

// Error quotes the fields, because an untrusted node chose them.
func (problem *Problem) Error() string {
	return fmt.Sprintf("HTTP %d %.100q: %.400q", problem.Status, problem.Type, problem.Detail)
}
