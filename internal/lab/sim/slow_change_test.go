package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/slowtest"
)

// Every first attempt fails, so the coordinator that has offered a set is never the one that certifies a batch.
func TestMemberSetChangesWhileEveryBatchNeedsRetries(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, delay := range []time.Duration{200 * time.Millisecond, time.Second} {
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			t.Parallel()
			scenario := NewHealthyScenario(1, 31)
			scenario.HasMemberChanges, scenario.Parameters.EpochLength = true, 4
			s := startCluster(t, scenario)
			s.setConditions(Conditions{MinDelay: delay, Jitter: 4 * time.Millisecond})
			s.runFor(20 * time.Second)
			lastBatch := s.oracle.getCommittedCount() + 4*uint64(scenario.Parameters.EpochLength)
			s.members[0].submitRequests(s.signRotation(s.members[0]))
			s.runUntil(10*time.Minute, func() bool {
				return s.oracle.getCurrentVerifier() != s.verifier || s.oracle.getCommittedCount() > lastBatch
			})
			requireNoViolation(t, s)
			require.EqualValues(t, 1, s.oracle.getCurrentVerifier().MemberSet.Number)
		})
	}
}
