package observer_test

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/client"
	"laketon.example/laketon/internal/protocol/document"
)

func TestSourceCannotSendPageAboveLargestValidOne(t *testing.T) {
	t.Parallel()
	for paddingSize, isValid := range map[int]bool{document.MaxHandoverPageSize - 100: true, document.MaxHandoverPageSize: false} {
		sourceURL := startFilter(t, "", func(response http.ResponseWriter, _ *http.Request) bool {
			_, _ = io.WriteString(response, `{"type":"handovers","has_more":false,"handovers":[]}`+strings.Repeat(" ", paddingSize))
			return true
		})
		source, err := client.New(newNetwork().Trust, sourceURL)
		require.NoError(t, err)
		source.RequestTimeout = document.MaxWait
		err = source.FetchHandovers(t.Context())
		require.Equal(t, isValid, err == nil, "paddingSize=%d: %v", paddingSize, err)
	}
}
