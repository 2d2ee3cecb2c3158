package remote

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyTheLeaseHolderGetsThePreparedProposal(t *testing.T) {
	s, session := new(server), new(serverSession)
	require.False(t, s.needsProposal(session))
	s.lease.holder = &session.contender
	require.True(t, s.needsProposal(session))
}
