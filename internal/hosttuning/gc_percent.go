package hosttuning

import (
	"math"
	"os"
	"runtime/debug"
)

const (
	defaultGCPercent = 100
	// handoverHeapSize is the live heap of one key rotation in the trust store, and workingHeapSize all the rest in a coordinator, at 300 members.
	handoverHeapSize = 1400
	workingHeapSize  = 15 << 20
)

// computeGCPercent returns the GOGC, rounded up to a multiple of 10, that allows as much garbage as a node without handovers has.
func computeGCPercent(handoverCount int) int {
	liveSize := workingHeapSize + float64(handoverCount)*handoverHeapSize
	return 10 * int(math.Ceil(defaultGCPercent/10*workingHeapSize/liveSize))
}

// LimitGarbage keeps the runtime from doubling the memory of the handovers, which never become garbage. An explicit GOGC turns it off.
// It must precede the API's listeners, whose memory budget saves and restores the setting. See journal/decisions/old-networks.md.
func LimitGarbage(handoverCount int) {
	if percent := computeGCPercent(handoverCount); percent < defaultGCPercent && os.Getenv("GOGC") == "" {
		debug.SetGCPercent(percent)
	}
}
