package members

import (
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
)

func TestSignerFindsKeysOfSelectedCandidate(t *testing.T) {
	network := testnet.New(4, 1, protocol.Parameters{PeriodMillis: 500, MaxTimeErrorMillis: 250, EpochLength: 4, SealLag: 2})
	own := &Identity{trust: protocol.NewTrustStoreWithVerifier(network.Genesis, network.Verifier)}
	_, next := network.HandOver(testnet.Edit{Rotating: []protocol.MemberID{0}}, nil)
	own.generations.Store(&[]Keys{localKeys{OnlineKeys: network.Keys[0]}, localKeys{OnlineKeys: next.Keys[0]}})
	require.True(t, own.SelectKeys(next.Verifier))
	require.Same(t, next.Keys[0], own.FindSetKeys(next.Verifier.MemberSetHash))
	require.Same(t, network.Keys[0], own.FindSetKeys(network.Verifier.MemberSetHash))
}
