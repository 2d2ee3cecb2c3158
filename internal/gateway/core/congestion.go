package core

import (
	"context"
	"sync"

	"laketon.example/laketon/internal/gateway/stream"
	"laketon.example/laketon/internal/protocol"
)

// observedBatchCount exceeds the greatest seal lag.
const observedBatchCount = 16

// Congestion feeds a [stream.CongestionControl]. It is safe for concurrent use.
type Congestion struct {
	mutex    sync.Mutex
	control  stream.CongestionControl
	observed [observedBatchCount]observedBatch
}

type observedBatch struct {
	number    uint64
	dispersal stream.Dispersal
	// parameters is nil until the batch is final.
	parameters           *protocol.Parameters
	isSealed, isRecorded bool
}

// updateBatch records a batch once both its shard and its outcome are known. Under congestion the shard is the later one.
func (congestion *Congestion) updateBatch(number uint64, update func(*observedBatch)) {
	congestion.mutex.Lock()
	defer congestion.mutex.Unlock()
	observed := &congestion.observed[number%observedBatchCount]
	if observed.number < number {
		*observed = observedBatch{number: number}
	} else if observed.number > number || observed.isRecorded {
		return
	}
	if update(observed); observed.parameters != nil && observed.dispersal.Size > 0 {
		congestion.control.RecordOutcome(*observed.parameters, observed.dispersal, observed.isSealed)
		observed.isRecorded = true
	}
}

// RecordDispersal replaces what is known of the certified batch with the given number.
func (congestion *Congestion) RecordDispersal(number uint64, dispersal stream.Dispersal) {
	congestion.updateBatch(number, func(observed *observedBatch) { observed.dispersal = dispersal })
}

// GetControl returns a copy of the present state.
func (congestion *Congestion) GetControl() *stream.CongestionControl {
	congestion.mutex.Lock()
	defer congestion.mutex.Unlock()
	return new(congestion.control)
}

// TrackCongestion records the outcome of each batch until ctx ends. It does not wait for the reader, which lags under congestion.
func (services *Services) TrackCongestion(ctx context.Context) {
	for number := services.Chain.GetLatestNumber(); ctx.Err() == nil; number++ {
		number = max(number+observedBatchCount, services.Chain.GetLatestNumber()) - observedBatchCount
		if recording, digest, err := services.Chain.WaitForSeal(ctx, number); err == nil {
			services.Congestion.updateBatch(number, func(observed *observedBatch) {
				observed.parameters, observed.isSealed = &recording.Parameters, digest != nil
			})
		}
	}
}
