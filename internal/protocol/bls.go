package protocol

import (
	"sync"
	"sync/atomic"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"

	"laketon.example/laketon/internal/curve"
)

// Package curve decodes, validates, hashes and adds points. gnark-crypto, which is
// fast but not constant-time, computes the pairing of single checks and sees only
// validated public points. See journal/measurements/pairing-check.md.

// The BLS ciphersuites: minimal signature size, with proofs of possession.
const (
	VoteCiphersuite       = "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"
	PossessionCiphersuite = "BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"
)

// millerLines holds the part of a Miller loop that depends only on its G2 point.
type millerLines = [2][len(bls.LoopCounter) - 1]bls.LineEvaluationAff

var getNegatedGeneratorLines = sync.OnceValue(func() *millerLines {
	return computeLines(new(curve.GetNegatedGenerator()))
})

// aggregateKey is the sum of the keys of signers, prepared for pairing.
type aggregateKey struct {
	signers Bitmap
	lines   *millerLines
	// isRepeated is set once a second signature has named the same signers.
	isRepeated atomic.Bool
	// precomputed holds the result of the latest PrecomputeVotes.
	precomputed atomic.Pointer[[]precomputedLoop]
}

// voteKeys holds a member set's validated BLS public keys.
type voteKeys struct {
	getKeys func() []*curve.G2
	// getSum adds all keys at its first call, which most retired member sets never get.
	getSum func() *curve.G2
	// lastVerified is the key of the latest valid signature by a majority. The
	// next certificate reuses it if it has the same signers.
	lastVerified atomic.Pointer[aggregateKey]
}

func newVoteKeys(decodeKeys func() []*curve.G2) *voteKeys {
	getKeys := sync.OnceValue(decodeKeys)
	return &voteKeys{getKeys: getKeys, getSum: sync.OnceValue(func() *curve.G2 { return new(curve.SumG2(getKeys())) })}
}

// inheritSum returns a copy of v whose sum is that of previous, corrected for the keys that differ.
func (v *voteKeys) inheritSum(previous *voteKeys) *voteKeys {
	if previous == nil || len(previous.getKeys()) != len(v.getKeys()) {
		return v
	}
	terms := []*curve.G2{previous.getSum()}
	for index, key := range v.getKeys() {
		if replaced := previous.getKeys()[index]; *replaced != *key {
			terms = append(terms, key, new(curve.G2).Neg(replaced))
		}
	}
	sum := curve.SumG2(terms)
	return &voteKeys{getKeys: v.getKeys, getSum: func() *curve.G2 { return &sum }}
}

func (v *voteKeys) isMajority(signers Bitmap) bool {
	return signers.CountMembers() > len(v.getKeys())/2
}

// sumKeys adds the keys of signers, or subtracts the absent keys from the sum
// of all if those are fewer.
func (v *voteKeys) sumKeys(signers Bitmap) *curve.G2 {
	isMajority := v.isMajority(signers)
	selected := make([]*curve.G2, 0, len(v.getKeys())/2)
	for index, key := range v.getKeys() {
		if signers.Contains(index) != isMajority {
			selected = append(selected, key)
		}
	}
	sum := curve.SumG2(selected)
	if isMajority {
		sum.Sub(v.getSum(), &sum)
	}
	return &sum
}

func (v *voteKeys) VerifyAggregate(message []byte, signers Bitmap, signature VoteSignature) bool {
	if last := v.lastVerified.Load(); last != nil && last.signers.Equal(signers) {
		last.isRepeated.Store(true)
		return last.verifyVote(message, signature)
	}
	lines := computeLines(v.sumKeys(signers))
	isValid := verifyPairing(lines, message, VoteCiphersuite, signature)
	if isValid && v.isMajority(signers) {
		v.lastVerified.Store(&aggregateKey{signers: signers.Clone(), lines: lines})
	}
	return isValid
}

func (*voteKeys) AggregateShares(shares []VoteShare) (VoteSignature, bool) {
	if len(shares) == 0 {
		return VoteSignature{}, false
	}
	points := make([]curve.G1, len(shares))
	for index := range shares {
		if !curve.DecodeShare((*[96]byte)(&shares[index]), &points[index]) {
			return VoteSignature{}, false
		}
	}
	return new(curve.SumG1(points)).Bytes(), true
}

func (*voteKeys) ExpandSignature(signature VoteSignature) (VoteShare, bool) {
	points, isValid := curve.DecodeSignatures(signature)
	if !isValid {
		return VoteShare{}, false
	}
	return points[0].RawBytes(), true
}

// computeLines prepares key, a point of G2, for verifyPairing. It returns nil
// for the identity, which valid keys can sum to.
func computeLines(key *curve.G2) *millerLines {
	if key.IsInfinity() {
		return nil
	}
	return new(bls.PrecomputeLines(*key))
}

// verifyPairing checks e(signature, -g2) * e(H(message), key) = 1 with one
// shared Miller loop. It refuses nil keyLines, and a signature that is the
// identity or outside the prime-order subgroup.
func verifyPairing(keyLines *millerLines, message []byte, ciphersuite string, signature VoteSignature) bool {
	points, isValid := curve.DecodeSignatures(signature)
	if keyLines == nil || !isValid {
		return false
	}
	loop := computeMillerLoop(append(points, curve.HashToG1(ciphersuite, message)...), getNegatedGeneratorLines(), keyLines)
	return isPairingOne(&loop)
}

// lineBuffers holds the copies that MillerLoopFixedQ overwrites, 24 kB for each pair.
var lineBuffers = sync.Pool{New: func() any { return new([2]millerLines) }}

// computeMillerLoop returns the product of the Miller loops of one or two points with the lines at the same index.
func computeMillerLoop(points []curve.G1, lines ...*millerLines) bls.GT {
	buffer, _ := lineBuffers.Get().(*[2]millerLines)
	defer lineBuffers.Put(buffer)
	for index := range lines {
		buffer[index] = *lines[index]
	}
	loop, err := bls.MillerLoopFixedQ(points, buffer[:len(lines)])
	requireSuccess(err)
	return loop
}

// isPairingOne reports whether the final exponentiation maps loop to 1.
func isPairingOne(loop *bls.GT) bool {
	pairing := bls.FinalExponentiation(loop)
	return pairing.IsOne()
}
