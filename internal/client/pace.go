package client

import (
	"slices"
	"time"

	"laketon.example/laketon/internal/protocol/document"
)

const (
	// paceIntervalCount is the number of intervals of which a pace is the shortest, so that outages do not lower it.
	paceIntervalCount = 3
	// maxSlowAgeFactor times the stamp timeout limits the age of a win at any pace: 5.2 s by default.
	maxSlowAgeFactor = 2
)

// batchPace is the certified time between the batches up to batch.
type batchPace struct {
	batch    uint64
	interval time.Duration
}

// paceMeter holds the times of the last consecutive certificates. Its zero value is ready for use.
type paceMeter struct{ timesUnixMillis []int64 }

// measurePace adds the next certificate. An interval that is not yet known counts as 0.
func (meter *paceMeter) measurePace(certificate *document.Certificate) batchPace {
	times := append(meter.timesUnixMillis[max(0, len(meter.timesUnixMillis)-paceIntervalCount):], certificate.TimeUnixMillis)
	meter.timesUnixMillis = times
	var intervals [paceIntervalCount]time.Duration
	for index := range len(times) - 1 {
		intervals[index] = time.Duration(times[index+1]-times[index]) * time.Millisecond
	}
	return batchPace{certificate.Batch, slices.Min(intervals[:])}
}

func (client *Client) recordPace(pace batchPace) {
	client.mutex.Lock()
	defer client.mutex.Unlock()
	client.pace = pace
}

// isCurrentAtSlowPace reports whether a watch has shown that batches take well over a period, and the batch that records certificate is not
// due at that pace. A time answer would then take longer than the seal window, so the present is the local clock's, which no node controls.
func (client *Client) isCurrentAtSlowPace(certificate *document.Certificate) bool {
	parameters, now := client.getParameters(), time.Now()
	if interval, err := client.GetInterval(); err == nil && interval.Earliest.After(now) {
		now = interval.Earliest
	}
	client.mutex.Lock()
	defer client.mutex.Unlock()
	pace, age := client.pace, now.Sub(time.UnixMilli(certificate.TimeUnixMillis))
	isSlow := pace.batch >= certificate.Batch && pace.interval > parameters.GetPeriod()*3/2
	maxAge := min(time.Duration(parameters.SealLag+1)*pace.interval, maxSlowAgeFactor*parameters.GetStampTimeout())
	return isSlow && client.seenBatch < certificate.Batch+uint64(parameters.SealLag) && age >= 0 && age < maxAge
}
