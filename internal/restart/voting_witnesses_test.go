package restart

import (
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/protocol"
)

// The witnesses reply before they are past their own horizons. Their matches confirm the log, whose later requests are therefore only queries.
func TestQueryShowsThatWitnessVotesOnlyToConfirmedLog(t *testing.T) {
	for name, test := range map[string]struct {
		log        fakeLog
		isExpected bool
	}{
		"confirmed":     {fakeLog{hasMarker: true}, true},
		"unconfirmed":   {fakeLog{}, false},
		"accepted risk": {fakeLog{hasMarker: true, isAtRisk: true}, false},
	} {
		t.Run(name, func(t *testing.T) {
			fence := newGenesisFence(4, &test.log)
			for _, reply := range []Reply{{Round: 1, IsWitness: true, IsMatch: true}, {Round: 5, IsPastHorizon: true}} {
				for member := range protocol.MemberID(3) {
					fence.AddReply(member+1, reply)
				}
				fence.UpdateConfirmation()
				require.False(t, fence.HasVotingWitnesses(), "round=%d", reply.Round)
			}
			fence.state.Round = 5
			require.Equal(t, test.isExpected, fence.HasVotingWitnesses())
		})
	}
}
