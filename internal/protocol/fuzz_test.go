package protocol_test

import (
	"reflect"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

func buildSampleAnchor() *protocol.Anchor {
	return &protocol.Anchor{
		Member: 1, Round: 2, Batch: 3, TimeUnixMillis: -4, Signature: protocol.Signature{5},
		Ticket: &protocol.TicketClaim{Member: 6}, Seal: &protocol.SealClaim{Digest: protocol.Hash{7}}, StampRoot: &protocol.Hash{8},
	}
}

// listSampleValues returns values that together reach every decoder.
func listSampleValues() []codec.Value {
	network := getSmallNetwork()
	certificate := network.BuildChain(1, nil)[0]
	sealedHeader := certificate.Header
	sealedHeader.SealDigest = &protocol.Hash{1}
	address := network.Keys[0].SignAddress("node.example:7000", 1)
	path := protocol.NewTree(make([]protocol.Hash, 5)).BuildPath(2)
	frontier := protocol.Frontier{}.AppendHeader(protocol.Hash{1}).AppendHeader(protocol.Hash{2}).AppendHeader(protocol.Hash{3})
	values := []codec.Value{
		certificate, &sealedHeader, certificate.BuildCommit(), &certificate.Signers, network.Genesis,
		&address, &path, &frontier, buildSampleAnchor(), &protocol.Anchor{}, &protocol.Ticket{1},
	}
	for _, evidence := range listSampleEvidence() {
		values = append(values, evidence)
	}
	return values
}

func newValueOfSameType(sample codec.Value) codec.Value {
	return reflect.New(reflect.TypeOf(sample).Elem()).Interface().(codec.Value)
}

func TestDecodeRestoresEveryField(t *testing.T) {
	for _, expected := range listSampleValues() {
		actual := newValueOfSameType(expected)
		require.NoError(t, codec.Decode(codec.Encode(expected), actual))
		require.Equal(t, expected, actual)
	}
}

// FuzzDecode checks that a decoded value has one encoding and that using it does not panic.
func FuzzDecode(f *testing.F) {
	samples, verifier := listSampleValues(), getSmallNetwork().Verifier
	for index, sample := range samples {
		f.Add(uint8(index), codec.Encode(sample))
	}
	f.Fuzz(func(t *testing.T, sampleIndex uint8, encoded []byte) {
		value := newValueOfSameType(samples[int(sampleIndex)%len(samples)])
		if err := codec.Decode(encoded, value); err != nil {
			require.ErrorIs(t, err, protocol.ErrMalformed)
			return
		}
		require.Equal(t, encoded, codec.Encode(value))
		switch value := value.(type) {
		case *protocol.LeaderCertificate:
			if verifier.VerifyCertificate(value) == nil {
				require.Equal(t, samples[0], value, "only the signed certificate may verify")
			}
		case *protocol.Evidence:
			_, _ = verifier.VerifyEvidence(value)
		case *protocol.Genesis:
			_, _ = protocol.NewVerifier(value)
		case *protocol.Path:
			_, _ = value.ComputeRoot(protocol.Hash{})
		case *protocol.Frontier:
			value.ComputeRoot()
		}
	})
}

func FuzzDecodeHex(f *testing.F) {
	f.Add(strings.Repeat("aB", 32))
	f.Add(strings.Repeat("g0", 32))
	f.Add("00")
	f.Fuzz(func(t *testing.T, text string) {
		var hash protocol.Hash
		if err := hash.UnmarshalText([]byte(text)); err != nil {
			require.ErrorIs(t, err, protocol.ErrMalformed)
			return
		}
		require.Equal(t, strings.ToLower(text), hash.String())
	})
}
