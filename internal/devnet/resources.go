package devnet

import (
	"fmt"

	"laketon.example/laketon/internal/descriptors"
)

// Lower estimates of a node's resident memory.
const (
	baseMemoryBytes    = 12 << 20
	perPeerMemoryBytes = 24 << 10
)

// CheckLimits returns an error if this machine's open file limit or available
// memory is too small for a cluster of memberCount nodes.
func CheckLimits(memberCount int) error {
	availableBytes, err := readAvailableMemory()
	if err != nil {
		return fmt.Errorf("read available memory: %w", err)
	}
	return compareLimits(uint64(memberCount), descriptors.ReadLimit(), availableBytes)
}

func compareLimits(memberCount uint64, fileLimit int, availableBytes uint64) error {
	if _, err := descriptors.ComputeBudget(fileLimit, int(memberCount)); err != nil {
		return fmt.Errorf("%w, or use fewer members", err)
	}
	if requiredBytes := memberCount * (baseMemoryBytes + memberCount*perPeerMemoryBytes); availableBytes < requiredBytes {
		return fmt.Errorf("available memory is %d MiB, expected at least %d MiB for %d members: use fewer members",
			availableBytes>>20, requiredBytes>>20, memberCount)
	}
	return nil
}
