package document_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

func TestEachInstantHasOneBatchAcrossPeriodChange(t *testing.T) {
	for _, periodMillis := range []uint32{20, 500, 700, 2000, 2100, 9000} {
		parameters := protocol.Parameters{PeriodMillis: 2000, MaxTimeErrorMillis: 250, EpochLength: 4, SealLag: 2}
		network := testnet.New(4, 1, parameters)
		withoutHandover := protocol.NewTrustStoreWithVerifier(network.Genesis, network.Verifier)
		parameters.PeriodMillis, parameters.EpochLength = periodMillis, 8
		chain, next := network.HandOver(testnet.Edit{Parameters: &parameters}, nil)
		child, err := document.NewCertificate(network.Trust, next.BuildChain(1, nil)[0])
		require.NoError(t, err)
		for _, trust := range []*protocol.TrustStore{network.Trust, withoutHandover} {
			last, err := document.NewCertificate(trust, chain[3])
			require.NoError(t, err)
			for instant := last.TimeUnixMillis - 1; instant < last.TimeUnixMillis+10_000; instant++ {
				actual, err := last.IsLastAt(instant, func() (*document.Certificate, error) { return child, nil })
				require.NoError(t, err)
				require.Equal(t, last.TimeUnixMillis <= instant && instant < child.TimeUnixMillis, actual, "periodMillis=%d instant=%d", periodMillis, instant)
			}
			// The child's time is 1 ms into its slot. Before that slot, the handover alone makes the answer final.
			isLast, _ := last.IsLastAt(child.TimeUnixMillis-2, func() (*document.Certificate, error) { return nil, errors.New("not certified yet") })
			require.Equal(t, trust == network.Trust, isLast)
		}
	}
}
