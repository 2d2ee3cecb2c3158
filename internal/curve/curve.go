// Package curve is the BLS12-381 arithmetic on public points. The rules about
// encodings, the identity and subgroups are in this file, for every build.
//
// With cgo, blst does the arithmetic that it does faster; without, gnark-crypto
// does all of it. See journal/measurements/pairing-check.md.
package curve

import bls "github.com/consensys/gnark-crypto/ecc/bls12-381"

// Affine points. The zero value is the identity.
type (
	G1 = bls.G1Affine
	G2 = bls.G2Affine
)

// CoefficientSize is the size in bytes of each little-endian coefficient of [CombineG1].
const CoefficientSize = 8

// The flags in the first byte of an encoded point.
const (
	compressedFlag = 0x80
	identityFlag   = 0x40
	signFlag       = 0x20
)

// arithmetic is what the two libraries implement. The decoders report whether
// the coordinates are canonical and on the curve, and check no subgroup.
type arithmetic interface {
	decompressG1(encoded *[48]byte, point *G1) bool
	deserializeG1(encoded *[96]byte, point *G1) bool
	decompressG2(encoded *[96]byte, point *G2) bool
	isInG1(point *G1) bool
	isInG2(point *G2) bool
	hashToG1(messages [][]byte, ciphersuite []byte) []G1
	sumG1(points []G1) G1
	sumG2(points []*G2) G2
	combineG1(points []G1, coefficients []byte) G1
	isPairingProductOne(points []G1, keys []G2) bool
}

func isCompressedPoint(firstByte byte) bool {
	return firstByte&(compressedFlag|identityFlag) == compressedFlag
}

// DecodeSignatures fails if a signature is malformed, the identity or outside the prime-order subgroup.
func DecodeSignatures(signatures ...[48]byte) ([]G1, bool) {
	points := make([]G1, len(signatures))
	for index := range signatures {
		if !isCompressedPoint(signatures[index][0]) || !backend.decompressG1(&signatures[index], &points[index]) {
			return nil, false
		}
	}
	if len(points) == 1 {
		return points, backend.isInG1(&points[0])
	}
	// Checking only a weighted sum would miss a component of order 3 in one batch of three.
	return points, bls.IsInSubGroupBatchG1(points)
}

// DecodeShare sets point to an uncompressed curve point other than the identity. It checks no subgroup.
func DecodeShare(share *[96]byte, point *G1) bool {
	// Both libraries also accept the identity, and a compressed point followed by any 48 bytes.
	return share[0]&(compressedFlag|identityFlag|signFlag) == 0 && backend.deserializeG1(share, point)
}

// DecodeKey returns nil if key is malformed, the identity or outside the prime-order subgroup.
func DecodeKey(key [96]byte) *G2 {
	if point := DecodeTrustedKey(key); point != nil && backend.isInG2(point) {
		return point
	}
	return nil
}

// DecodeTrustedKey is [DecodeKey] without the subgroup check, for a key that has passed it before.
func DecodeTrustedKey(key [96]byte) *G2 {
	if point := new(G2); isCompressedPoint(key[0]) && backend.decompressG2(&key, point) {
		return point
	}
	return nil
}

// HashToG1 returns the point of each of one or more messages (RFC 9380).
func HashToG1(ciphersuite string, messages ...[]byte) []G1 {
	return backend.hashToG1(messages, []byte(ciphersuite))
}

// SumG1 adds points.
func SumG1(points []G1) G1 {
	if len(points) == 0 {
		return G1{}
	}
	return backend.sumG1(points)
}

// SumG2 adds points.
func SumG2(points []*G2) G2 {
	if len(points) == 0 {
		return G2{}
	}
	return backend.sumG2(points)
}

// CombineG1 adds one or more points of the subgroup, each multiplied by the coefficient at its index.
func CombineG1(points []G1, coefficients []byte) G1 {
	return backend.combineG1(points, coefficients[:len(points)*CoefficientSize])
}

// IsPairingProductOne reports whether the product of e(points[i], keys[i]) is 1.
func IsPairingProductOne(points []G1, keys []G2) bool {
	var nonzeroPoints []G1
	var nonzeroKeys []G2
	for index := range points {
		if !points[index].IsInfinity() && !keys[index].IsInfinity() {
			nonzeroPoints, nonzeroKeys = append(nonzeroPoints, points[index]), append(nonzeroKeys, keys[index])
		}
	}
	return len(nonzeroPoints) == 0 || backend.isPairingProductOne(nonzeroPoints, nonzeroKeys)
}

// GetNegatedGenerator returns -g2.
func GetNegatedGenerator() G2 {
	_, _, _, generator := bls.Generators()
	return *generator.Neg(&generator)
}
