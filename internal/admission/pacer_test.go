package admission

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPacerMatchesIntegerReference(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var pacer Pacer
	var now, repaidAt time.Duration
	for range 10_000 {
		now += time.Duration(random.Int64N(1 << random.IntN(36)))
		require.Equal(t, max(0, repaidAt-now), pacer.GetBacklog(now))
		cost := time.Duration(random.Int64N(1 << random.IntN(35)))
		pacer.ChargeCost(now, cost)
		repaidAt = max(repaidAt, now) + cost
	}
}
