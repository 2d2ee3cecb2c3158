package protocol_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

func TestStorerThresholdIsReachableAndLeavesEnoughShards(t *testing.T) {
	actual := []int{protocol.ComputeShardLossLimit(300), protocol.ComputeDataShardCount(300), protocol.ComputeStorerThreshold(300)}
	require.Equal(t, []int{17, 68, 184}, actual)
	for memberCount := protocol.MinMemberCount; memberCount <= protocol.MaxMemberCount; memberCount++ {
		threshold, faultLimit := protocol.ComputeStorerThreshold(memberCount), protocol.ComputeFaultLimit(memberCount)
		require.LessOrEqual(t, threshold, memberCount-faultLimit, "memberCount=%d", memberCount)
		require.Greater(t, threshold-faultLimit, protocol.ComputeDataShardCount(memberCount), "memberCount=%d", memberCount)
	}
}

func TestVerifyAvailabilityRequiresThresholdBatchAndDigest(t *testing.T) {
	network, digest := getSmallNetwork(), protocol.Hash{1}
	verifier, threshold := network.Verifier, protocol.ComputeStorerThreshold(len(network.Keys))
	valid := network.SignAvailability(9, digest, threshold)
	require.NoError(t, verifier.VerifyAvailability(9, digest, valid))
	for name, err := range map[string]error{
		"missing":         verifier.VerifyAvailability(9, digest, nil),
		"below threshold": verifier.VerifyAvailability(9, digest, network.SignAvailability(9, digest, threshold-1)),
		"other batch":     verifier.VerifyAvailability(10, digest, valid),
		"other digest":    verifier.VerifyAvailability(9, protocol.Hash{2}, valid),
		"other network":   newNetwork(7, 2).Verifier.VerifyAvailability(9, digest, valid),
	} {
		require.ErrorIs(t, err, protocol.ErrNoAvailability, name)
	}
	for offset, mutated := range iterateMutations(codec.Encode(valid), 0x01, 0x08, 0x80) {
		if decoded, err := decodeValue[protocol.Availability](mutated); err == nil {
			require.ErrorIs(t, verifier.VerifyAvailability(9, digest, decoded), protocol.ErrNoAvailability, "offset=%d", offset)
		}
	}
}

func TestGatewayMessageHasDocumentedLayout(t *testing.T) {
	networkID, digest := protocol.Hash{1}, protocol.Hash{2}
	for _, name := range []string{"storage", "run", "record", "open"} {
		var kind protocol.GatewayKind
		require.NoError(t, kind.UnmarshalText([]byte(name)))
		expected := "laketon/gateway-" + name + "\x00\x01" + string(networkID[:]) + "\x00\x00\x00\x00\x00\x00\x00\x09" + string(digest[:])
		require.Equal(t, expected, string(kind.BuildMessage(networkID, 9, digest)))
	}
	for _, name := range []string{"", "seal"} {
		require.ErrorIs(t, new(protocol.GatewayKind).UnmarshalText([]byte(name)), protocol.ErrMalformed)
	}
}

func FuzzAvailabilityText(f *testing.F) {
	seed, _ := getSmallNetwork().SignAvailability(1, protocol.Hash{}, 4).MarshalText()
	f.Add(seed)
	f.Fuzz(func(t *testing.T, text []byte) {
		var decoded, again protocol.Availability
		if decoded.UnmarshalText(text) == nil {
			encoded, _ := decoded.MarshalText()
			require.NoError(t, again.UnmarshalText(encoded))
			require.True(t, decoded.Equal(&again))
		}
	})
}
