package curve

import (
	"bytes"
	"encoding/binary"
	"math/big"

	"github.com/consensys/gnark-crypto/ecc"
	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
)

// portableArithmetic needs no cgo.
type portableArithmetic struct{}

func decodePoint(encoded []byte, point interface{ IsOnCurve() bool }) bool {
	return bls.NewDecoder(bytes.NewReader(encoded), bls.NoSubgroupChecks()).Decode(point) == nil && point.IsOnCurve()
}

// decodeG1 refuses x = 0, as blst does. That covers two points of order 3, and (0, 0), which stands for the identity.
func decodeG1(encoded []byte, point *G1) bool {
	return decodePoint(encoded, point) && !point.X.IsZero()
}

func (portableArithmetic) decompressG1(encoded *[48]byte, point *G1) bool {
	return decodeG1(encoded[:], point)
}

func (portableArithmetic) deserializeG1(encoded *[96]byte, point *G1) bool {
	return decodeG1(encoded[:], point)
}

func (portableArithmetic) decompressG2(encoded *[96]byte, point *G2) bool {
	return decodePoint(encoded[:], point)
}

func (portableArithmetic) isInG1(point *G1) bool { return point.IsInSubGroup() }

func (portableArithmetic) isInG2(point *G2) bool { return point.IsInSubGroup() }

func (portableArithmetic) hashToG1(messages [][]byte, ciphersuite []byte) []G1 {
	points := make([]G1, len(messages))
	for index, message := range messages {
		points[index] = requireResult(bls.HashToG1(message, ciphersuite))
	}
	return points
}

func (portableArithmetic) sumG1(points []G1) G1 {
	var sum bls.G1Jac
	for index := range points {
		sum.AddMixed(&points[index])
	}
	return *new(G1).FromJacobian(&sum)
}

func (portableArithmetic) sumG2(points []*G2) G2 {
	var sum bls.G2Jac
	for _, point := range points {
		sum.AddMixed(point)
	}
	return *new(G2).FromJacobian(&sum)
}

func (portableArithmetic) combineG1(points []G1, coefficients []byte) G1 {
	scalars := make([]fr.Element, len(points))
	for index := range scalars {
		scalars[index].SetUint64(binary.LittleEndian.Uint64(coefficients[index*CoefficientSize:]))
	}
	if len(points) == 1 {
		return *new(G1).ScalarMultiplication(&points[0], scalars[0].BigInt(new(big.Int)))
	}
	return *requireResult(new(G1).MultiExp(points, scalars, ecc.MultiExpConfig{NbTasks: 1}))
}

func (portableArithmetic) isPairingProductOne(points []G1, keys []G2) bool {
	return requireResult(bls.PairingCheck(points, keys))
}

// requireResult is for calls that fail only on slices of unequal length or an oversized ciphersuite.
func requireResult[T any](result T, err error) T {
	if err != nil {
		panic(err)
	}
	return result
}
