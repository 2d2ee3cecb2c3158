package hosttuning

// IsSingleThreaded reports whether the node runs on one thread of a shared host at present. The voting loop then checks a single
// certificate itself. A goroutine would hold the same thread as long, and cost a growing stack, a timer and a pass of the loop.
// It saves 0.07 ms of CPU time for each member and slot (11 members, journal/measurements/wake-ups.md).
func (scaler *ThreadScaler) IsSingleThreaded() bool {
	return scaler.collectorProcs > 0 && scaler.baseProcs == 1 && !scaler.isScaled.Load()
}
