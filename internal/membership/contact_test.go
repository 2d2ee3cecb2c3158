package membership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/wire"
)

func TestJoinerLosesContactWithoutResponses(t *testing.T) {
	joining := newTestManager(NoMember)
	for range 2 {
		require.False(t, joining.HasReachedNetwork())
		joining.HandleQueryResponse("member.invalid:1", new(wire.Directory))
		joining.now.Monotonic += 9 * time.Second
		require.True(t, joining.HasReachedNetwork())
		joining.now.Monotonic += 2 * time.Second
	}
}
