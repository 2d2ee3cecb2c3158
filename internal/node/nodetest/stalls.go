package nodetest

import (
	"context"
	"errors"
	"slices"
	"testing"

	"laketon.example/laketon/internal/devnet"
	"laketon.example/laketon/internal/protocol/document"
)

// RetryWhileStale repeats call while a node refuses it as not current, which any stall of a busy machine can cause.
// It returns the first other result, or that refusal after Timeout.
func RetryWhileStale[T any](t testing.TB, call func(context.Context) (T, error)) (result T, err error) {
	ctx, cancel := context.WithTimeout(t.Context(), Timeout)
	defer cancel()
	_ = devnet.PollUntil(ctx, func() bool {
		result, err = call(t.Context())
		return !hasProblemType(err, document.ProblemCatchingUp)
	})
	return result, err
}

func hasProblemType(err error, expected ...document.ProblemType) bool {
	problem, isProblem := errors.AsType[*document.Problem](err)
	return isProblem && slices.Contains(expected, problem.Type)
}
