package document_test

import (
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/protocol/document"
)

func TestRefusalAllocatesInProportionToDocument(t *testing.T) {
	const size, maxAllocationFactor, maxErrorSize = 4 << 20, 8, 1 << 10
	for _, field := range []string{
		`"type":"` + strings.Repeat("<", size) + `"`, `"time":"` + strings.Repeat("\xff", size) + `"`, `"last_batch":` + strings.Repeat("1", size),
	} {
		data := []byte(`{"type":"handovers","has_more":false,"handovers":[{` + field + `}]}`)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := document.ParseHandovers(data)
		runtime.ReadMemStats(&after)
		require.ErrorIs(t, err, document.ErrInvalidDocument)
		assert.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(maxAllocationFactor*size), "field=%.20q", field)
		assert.Less(t, len(err.Error()), maxErrorSize, "field=%.20q", field)
	}
}
