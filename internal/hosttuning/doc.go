// Package hosttuning holds what only helps many nodes that share one host. Nothing here changes a
// message or a promise. Each mechanism states its gain, by default at 300 processes, and names its journal entry.
package hosttuning

// signalChannel signals wake, a channel of capacity 1, without blocking.
func signalChannel(wake chan<- struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}
