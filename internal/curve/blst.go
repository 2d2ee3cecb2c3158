//go:build cgo

package curve

import (
	"unsafe"

	blst "github.com/supranational/blst/bindings/go"
)

// blstArithmetic converts no point: both libraries store x and y as six
// little-endian limbs in Montgomery form with R = 2^384, and the identity as zeros.
type blstArithmetic struct{}

// These fail to compile if the sizes differ.
var (
	_ [unsafe.Sizeof(G1{})]byte = [unsafe.Sizeof(blst.P1Affine{})]byte{}
	_ [unsafe.Sizeof(G2{})]byte = [unsafe.Sizeof(blst.P2Affine{})]byte{}
)

func castPoint[To, From any](point *From) *To { return (*To)(unsafe.Pointer(point)) }

func castPoints[To, From any](points []From) []To {
	return unsafe.Slice(castPoint[To](unsafe.SliceData(points)), len(points))
}

func (blstArithmetic) decompressG1(encoded *[48]byte, point *G1) bool {
	return castPoint[blst.P1Affine](point).Uncompress(encoded[:]) != nil
}

func (blstArithmetic) deserializeG1(encoded *[96]byte, point *G1) bool {
	return castPoint[blst.P1Affine](point).Deserialize(encoded[:]) != nil
}

func (blstArithmetic) decompressG2(encoded *[96]byte, point *G2) bool {
	return castPoint[blst.P2Affine](point).Uncompress(encoded[:]) != nil
}

func (blstArithmetic) isInG1(point *G1) bool { return castPoint[blst.P1Affine](point).InG1() }

func (blstArithmetic) isInG2(point *G2) bool { return castPoint[blst.P2Affine](point).InG2() }

func (blstArithmetic) hashToG1(messages [][]byte, ciphersuite []byte) []G1 {
	points := make(blst.P1s, len(messages))
	for index, message := range messages {
		points[index] = *blst.HashToG1(message, ciphersuite)
	}
	return castPoints[G1](points.ToAffine())
}

func (blstArithmetic) sumG1(points []G1) G1 {
	return *castPoint[G1](blst.P1Affines(castPoints[blst.P1Affine](points)).Add().ToAffine())
}

func (blstArithmetic) sumG2(points []*G2) G2 {
	return *castPoint[G2](blst.P2AffinesAdd(castPoints[*blst.P2Affine](points)).ToAffine())
}

func (blstArithmetic) combineG1(points []G1, coefficients []byte) G1 {
	return *castPoint[G1](blst.P1Affines(castPoints[blst.P1Affine](points)).Mult(coefficients, 8*CoefficientSize).ToAffine())
}

func (blstArithmetic) isPairingProductOne(points []G1, keys []G2) bool {
	return blst.Fp12FinalVerify(new(blst.Fp12One()), blst.Fp12MillerLoopN(castPoints[blst.P2Affine](keys), castPoints[blst.P1Affine](points)))
}

// MultiplyBySecret returns the uncompressed product of point and secret, in constant time.
// gnark-crypto has no such multiplication, so signing needs cgo.
func MultiplyBySecret(point G1, secret *blst.SecretKey) [96]byte {
	var product blst.P1
	product.FromAffine(castPoint[blst.P1Affine](&point))
	return [96]byte(product.MultAssign(secret).Serialize())
}
