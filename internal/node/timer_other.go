//go:build !linux

package node

import "time"

// wakeTimer signals a channel once when it is created, and then at each expiry.
type wakeTimer struct{ timer *time.Timer }

func newWakeTimer(wake chan<- struct{}) (*wakeTimer, error) {
	return &wakeTimer{time.AfterFunc(0, func() { signalChannel(wake) })}, nil
}

// setDelay replaces the pending expiry.
func (timer *wakeTimer) setDelay(delay time.Duration) { timer.timer.Reset(delay) }

func (timer *wakeTimer) Close() error {
	timer.timer.Stop()
	return nil
}
