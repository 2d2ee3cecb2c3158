package backoff

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDelayDoublesFromMinimumToMaximum(t *testing.T) {
	var delay time.Duration
	for _, expected := range []time.Duration{3, 6, 12, 20, 20} {
		delay = DoubleDelay(delay, 3, 20)
		require.Equal(t, expected, delay)
	}
}
