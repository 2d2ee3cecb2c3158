package document

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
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
