package remote

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/knownissue"
)

// A standby that lacks the addresses of the nodes that it could reach reports the same as one on the holder's side of a partition.
func TestKnownIssueUndercountingStandbyNeverGetsLease(t *testing.T) {
	minority := Reach{MemberCount: 2}
	getsLease := func(standby Reach) bool {
		f := startLease(t)
		f.setReaches(minority, standby)
		return f.runUntilPass(time.Hour, &f.standby, &f.primary) > 0
	}
	require.True(t, getsLease(Reach{MemberCount: 3, HasQuorum: true}), "control: the survey counts the other standbys")
	knownissue.RequireReproduced(t, !getsLease(minority))
}
