package signing

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/api"
	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/signer"
)

// The API answers 409 and 410 for its own two errors, and 503 for any other.
func TestOnlyPermanentSealFailuresBecomeAPIErrors(t *testing.T) {
	require.ErrorIs(t, translateSealError(1, signer.ErrConflict), api.ErrSealConflict)
	require.ErrorIs(t, translateSealError(1, consensus.ErrSealTooLate), api.ErrSealTooLate)
	require.Equal(t, consensus.ErrCannotSign, translateSealError(1, consensus.ErrCannotSign))
	require.NotContains(t, translateSealError(1, fmt.Errorf("%w: /data/votes.log", signer.ErrLogFailed)).Error(), "votes.log")
}
