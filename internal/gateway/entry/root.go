package entry

import (
	"math/bits"
	"sync"

	"laketon.example/laketon/internal/protocol"
)

// minConcurrentLeafCount is the size from which the two halves of a tree are hashed concurrently. It takes about a millisecond.
const minConcurrentLeafCount = 4096

// ComputeRoot returns the root of [BuildTree] for one or more deliveries. It keeps no node, and uses all processors for a large batch.
func ComputeRoot(deliveries []Delivery) protocol.Hash {
	return computeSubtreeRoot(deliveries, new([]byte))
}

// computeSubtreeRoot encodes each leaf in buffer.
func computeSubtreeRoot(deliveries []Delivery, buffer *[]byte) protocol.Hash {
	if len(deliveries) == 1 {
		return deliveries[0].hashLeafInBuffer(buffer)
	}
	// RFC 6962, section 2.1: the left subtree has the largest power of two below the size.
	leftCount := 1 << (bits.Len(uint(len(deliveries)-1)) - 1)
	if len(deliveries) < minConcurrentLeafCount {
		return protocol.HashNode(computeSubtreeRoot(deliveries[:leftCount], buffer), computeSubtreeRoot(deliveries[leftCount:], buffer))
	}
	var left protocol.Hash
	var worker sync.WaitGroup
	worker.Go(func() { left = ComputeRoot(deliveries[:leftCount]) })
	right := computeSubtreeRoot(deliveries[leftCount:], buffer)
	worker.Wait()
	return protocol.HashNode(left, right)
}
