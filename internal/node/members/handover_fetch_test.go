package members

import (
	"net"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/membership"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/transport"
	"laketon.example/laketon/internal/wire"
)

// buildHandovers rotates member 0 in each of count handovers, and member 1 too in the one with the number variedNumber.
func buildHandovers(count, variedNumber int) *testnet.Network {
	parameters := protocol.GetDefaultParameters()
	parameters.EpochLength = 8
	network := testnet.New(4, 1, parameters)
	for number := 1; number <= count; number++ {
		edit := testnet.Edit{Rotating: []protocol.MemberID{0}}
		if number == variedNumber {
			edit.Rotating = append(edit.Rotating, 1)
		}
		_, network = network.HandOver(edit, nil)
	}
	return network
}

// serveCertificates returns a source that declines every query for a page.
func serveCertificates(t *testing.T, trust *protocol.TrustStore) []*handoverSource {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	var server sync.WaitGroup
	t.Cleanup(server.Wait)
	server.Go(func() {
		transport.ServeQueries(t.Context(), listener, 8, trust.GetLatestVerifier().NetworkID, func(_ string, encoded []byte) []byte {
			decoded, _ := wire.DecodeQuery(encoded)
			if request, isHandoverRequest := decoded.(*wire.HandoverRequest); isHandoverRequest {
				return codec.Encode(membership.BuildHandoverResponse(trust, request.MaxNumber))
			}
			return nil
		})
	})
	return []*handoverSource{{address: listener.Addr().String()}}
}

func TestComparisonWithDecliningSourceFindsEachDifference(t *testing.T) {
	const heldCount = 5
	held := buildHandovers(heldCount, 0).Trust
	compareWith := func(count, variedNumber int) error {
		return fetchAndCompare(t.Context(), held, serveCertificates(t, buildHandovers(count, variedNumber).Trust), nil)
	}
	for number := 1; number <= heldCount; number++ {
		require.NoError(t, compareWith(number, 0), "the source has %d of the same handovers", number)
		require.ErrorIs(t, compareWith(number, number), protocol.ErrConflictingHandover, "its last handover %d differs", number)
		require.ErrorIs(t, compareWith(heldCount+2, number), protocol.ErrConflictingHandover, "its handovers differ from %d", number)
	}
	require.ErrorIs(t, compareWith(heldCount+2, 0), errHandoverMissing)
}

func TestStoredCandidateCompletesWithheldHandover(t *testing.T) {
	held, source := buildHandovers(0, 0).Trust, buildHandovers(1, 0)
	sources := serveCertificates(t, source.Trust)
	require.ErrorIs(t, fetchAndCompare(t.Context(), held, sources, []consensus.Candidate{{Verifier: buildHandovers(1, 1).Verifier}}), errHandoverMissing)
	require.Empty(t, held.ListHandovers(), "the candidate is another set")
	require.ErrorIs(t, fetchAndCompare(t.Context(), held, sources, []consensus.Candidate{{Verifier: source.Verifier}}), errHandoverMissing)
	require.NoError(t, fetchAndCompare(t.Context(), held, sources, nil))
	require.Equal(t, source.Verifier.MemberSetHash, held.GetLatestVerifier().MemberSetHash)
}
