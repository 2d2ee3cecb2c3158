package sse

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestReadEventGroupsDeliversBoundedBacklogInOrder(t *testing.T) {
	const eventCount = 3 * maxQueuedEventCount
	var text strings.Builder
	for index := range eventCount {
		fmt.Fprintf(&text, "event: number\ndata: %d\n\n", index)
	}
	synctest.Test(t, func(t *testing.T) {
		deliveredCount, largestSize := 0, 0
		err := ReadEventGroups(strings.NewReader(text.String()), func(events []Event) error {
			for _, event := range events {
				require.Equal(t, Event{"number", fmt.Append(nil, deliveredCount)}, event)
				deliveredCount++
			}
			largestSize = max(largestSize, len(events))
			synctest.Wait()
			return nil
		})
		require.ErrorContains(t, err, "closed the event stream")
		require.Equal(t, eventCount, deliveredCount)
		require.GreaterOrEqual(t, largestSize, maxQueuedEventCount/2)
		require.LessOrEqual(t, largestSize, maxQueuedEventCount)

		// synctest fails the test if the reader stays blocked after the handler's error.
		expected := errors.New("handler failed")
		require.Equal(t, expected, ReadEventGroups(strings.NewReader(text.String()), func([]Event) error { return expected }))
	})
}
