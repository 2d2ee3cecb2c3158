package protocol_test

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"math/big"
	"os"
	"slices"
	"testing"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/stretchr/testify/require"
	blst "github.com/supranational/blst/bindings/go"

	"laketon.example/laketon/internal/protocol"
)

var shouldUpdate = flag.Bool("update", false, "rewrite "+invalidPointsPath)

const invalidPointsPath = "testdata/invalid-points.json"

// invalidPoints lists, by reason, encodings that every verifier must refuse.
type invalidPoints struct {
	// ValidSignature signs Message under ValidKey and Ciphersuite. Several invalid entries derive from it.
	Ciphersuite    string                 `json:"ciphersuite"`
	Message        hexBytes               `json:"message"`
	ValidKey       protocol.VoteKey       `json:"valid_key"`
	ValidSignature protocol.VoteSignature `json:"valid_signature"`
	EdwardsKeys    map[string]hexBytes    `json:"edwards_keys"`
	VoteKeys       map[string]hexBytes    `json:"vote_keys"`
	VoteSignatures map[string]hexBytes    `json:"vote_signatures"`
	VoteShares     map[string]hexBytes    `json:"vote_shares"`
}

func toggleFlags(encoded []byte, flags byte) []byte {
	return slices.Concat([]byte{encoded[0] ^ flags}, encoded[1:])
}

// addModulus returns encoded with the field modulus added to the coordinate at offset.
func addModulus(encoded []byte, offset int) []byte {
	result := bytes.Clone(encoded)
	coordinate := result[offset : offset+fp.Bytes]
	new(big.Int).Add(new(big.Int).SetBytes(coordinate), fp.Modulus()).FillBytes(coordinate)
	return result
}

// findCompressedPoint returns the compressed encoding with the smallest positive x that isMatch accepts.
func findCompressedPoint(size int, isMatch func([]byte) bool) []byte {
	encoded := toggleFlags(make([]byte, size), 0x80)
	for encoded[size-1] = 1; !isMatch(encoded); {
		encoded[size-1]++
	}
	return encoded
}

func listInvalidCompressedPoints(valid []byte, isOnCurve func([]byte) bool) map[string]hexBytes {
	zero := make([]byte, len(valid))
	return map[string]hexBytes{
		"all zero":                       zero,
		"identity":                       toggleFlags(zero, 0xc0),
		"identity with sign flag":        toggleFlags(zero, 0xe0),
		"identity without compression":   toggleFlags(zero, 0x40),
		"identity flag on a valid point": toggleFlags(valid, 0x40),
		"compression flag missing":       toggleFlags(valid, 0x80),
		"x is zero":                      toggleFlags(zero, 0x80),
		"x is not reduced":               addModulus(valid, len(valid)-fp.Bytes),
		"not on the curve":               findCompressedPoint(len(valid), func(encoded []byte) bool { return !isOnCurve(encoded) }),
		"outside the subgroup":           findCompressedPoint(len(valid), isOnCurve),
	}
}

func listInvalidEdwardsKeys(t *testing.T, valid protocol.PublicKey) map[string]hexBytes {
	keys := map[string]hexBytes{
		"not on the curve":        append([]byte{2}, make([]byte, 31)...),
		"identity with sign flag": slices.Concat([]byte{1}, make([]byte, 30), []byte{0x80}),
	}
	for _, y := range []byte{0, 1, 3} {
		keys[fmt.Sprintf("y is the modulus plus %d", y)] = slices.Concat([]byte{0xed + y}, bytes.Repeat([]byte{0xff}, 30), []byte{0x7f})
	}
	validPoint, err := curve.NewEdwardsPoint().SetCompressedY((*curve.CompressedEdwardsY)(&valid))
	require.NoError(t, err)
	for index, torsion := range curve.EIGHT_TORSION {
		keys[fmt.Sprintf("torsion point %d", index)] = curve.NewCompressedEdwardsY().SetEdwardsPoint(torsion)[:]
		if index > 0 {
			sum := curve.NewEdwardsPoint().Add(validPoint, torsion)
			keys[fmt.Sprintf("valid key plus torsion point %d", index)] = curve.NewCompressedEdwardsY().SetEdwardsPoint(sum)[:]
		}
	}
	return keys
}

// addTorsion adds the order-3 point (0, 2) to share. The sum still satisfies
// the pairing equation, so only a subgroup check refuses it.
func addTorsion(t *testing.T, share protocol.VoteShare) *bls.G1Affine {
	var point bls.G1Affine
	require.NoError(t, point.Unmarshal(share[:]))
	return point.Add(&point, &bls.G1Affine{Y: fp.NewElement(2)})
}

