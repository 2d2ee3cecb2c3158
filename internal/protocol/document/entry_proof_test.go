package document_test

import (
	"crypto/sha256"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

func newEntryNetwork(maxBatchMiB uint32) *testnet.Network {
	parameters := protocol.GetDefaultParameters().UpgradeFormat(80)
	parameters.MaxBatchMiB = maxBatchMiB
	return testnet.New(4, 1, parameters)
}

func TestVerifyEntryProofRejectsEachAlteredByte(t *testing.T) {
	network := newEntryNetwork(1)
	proof := document.NewEntryProof(network.BuildEntryProof())
	verified, err := document.VerifyEntryProof(network.Trust, document.Encode(proof))
	require.NoError(t, err)
	require.Equal(t, `entry "payment-2" of member 1, with sequence 2, is final at index 2 of batch 1, certified at 2027-01-01T00:00:00.000Z`, verified.FormatSummary())
	require.True(t, verified.CoversDigest(sha256.Sum256([]byte("amount=2"))))
	for offset := range proof.Encoded {
		proof.Encoded[offset] ^= 1
		_, err := document.Verify(network.Trust, document.Encode(proof))
		require.Error(t, err, "offset=%d", offset)
		proof.Encoded[offset] ^= 1
	}
	proof.Sequence++
	_, err = document.Verify(network.Trust, document.Encode(proof))
	require.ErrorIs(t, err, document.ErrFieldMismatch)
}

func TestVerifyEntryProofRequiresGatewaysAndFinalSeal(t *testing.T) {
	network := newEntryNetwork(0)
	_, err := document.Verify(network.Trust, document.Encode(document.NewEntryProof(network.BuildEntryProof())))
	require.ErrorContains(t, err, "max_batch_mib=0")

	network = newEntryNetwork(1)
	proof := network.BuildEntryProof()
	proof.Seal.IsFinal = false
	_, err = document.Verify(network.Trust, document.Encode(document.NewEntryProof(proof)))
	require.ErrorIs(t, err, document.ErrNoProof)
}
