package protocol

import (
	"sync"
	"sync/atomic"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
	blst "github.com/supranational/blst/bindings/go"
)

// blst decodes, validates, hashes and adds points. gnark-crypto, which is faster
// but not constant-time, computes the pairing of single checks and sees only
// validated public points. See journal/pairing-check.md.

// The BLS ciphersuites: minimal signature size, with proofs of possession.
const (
	VoteCiphersuite       = "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"
	PossessionCiphersuite = "BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"
)

// pointFlagMask selects the compression, identity and sign flags in the first byte of a point.
const pointFlagMask = 0xe0

// millerLines holds the part of a Miller loop that depends only on its G2 point.
type millerLines = [2][len(bls.LoopCounter) - 1]bls.LineEvaluationAff

var getNegatedGeneratorLines = sync.OnceValue(func() *millerLines {
	return computeLines(new(blst.P2).SubAssign(blst.P2Generator()).ToAffine())
})

// aggregateKey is the sum of the keys of signers, prepared for pairing.
type aggregateKey struct {
	signers Bitmap
	lines   *millerLines
}

// voteKeys holds a member set's validated BLS public keys.
type voteKeys struct {
	keys []*blst.P2Affine
	// getSum adds all keys at its first call, which most retired member sets never get.
	getSum func() *blst.P2
	// lastVerified is the key of the latest valid signature by a majority. The
	// next certificate reuses it if it has the same signers.
	lastVerified atomic.Pointer[aggregateKey]
}

func newVoteKeys(keys []*blst.P2Affine) *voteKeys {
	return &voteKeys{keys: keys, getSum: sync.OnceValue(func() *blst.P2 { return blst.P2AffinesAdd(keys) })}
}

func (v *voteKeys) isMajority(signers Bitmap) bool { return signers.CountMembers() > len(v.keys)/2 }

// sumKeys adds the keys of signers, or subtracts the absent keys from the sum
// of all if those are fewer.
func (v *voteKeys) sumKeys(signers Bitmap) *blst.P2Affine {
	isMajority := v.isMajority(signers)
	selected := make([]*blst.P2Affine, 0, len(v.keys)/2)
	for index, key := range v.keys {
		if signers.Contains(index) != isMajority {
			selected = append(selected, key)
		}
	}
	sum := new(blst.P2)
	if len(selected) > 0 {
		sum = blst.P2AffinesAdd(selected)
	}
	if isMajority {
		sum = v.getSum().Sub(sum)
	}
	return sum.ToAffine()
}

func (v *voteKeys) VerifyAggregate(message []byte, signers Bitmap, signature VoteSignature) bool {
	if last := v.lastVerified.Load(); last != nil && last.signers.Equal(signers) {
		return verifyPairing(last.lines, message, VoteCiphersuite, signature)
	}
	lines := computeLines(v.sumKeys(signers))
	isValid := verifyPairing(lines, message, VoteCiphersuite, signature)
	if isValid && v.isMajority(signers) {
		v.lastVerified.Store(&aggregateKey{signers: signers.Clone(), lines: lines})
	}
	return isValid
}

func (*voteKeys) AggregateShares(shares []VoteShare) (VoteSignature, bool) {
	if sum := addShares(shares); sum != nil {
		return VoteSignature(sum.Compress()), true
	}
	return VoteSignature{}, false
}

func (*voteKeys) SumShares(shares []VoteShare) (VoteShare, bool) {
	if sum := addShares(shares); sum != nil {
		return VoteShare(sum.Serialize()), true
	}
	return VoteShare{}, false
}

// addShares returns nil if shares is empty or one of them is not a canonical, non-identity curve point.
func addShares(shares []VoteShare) *blst.P1 {
	if len(shares) == 0 {
		return nil
	}
	points := make(blst.P1Affines, len(shares))
	for index := range shares {
		// Deserialize also accepts the identity, and a compressed point followed by any 48 bytes.
		if shares[index][0]&pointFlagMask != 0 || points[index].Deserialize(shares[index][:]) == nil {
			return nil
		}
	}
	return points.Add()
}

// computeLines prepares key, a point of G2, for verifyPairing. It returns nil
// for the identity, which valid keys can sum to.
func computeLines(key *blst.P2Affine) *millerLines {
	if key.Equals(new(blst.P2Affine)) {
		return nil
	}
	var point bls.G2Affine
	setCoordinates(key.Serialize(), &point.X.A1, &point.X.A0, &point.Y.A1, &point.Y.A0)
	lines := bls.PrecomputeLines(point)
	return &lines
}

// verifyPairing checks e(signature, -g2) * e(H(message), key) = 1 with one
// shared Miller loop. It refuses nil keyLines, and a signature that is the
// identity or outside the prime-order subgroup.
func verifyPairing(keyLines *millerLines, message []byte, ciphersuite string, signature VoteSignature) bool {
	signaturePoint := new(blst.P1Affine).Uncompress(signature[:])
	if keyLines == nil || signaturePoint == nil || !signaturePoint.SigValidate(true) {
		return false
	}
	var points [2]bls.G1Affine
	setCoordinates(signaturePoint.Serialize(), &points[0].X, &points[0].Y)
	setCoordinates(hashToCurve(message, ciphersuite), &points[1].X, &points[1].Y)
	// PairingCheckFixedQ overwrites its lines, so it receives copies.
	isValid, err := bls.PairingCheckFixedQ(points[:], []millerLines{*getNegatedGeneratorLines(), *keyLines})
	return err == nil && isValid
}

// hashToCurve returns the uncompressed G1 point of message (RFC 9380).
func hashToCurve(message []byte, ciphersuite string) []byte {
	return blst.HashToG1(message, []byte(ciphersuite)).Serialize()
}

// setCoordinates fills coordinates from an uncompressed point other than the identity.
func setCoordinates(serialized []byte, coordinates ...*fp.Element) {
	for index, coordinate := range coordinates {
		coordinate.SetBytes(serialized[index*fp.Bytes:][:fp.Bytes])
	}
}
