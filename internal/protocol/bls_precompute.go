package protocol

import (
	"bytes"
	"sync/atomic"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"

	"laketon.example/laketon/internal/curve"
)

// This file does the part of a pairing check that needs no signature, before the
// certificate arrives. See journal/measurements/pairing-check.md.

// precomputedLoop is the Miller loop of the hash of message with one aggregate key.
type precomputedLoop struct {
	message []byte
	loop    bls.GT
}

type hashedVote struct {
	message []byte
	point   curve.G1
}

// lastHashedVote lets the signature and the precomputation for one message share its hash.
var lastHashedVote atomic.Pointer[hashedVote]

// HashVote returns the G1 point of message under VoteCiphersuite.
// It remembers the latest result, and is safe for concurrent use.
func HashVote(message []byte) curve.G1 {
	hashed := lastHashedVote.Load()
	if hashed == nil || !bytes.Equal(hashed.message, message) {
		hashed = &hashedVote{message: bytes.Clone(message), point: curve.HashToG1(VoteCiphersuite, message)[0]}
		lastHashedVote.Store(hashed)
	}
	return hashed.point
}

// PrecomputeVotes speeds up the verification of certificates for statements, if
// they have the signers of the latest valid one. It changes no result. It replaces
// the previous precomputation, and does nothing while the signers keep changing.
func (v *Verifier) PrecomputeVotes(statements ...Statement) {
	scheme, isCurve := v.Scheme.(*curveScheme)
	if !isCurve {
		return
	}
	key := scheme.lastVerified.Load()
	if key == nil || !key.isRepeated.Load() {
		return
	}
	loops := make([]precomputedLoop, len(statements))
	for index := range statements {
		message := statements[index].BuildMessage(v.NetworkID)
		loops[index] = precomputedLoop{message, computeMillerLoop([]curve.G1{HashVote(message)}, key.lines)}
	}
	key.precomputed.Store(&loops)
}

// findLoop returns the precomputed Miller loop of message, or nil.
func (key *aggregateKey) findLoop(message []byte) *bls.GT {
	if loops := key.precomputed.Load(); loops != nil {
		for index := range *loops {
			if entry := &(*loops)[index]; bytes.Equal(entry.message, message) {
				return &entry.loop
			}
		}
	}
	return nil
}

// verifyVote has the result of verifyPairing, and uses the precomputed loop of message if there is one.
func (key *aggregateKey) verifyVote(message []byte, signature VoteSignature) bool {
	keyLoop := key.findLoop(message)
	if keyLoop == nil {
		return verifyPairing(key.lines, message, VoteCiphersuite, signature)
	}
	points, isValid := curve.DecodeSignatures(signature)
	if !isValid {
		return false
	}
	loop := computeMillerLoop(points, getNegatedGeneratorLines())
	return isPairingOne(loop.Mul(&loop, keyLoop))
}
