//go:build cgo

package curve

import (
	"bytes"
	"crypto/sha256"
	"testing"

	"github.com/stretchr/testify/require"
)

// requireAgreement requires equal results of compute from both libraries.
func requireAgreement[T any](t *testing.T, compute func(arithmetic) T) T {
	t.Helper()
	expected := compute(blstArithmetic{})
	require.Equal(t, expected, compute(portableArithmetic{}))
	return expected
}

func FuzzLibrariesDecodeAlike(f *testing.F) {
	point, key := HashToG1("test", nil)[0], GetNegatedGenerator()
	compressed, raw, encodedKey := point.Bytes(), point.RawBytes(), key.Bytes()
	for _, seed := range [][]byte{compressed[:], raw[:], encodedKey[:], nil, bytes.Repeat([]byte{0xff}, 96), append(make([]byte, 95), 2)} {
		f.Add(seed)
	}
	for x := range byte(8) {
		f.Add(append(make([]byte, 47), x))
		f.Add(append(make([]byte, 95), x))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var encoded [96]byte
		copy(encoded[:], data)
		requireAgreement(t, func(library arithmetic) (results [3][]any) {
			raw, compressed := encoded, encoded
			raw[0] &^= compressedFlag | identityFlag | signFlag
			compressed[0] = compressed[0]&^identityFlag | compressedFlag
			if point := new(G1); library.deserializeG1(&raw, point) {
				results[0] = []any{point, library.isInG1(point)}
			}
			if point := new(G1); library.decompressG1((*[48]byte)(compressed[:]), point) {
				results[1] = []any{point, library.isInG1(point)}
			}
			if point := new(G2); library.decompressG2(&compressed, point) {
				results[2] = []any{point, library.isInG2(point)}
			}
			return results
		})
	})
}

func TestLibrariesComputeAlike(t *testing.T) {
	hashes := requireAgreement(t, func(library arithmetic) []G1 { return library.hashToG1([][]byte{nil, {1}}, []byte("test")) })
	first, second, negated := hashes[0], hashes[1], *new(G1).Neg(&hashes[0])
	coefficients := sha256.Sum256(nil)
	for _, points := range [][]G1{{first}, {first, first}, {first, negated}, {first, {}, second}} {
		requireAgreement(t, func(library arithmetic) G1 { return library.sumG1(points) })
		requireAgreement(t, func(library arithmetic) G1 { return library.combineG1(points, coefficients[:]) })
	}
	key := GetNegatedGenerator()
	generator := new(G2).Neg(&key)
	require.Zero(t, requireAgreement(t, func(library arithmetic) G2 { return library.sumG2([]*G2{&key, generator}) }))
	doubled := requireAgreement(t, func(library arithmetic) G2 { return library.sumG2([]*G2{generator, generator}) })
	for point, expected := range map[G1]bool{first: true, second: false} {
		require.Equal(t, expected, requireAgreement(t, func(library arithmetic) bool {
			return library.isPairingProductOne([]G1{SumG1([]G1{first, first}), point}, []G2{key, doubled})
		}))
	}
}
