package protocol

import (
	"slices"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/hash_to_curve"
	blst "github.com/supranational/blst/bindings/go"
)

// The libraries map one message at a time, with an inversion at each step or with
// cofactor clearing. This file shares inversions among the messages of a batch,
// which are public. It fails in the exceptional cases of the formulas, which have
// negligible probability, and the caller then checks singly.

// mapMessagesToCurve computes hash_to_curve (RFC 9380, section 3) of each
// message without the last step, clear_cofactor.
func mapMessagesToCurve(checks []aggregateCheck, ciphersuite string) (blst.P1Affines, bool) {
	elements := make([]fp.Element, 0, 2*len(checks))
	for index := range checks {
		pair, err := fp.Hash(checks[index].message, []byte(ciphersuite), 2)
		if err != nil {
			return nil, false
		}
		elements = append(elements, pair...)
	}
	mapped, isValid := mapToIsogenousCurve(elements)
	if !isValid {
		return nil, false
	}
	// The isogeny is a homomorphism, so each pair is added before it.
	differences := make([]fp.Element, len(checks))
	for index := range differences {
		differences[index].Sub(&mapped[2*index+1].X, &mapped[2*index].X)
	}
	if slices.Contains(differences, fp.Element{}) {
		return nil, false
	}
	sums := make(blst.P1Affines, len(checks))
	for index, slope := range fp.BatchInvert(differences) {
		first, second, sum := &mapped[2*index], &mapped[2*index+1], new(bls.G1Affine)
		slope.Mul(&slope, new(fp.Element).Sub(&second.Y, &first.Y))
		sum.X.Square(&slope).Sub(&sum.X, &first.X).Sub(&sum.X, &second.X)
		sum.Y.Sub(&first.X, &sum.X).Mul(&sum.Y, &slope).Sub(&sum.Y, &first.Y)
		hash_to_curve.G1Isogeny(&sum.X, &sum.Y)
		if encoded := sum.RawBytes(); sums[index].Deserialize(encoded[:]) == nil {
			return nil, false
		}
	}
	return sums, true
}

// rootOfNegatedZ is a square root of -Z, where Z is the non-square of the SWU map.
var rootOfNegatedZ = new(fp.Element).Sqrt(new(fp.Element).Neg(new(hash_to_curve.G1SSWUIsogenyZ())))

// mapToIsogenousCurve applies the simplified SWU map (RFC 9380, section 6.6.2) to each element u.
func mapToIsogenousCurve(elements []fp.Element) ([]bls.G1Affine, bool) {
	a, b := hash_to_curve.G1SSWUIsogenyCurveCoefficients()
	one, scale := fp.One(), new(fp.Element).Div(new(fp.Element).Neg(&b), &a)
	// ratios holds Z * u^2, and denominators Z^2 * u^4 + Z * u^2.
	ratios, denominators := make([]fp.Element, len(elements)), make([]fp.Element, len(elements))
	for index := range elements {
		ratio := &ratios[index]
		hash_to_curve.G1MulByZ(ratio, ratio.Square(&elements[index]))
		denominators[index].Square(ratio).Add(&denominators[index], ratio)
	}
	if slices.Contains(denominators, fp.Element{}) {
		return nil, false
	}
	points := make([]bls.G1Affine, len(elements))
	for index, inverse := range fp.BatchInvert(denominators) {
		u, x, y := &elements[index], &points[index].X, &points[index].Y
		x.Add(&inverse, &one).Mul(x, scale)
		var gx fp.Element
		gx.Square(x).Add(&gx, &a).Mul(&gx, x).Add(&gx, &b)
		// y^2 is gx, or -gx if gx is not a square. In that case g(ratio * x) = ratio^3 * gx = (ratio * u * y)^2 * -Z.
		if y.ExpBySqrtPp1o4(gx); !new(fp.Element).Square(y).Equal(&gx) {
			x.Mul(x, &ratios[index])
			y.Mul(y, &ratios[index]).Mul(y, u).Mul(y, rootOfNegatedZ)
		}
		if hash_to_curve.G1Sgn0(u) != hash_to_curve.G1Sgn0(y) {
			y.Neg(y)
		}
	}
	return points, true
}
