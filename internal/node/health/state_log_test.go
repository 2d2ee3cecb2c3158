package health

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"laketon.example/laketon/internal/api"
	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

// logStates returns the log of a node whose state at each multiple of 100 ms up to duration is getState.
func logStates(duration time.Duration, getState func(time.Duration) consensus.State) string {
	var output strings.Builder
	log := StateLog{Logger: slog.New(slog.NewTextHandler(&output, nil))}
	verifier := &protocol.Verifier{MemberSet: &protocol.MemberSet{Parameters: protocol.GetDefaultParameters()}}
	for now := time.Duration(0); now < duration; now += 100 * time.Millisecond {
		log.RecordStatus(now, api.NodeStatus{State: document.State(getState(now)), Reason: "reason"}, verifier)
	}
	return output.String()
}

func TestHealthyStartLogsOneLine(t *testing.T) {
	actual := logStates(time.Hour, func(now time.Duration) consensus.State {
		switch {
		case now < 3*time.Second:
			return consensus.StateRecovering
		case now%time.Minute < 4*time.Second && now%time.Minute >= 3*time.Second:
			return consensus.StateStalled
		}
		return consensus.StateVoting
	})
	assert.Regexp(t, `^\S+ level=INFO msg="node is voting".*\n$`, actual)
}

func TestFailingRoundsLogAtBoundedRate(t *testing.T) {
	flapping := logStates(5*time.Minute, func(now time.Duration) consensus.State {
		if now%(3*time.Second) == 0 {
			return consensus.StateVoting
		}
		return consensus.StateStalled
	})
	assert.Equal(t, 10, strings.Count(flapping, `level=WARN msg="node is stalled"`))
	assert.Equal(t, 11, strings.Count(flapping, "node is voting"))

	for state, expectedCount := range map[consensus.State]int{consensus.StateStalled: 10, consensus.StateRecovering: 10, consensus.StateHalted: 1} {
		actual := logStates(5*time.Minute, func(time.Duration) consensus.State { return state })
		assert.Equal(t, expectedCount, strings.Count(actual, "\n"), state)
	}
}
