package hosttuning

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPassTickerKeepsItsRateInBusyAndIdleLoops(t *testing.T) {
	t.Setenv(CollectorProcsVariable, "8")
	for _, passInterval := range []time.Duration{time.Millisecond, 300 * time.Millisecond, time.Hour} {
		ticker, tickCount := NewPassTicker(500*time.Millisecond), 0
		for now := time.Duration(0); now < time.Minute; {
			if now = ticker.RecordPass(now, now+passInterval); len(ticker.GetTicks()) > 0 {
				<-ticker.GetTicks()
				tickCount++
			}
		}
		require.InDelta(t, 120, tickCount, 1, "passInterval=%s", passInterval)
	}
}
