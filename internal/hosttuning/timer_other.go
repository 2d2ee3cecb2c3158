//go:build !linux

package hosttuning

import (
	"time"

	"laketon.example/laketon/internal/channels"
)

// WakeTimer signals a channel once when it is created, and then at each expiry.
type WakeTimer struct{ timer *time.Timer }

// NewWakeTimer returns a timer that signals wake, a channel of capacity 1.
func NewWakeTimer(wake chan<- struct{}) (*WakeTimer, error) {
	return &WakeTimer{time.AfterFunc(0, func() { channels.SendSignal(wake) })}, nil
}

// SetDelay replaces the pending expiry.
func (timer *WakeTimer) SetDelay(delay time.Duration) { timer.timer.Reset(delay) }

// Close releases the timer.
func (timer *WakeTimer) Close() error {
	timer.timer.Stop()
	return nil
}
