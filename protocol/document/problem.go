package document

import "laketon.example/laketon/internal/protocol/document"

type (
	// Problem is a node's refusal. *Problem is an error.
	Problem = document.Problem
	// ProblemType is the cause of a refusal.
	ProblemType = document.ProblemType
)

// The causes of refusals, which docs/reference/http-api.md explains.
const (
	ProblemBatchNotFound    = document.ProblemBatchNotFound
	ProblemBatchPruned      = document.ProblemBatchPruned
	ProblemCatchingUp       = document.ProblemCatchingUp
	ProblemCleartextToken   = document.ProblemCleartextToken
	ProblemEvidenceNotFound = document.ProblemEvidenceNotFound
	ProblemForked           = document.ProblemForked
	ProblemInternal         = document.ProblemInternal
	ProblemInvalidChange    = document.ProblemInvalidChange
	ProblemInvalidParameter = document.ProblemInvalidParameter
	ProblemMethodNotAllowed = document.ProblemMethodNotAllowed
	ProblemNoQuorum         = document.ProblemNoQuorum
	ProblemNotIncluded      = document.ProblemNotIncluded
	ProblemNotLeader        = document.ProblemNotLeader
	ProblemNotVoting        = document.ProblemNotVoting
	ProblemOverloaded       = document.ProblemOverloaded
	ProblemRequestTooLarge  = document.ProblemRequestTooLarge
	ProblemSealConflict     = document.ProblemSealConflict
	ProblemSealTooLate      = document.ProblemSealTooLate
	ProblemUnauthorized     = document.ProblemUnauthorized
	ProblemUnknownRoute     = document.ProblemUnknownRoute
)
