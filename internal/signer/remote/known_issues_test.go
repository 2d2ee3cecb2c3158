package remote

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/knownissue"
)

// A standby that lacks the addresses of the nodes that it could reach reports the same as an isolated one.
func TestKnownIssueUndercountingStandbyNeverGetsLease(t *testing.T) {
	isolated := Reach{MemberCount: 1, IsIsolated: true}
	getsLease := func(standby Reach) bool {
		f := startLease(t)
		f.setReaches(isolated, standby)
		return f.runUntilPass(time.Hour, &f.standby, &f.primary) > 0
	}
	require.True(t, getsLease(Reach{MemberCount: 3, HasQuorum: true}), "control: the survey counts the other standbys")
	knownissue.RequireReproduced(t, !getsLease(isolated))
}
