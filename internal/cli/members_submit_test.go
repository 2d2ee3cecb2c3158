package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/protocol/document"
)

func TestWaitAtStaleNodeGivesNoVerdict(t *testing.T) {
	t.Parallel()
	o := newMemberOperator(t, 4)
	paths := o.approveChange(3, "--epoch-length", "32", "--max-round-trip", "1ms")
	for index := 1; index < 4; index++ {
		o.StopMember(index)
	}
	o.WaitForStatus(0, func(status *document.Status) bool { return status.IsStale && status.PeerCount == 0 })
	require.Contains(t, o.submitFiles(exitFailure, append(paths, "--wait")...), "the outcome is unknown")
}
