package document

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/knownissue"
)

func TestOnlyLargeDocumentsWaitForEachOther(t *testing.T) {
	parsePage := func(paddingSize int) error {
		_, err := ParseHandovers([]byte(`{"type":"handovers","has_more":false,"handovers":[]}` + strings.Repeat(" ", paddingSize)))
		return err
	}
	unlock, result := lockIfLarge(MaxSize), make(chan error, 1)
	go func() { result <- parsePage(maxConcurrentSize) }()
	assert.NoError(t, parsePage(3*maxPageByteCount))
	assert.Never(t, func() bool { return len(result) > 0 }, 200*time.Millisecond, 10*time.Millisecond)
	unlock()
	require.NoError(t, <-result)
}

// The lock represents the decoding of another faulty source's page.
func TestKnownIssueInvalidLargePagesQueueForDecoding(t *testing.T) {
	unlock, result := lockIfLarge(MaxSize), make(chan error, 1)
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
