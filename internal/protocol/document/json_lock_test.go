package document

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/knownissue"
)

// OccupyDecodingSlots blocks the decoding of documents that share their slots with one of size.
func OccupyDecodingSlots(size int) (releaseSlots func()) {
	slots := mediumDocumentSlots
	if size > maxConcurrentSize {
		slots = largeDocumentSlots
	}
	for range cap(slots) {
		slots <- struct{}{}
	}
	return func() {
		for range cap(slots) {
			<-slots
		}
	}
}

func TestOnlyLargeDocumentsWaitForEachOther(t *testing.T) {
	parsePage := func(paddingSize int) error {
		_, err := ParseHandovers([]byte(`{"type":"handovers","has_more":false,"handovers":[]}` + strings.Repeat(" ", paddingSize)))
		return err
	}
	unlock, result := OccupyDecodingSlots(MaxSize), make(chan error, 1)
	go func() { result <- parsePage(maxConcurrentSize) }()
	assert.NoError(t, parsePage(3*maxPageByteCount))
	assert.Never(t, func() bool { return len(result) > 0 }, 200*time.Millisecond, 10*time.Millisecond)
	unlock()
	require.NoError(t, <-result)
}

func TestMediumDocumentWaitsForSlotAfterContextEnds(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	releaseSlots, result := OccupyDecodingSlots(maxConcurrentSize), make(chan error, 1)
	go func() {
		_, err := ParseHandoversContext(ctx, []byte(`{"type":"handovers","has_more":false,"handovers":[]}`+strings.Repeat(" ", maxUnqueuedSize)))
		result <- err
	}()
	assert.Never(t, func() bool { return len(result) > 0 }, 200*time.Millisecond, 10*time.Millisecond)
	releaseSlots()
	require.NoError(t, <-result)
}

// Expected failure: a queued page stays in memory, however invalid it is. The occupied slot represents another faulty source's page.
func TestKnownIssueInvalidLargePagesQueueForDecoding(t *testing.T) {
	unlock, result := OccupyDecodingSlots(MaxSize), make(chan error, 1)
	go func() {
		_, err := ParseHandovers([]byte(strings.Repeat("x", maxConcurrentSize+1)))
		result <- err
	}()
	time.Sleep(200 * time.Millisecond)
	isQueued := len(result) == 0
	unlock()
	require.ErrorIs(t, <-result, ErrInvalidDocument)
	knownissue.RequireReproduced(t, isQueued)
}