func generateInvalidPoints(t *testing.T) *invalidPoints {
	network := getSmallNetwork()
	record := network.Genesis.MemberSet.Members[0]
	points := &invalidPoints{Ciphersuite: protocol.VoteCiphersuite, Message: hexBytes{0}, ValidKey: record.VoteKey}
	// A small x leaves room to add the modulus without reaching the flags.
	share := network.Keys[0].SignVote(points.Message)
	for ; share[0] > 4; share = network.Keys[0].SignVote(points.Message) {
		points.Message[0]++
	}
	points.ValidSignature, _ = network.Verifier.Scheme.AggregateShares([]protocol.VoteShare{share})
	points.EdwardsKeys = listInvalidEdwardsKeys(t, record.IdentityKey)
	points.VoteKeys = listInvalidCompressedPoints(record.VoteKey[:], func(encoded []byte) bool { return new(blst.P2Affine).Uncompress(encoded) != nil })
	points.VoteSignatures = listInvalidCompressedPoints(points.ValidSignature[:], func(encoded []byte) bool { return new(blst.P1Affine).Uncompress(encoded) != nil })
	withTorsion := addTorsion(t, share).Bytes()
	points.VoteSignatures["valid signature plus a point of order 3"] = withTorsion[:]
	points.VoteShares = map[string]hexBytes{
		"all zero":                      make([]byte, 96),
		"identity":                      toggleFlags(make([]byte, 96), 0x40),
		"compressed identity":           toggleFlags(make([]byte, 96), 0xc0),
		"compressed point with padding": slices.Concat(points.ValidSignature[:], make([]byte, 48)),
		"sign flag":                     toggleFlags(share[:], 0x20),
		"x is not reduced":              addModulus(share[:], 0),
		"y is not reduced":              addModulus(share[:], 48),
		"not on the curve":              toggleFlags(share[:], 0x01),
	}
	return points
}

func TestInvalidPointsFileIsCurrent(t *testing.T) {
	expected, err := json.MarshalIndent(generateInvalidPoints(t), "", "  ")
	require.NoError(t, err)
	if *shouldUpdate {
		require.NoError(t, os.WriteFile(invalidPointsPath, append(expected, '\n'), 0o644))
	}
	actual, err := os.ReadFile(invalidPointsPath)
	require.NoError(t, err)
	require.JSONEq(t, string(expected), string(actual))
}

func TestRefuseInvalidKeys(t *testing.T) {
	network, points := getSmallNetwork(), generateInvalidPoints(t)
	requireRefusal := func(field, reason string, edit func(*protocol.MemberRecord)) {
		t.Run(field+"/"+reason, func(t *testing.T) {
			genesis := editRecord(network, 3, edit)
			requireInvalidGenesis(t, genesis, field+" is not a canonical")
			require.ErrorContains(t, genesis.MemberSet.Members[3].Validate(), field+" is not a canonical")
		})
	}
	for reason, key := range points.EdwardsKeys {
		requireRefusal("owner_key", reason, func(record *protocol.MemberRecord) { record.OwnerKey = protocol.PublicKey(key) })
		requireRefusal("identity_key", reason, func(record *protocol.MemberRecord) { record.IdentityKey = protocol.PublicKey(key) })
		requireRefusal("ticket_key", reason, func(record *protocol.MemberRecord) { record.TicketKey = protocol.PublicKey(key) })
	}
	for reason, key := range points.VoteKeys {
		requireRefusal("vote_key", reason, func(record *protocol.MemberRecord) { record.VoteKey = protocol.VoteKey(key) })
	}
}

func TestRefuseInvalidSignatures(t *testing.T) {
	network, points := getSmallNetwork(), generateInvalidPoints(t)
	scheme := network.Verifier.Scheme
	require.True(t, scheme.VerifyAggregate(points.Message, protocol.NewBitmap(7, 0), points.ValidSignature))
	for reason, encoded := range points.VoteSignatures {
		signature := protocol.VoteSignature(encoded)
		require.False(t, scheme.VerifyAggregate(points.Message, protocol.NewBitmap(7, 0), signature), reason)
		require.False(t, scheme.VerifyAggregate(points.Message, protocol.NewBitmap(7), signature), reason)
		requireInvalidGenesis(t, editRecord(network, 3, func(record *protocol.MemberRecord) { record.Possession = signature }), "possession")
	}
}

func TestRefuseInvalidShares(t *testing.T) {
	network := getSmallNetwork()
	for reason, share := range generateInvalidPoints(t).VoteShares {
		_, isValid := network.Verifier.Scheme.AggregateShares([]protocol.VoteShare{network.Keys[1].SignVote(nil), protocol.VoteShare(share)})
		require.False(t, isValid, reason)
	}
	_, isValid := network.Verifier.Scheme.AggregateShares(nil)
	require.False(t, isValid)
}
