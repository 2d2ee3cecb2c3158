package channels

import (
	"context"
	"sync"
)

// Watermark is a counter that never decreases, and that goroutines can wait for. Its zero value is ready for use.
type Watermark struct {
	mutex sync.Mutex
	value uint64
	// changed is closed at the next increase. It is nil without waiters.
	changed chan struct{}
}

// GetValue returns the highest value so far.
func (watermark *Watermark) GetValue() uint64 {
	watermark.mutex.Lock()
	defer watermark.mutex.Unlock()
	return watermark.value
}

// RaiseValue sets the value, unless it is already higher.
func (watermark *Watermark) RaiseValue(value uint64) {
	watermark.mutex.Lock()
	defer watermark.mutex.Unlock()
	if watermark.value = max(watermark.value, value); watermark.changed != nil {
		close(watermark.changed)
		watermark.changed = nil
	}
}

// WaitForValue returns nil once the value is at least minValue, or the error of ctx.
func (watermark *Watermark) WaitForValue(ctx context.Context, minValue uint64) error {
	for {
		changed := watermark.watchBelow(minValue)
		if changed == nil {
			return nil
		}
		if !WaitForSignal(ctx, changed) {
			return ctx.Err()
		}
	}
}

// watchBelow returns the channel of the next increase, or nil if the value is at least minValue.
func (watermark *Watermark) watchBelow(minValue uint64) <-chan struct{} {
	watermark.mutex.Lock()
	defer watermark.mutex.Unlock()
	if watermark.value >= minValue {
		return nil
	}
	if watermark.changed == nil {
		watermark.changed = make(chan struct{})
	}
	return watermark.changed
}
