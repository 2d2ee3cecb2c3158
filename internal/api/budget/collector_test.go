package budget

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestFrequentCollectionFollowsHeapLimit(t *testing.T) {
	const margin = 1 << 20
	for maxHeapSize, thresholdSize := range map[int64]int64{208 << 20: 64 << 20, 2 << 30: 960 << 20} {
		listener := &Listener{config: Config{MaxHeapSize: maxHeapSize}}
		listener.addSize(thresholdSize - margin)
		assert.False(t, collector.isFrequent.Load(), maxHeapSize)
		listener.addSize(margin)
		assert.True(t, collector.isFrequent.Load(), maxHeapSize)
		listener.addSize(-thresholdSize)
		assert.False(t, collector.isFrequent.Load(), maxHeapSize)
	}
}
