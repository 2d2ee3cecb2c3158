package payload

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/consensus/local"
	"laketon.example/laketon/internal/consensus/safety"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
)

func TestCoordinatorOfStalledBatchNamesNoSet(t *testing.T) {
	network := testnet.New(4, 1, protocol.Parameters{PeriodMillis: 500, MaxTimeErrorMillis: 250, EpochLength: 8, SealLag: 2})
	m := &local.Member{State: safety.NewState(protocol.NewTrustStoreWithVerifier(network.Genesis, network.Verifier), nil)}
	_, next := network.HandOver(testnet.Edit{Rotating: []protocol.MemberID{0}}, nil)
	successors := Successors{member: m, Candidates: []Candidate{{Verifier: next.Verifier, ExpiryUnixMillis: math.MaxInt64, IsDisseminated: true}}}
	for m.Round = 1; m.Round < 100; m.Round++ {
		require.Equal(t, m.Round <= 4, successors.ChooseNextSet(0) == next.Verifier.MemberSetHash, "attempt=%d", m.Round)
	}
}
