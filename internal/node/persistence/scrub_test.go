package persistence

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"laketon.example/laketon/internal/protocol"
)

func TestScrubPassTakesAtMostTwoWeeksAtAnyAge(t *testing.T) {
	const day, certificatesPerBatch = 24 * time.Hour, 2
	period := protocol.GetDefaultParameters().GetPeriod()
	for _, age := range []time.Duration{day, 200 * day, 365 * day, 3650 * day} {
		batchCount := uint64(age / period)
		checkpointCount := batchCount/computeScrubBatchCount(batchCount) + 1
		assert.LessOrEqual(t, time.Duration(checkpointCount)*checkpointInterval/certificatesPerBatch*period, 14*day, "age=%s", age)
	}
}
