// Package channels holds the channel operations that the services of a node share.
package channels

import (
	"context"
	"time"
)

// TrySend reports whether queue had room for value.
func TrySend[T any](queue chan<- T, value T) bool {
	select {
	case queue <- value:
		return true
	default:
		return false
	}
}

// SendSignal signals wake, a channel of capacity 1, without blocking.
func SendSignal(wake chan<- struct{}) { TrySend(wake, struct{}{}) }

// WaitForSignal returns true after a signal on wake, or false as soon as ctx is canceled.
func WaitForSignal(ctx context.Context, wake <-chan struct{}) bool {
	select {
	case <-ctx.Done():
	case <-wake:
	}
	return ctx.Err() == nil
}

// WaitForDelay returns true after delay, or false as soon as ctx is canceled.
func WaitForDelay(ctx context.Context, delay time.Duration) bool {
	if delay > 0 {
		select {
		case <-ctx.Done():
		case <-time.After(delay):
		}
	}
	return ctx.Err() == nil
}
