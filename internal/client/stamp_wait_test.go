package client_test

import (
	"context"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"laketon.example/laketon/internal/protocol"
)

func TestReceiptRequestsPassTheDeadline(t *testing.T) {
	for _, row := range []struct {
		contextTimeout, requestTimeout time.Duration
		expected                       string
	}{
		{0, 0, ""},
		{3 * time.Second, 0, ""},
		{4 * time.Second, 0, "3500ms"},
		{time.Minute, 0, "4500ms"},
		{0, 20 * time.Second, "19500ms"},
		{10 * time.Second, 20 * time.Second, "9500ms"},
		{0, time.Hour, "60000ms"},
	} {
		synctest.Test(t, func(t *testing.T) {
			var actual []string
			nodes := newMemoryClient(t, network, func(request *http.Request) (int, []byte) {
				actual = append(actual, request.URL.Query().Get("wait"))
				return refuseAsStale(request)
			}, "own.invalid")
			nodes.RequestTimeout = row.requestTimeout
			ctx := t.Context()
			if row.contextTimeout > 0 {
				var cancel context.CancelFunc
				ctx, cancel = context.WithTimeout(ctx, row.contextTimeout)
				defer cancel()
			}
			_, _ = nodes.GetTime(ctx)
			_, _ = nodes.StampDigests(ctx, protocol.Hash{})
			_, _ = nodes.StampRoot(ctx, protocol.Hash{})
			assert.Equal(t, slices.Repeat([]string{row.expected}, 3), actual, "%+v", row)
		})
	}
}
