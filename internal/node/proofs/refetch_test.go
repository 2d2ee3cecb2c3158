package proofs

import (
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/protocol"
)

func TestRefetchedBatchCountsAsRoundCertificate(t *testing.T) {
	service, network := newIdleService(t)
	chain := network.BuildChain(4, nil)
	for _, certificate := range []*protocol.LeaderCertificate{chain[3], chain[1]} {
		require.NoError(t, service.config.Archive.PutCertificate(certificate))
	}
	require.Equal(t, []*protocol.SignedStatement{chain[1].BuildCommit()}, service.readRoundCertificates(0, chain[1].VoteRound))
	require.Empty(t, service.readRoundCertificates(0, chain[2].VoteRound))
}
