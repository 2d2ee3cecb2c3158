package seallog

import (
	"encoding/binary"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

func buildSeal(network *testnet.Network, certificate *protocol.LeaderCertificate, digest protocol.Hash) Seal {
	header := &certificate.Header
	signed := network.SignStatement(header.BuildSealStatement(digest), int(header.Leader))
	return Seal{Header: header, Claim: protocol.SealClaim{Digest: digest, Signature: signed.Signature}}
}

func TestLatestSealsSurviveKillAndDamageToOneSlot(t *testing.T) {
	directory, network := t.TempDir(), testnet.New(4, 1, protocol.GetDefaultParameters())
	openLog := func() *Log {
		log, err := Open(directory, network.Trust)
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, log.Close()) })
		return log
	}
	var seals []Seal
	chain := network.BuildChain(20, nil)
	for _, certificate := range chain {
		seals = append(seals, buildSeal(network, certificate, protocol.Hash{1}))
	}
	seals = append(seals, buildSeal(network, chain[19], protocol.Hash{2}))
	log := openLog()
	// A restarted node stores its restored seals again.
	for _, seal := range slices.Concat(seals, seals[18:]) {
		require.NoError(t, log.PutSeal(seal))
	}
	require.Equal(t, seals[4:], openLog().ListSeals())

	err := log.file.WriteRecords([]byte("damage"), 5*slotsPerBatch*slotSize+100)
	require.NoError(t, err)
	require.Equal(t, seals[5:], openLog().ListSeals())
}

func FuzzDecodeSlot(f *testing.F) {
	network := testnet.New(4, 1, protocol.GetDefaultParameters())
	expected := buildSeal(network, network.BuildChain(1, nil)[0], protocol.Hash{1})
	encoded := codec.Encode(&expected)
	f.Add(append(binary.BigEndian.AppendUint16(nil, uint16(len(encoded))), encoded...))
	f.Fuzz(func(t *testing.T, content []byte) {
		if actual, isValid := decodeSlot(network.Trust, content); isValid {
			require.Equal(t, expected, actual)
		}
	})
}

func TestSlotWithoutPresenceByteOpens(t *testing.T) {
	network := testnet.New(4, 1, protocol.GetDefaultParameters())
	expected := buildSeal(network, network.BuildChain(1, nil)[0], protocol.Hash{1})
	actual, isValid := decodeSlot(network.Trust, recordFormat.AppendRecord(nil, codec.Append(codec.Encode(expected.Header), &expected.Claim)))
	require.True(t, isValid)
	require.Equal(t, expected, actual)
}

func TestSlotOfGatewayBatchNeedsValidAvailability(t *testing.T) {
	parameters := protocol.GetDefaultParameters().UpgradeFormat(protocol.DefaultMaxRoundTripMillis)
	parameters.MaxBatchMiB = 8
	network := testnet.New(4, 1, parameters)
	seal, threshold := buildSeal(network, network.BuildChain(1, nil)[0], protocol.Hash{1}), protocol.ComputeStorerThreshold(4)
	for signerCount, expected := range map[int]bool{threshold - 1: false, threshold: true} {
		seal.Availability = network.SignAvailability(1, seal.Claim.Digest, signerCount)
		actual, isValid := decodeSlot(network.Trust, encodeSlot(seal))
		require.Equal(t, expected, isValid)
		require.Equal(t, seal, actual)
	}
}
