package protocol

import (
	"crypto/rand"
	"slices"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
	blst "github.com/supranational/blst/bindings/go"
)

// aggregateCoefficientSize is the size in bytes of the random coefficients of
// verifyLinearCombination. They are drawn after the batch is fixed, so an invalid
// batch passes with probability 2^-64, which is also that of the subgroup check.
const aggregateCoefficientSize = 8

// aggregateCheck is one aggregate signature of a batch.
type aggregateCheck struct {
	message   []byte
	signers   Bitmap
	signature VoteSignature
}

// signerGroup holds the hashed messages and the coefficients of the checks with equal signers.
type signerGroup struct {
	signers      Bitmap
	points       blst.P1Affines
	coefficients []byte
}

// pairBuilder returns pairs whose product of pairings is the right side of verifyLinearCombination.
type pairBuilder func(points blst.P1Affines, coefficients []byte) (keys []blst.P2Affine, sums []blst.P1Affine)

// verifyLinearCombination reports whether the signature of every check is valid. With
// a random coefficient r[i] for each check, it tests
//
//	e(sum of r[i] * signature[i], g2) = product of e(r[i] * H(message[i]), key[i])
//
// See journal/audit-batch-verification.md.
func verifyLinearCombination(checks []aggregateCheck, ciphersuite string, buildPairs pairBuilder) bool {
	signatures, isValid := decodeSignatures(checks)
	if !isValid {
		return false
	}
	hashes := make(blst.P1s, len(checks))
	for index := range checks {
		hashes[index] = *blst.HashToG1(checks[index].message, []byte(ciphersuite))
	}
	coefficients := make([]byte, len(checks)*aggregateCoefficientSize)
	_, _ = rand.Read(coefficients) // It never returns an error.
	keys, sums := buildPairs(hashes.ToAffine(), coefficients)
	signatureSum := signatures.Mult(coefficients, 8*aggregateCoefficientSize).ToAffine()
	return len(keys) > 0 &&
		blst.Fp12FinalVerify(blst.Fp12MillerLoop(blst.P2Generator().ToAffine(), signatureSum), blst.Fp12MillerLoopN(keys, sums))
}

// verifyAggregateBatch reports whether VerifyAggregate accepts every check.
func (v *voteKeys) verifyAggregateBatch(checks []aggregateCheck) bool {
	return verifyLinearCombination(checks, VoteCiphersuite, func(points blst.P1Affines, coefficients []byte) ([]blst.P2Affine, []blst.P1Affine) {
		groups := groupBySigners(checks, points, coefficients)
		groupSums := make(blst.P1s, len(groups))
		for index, group := range groups {
			groupSums[index] = *group.points.Mult(group.coefficients, 8*aggregateCoefficientSize)
		}
		// Each pair costs a Miller loop, and a group's pair also a sum of keys.
		buildPairs := v.buildGroupPairs
		if len(groups) > len(v.keys)*2/3 {
			buildPairs = v.buildMemberPairs
		}
		return buildPairs(groups, groupSums.ToAffine())
	})
}

// verifyPossessionBatch reports whether every record's possession proof is valid for the validated key at the same index.
func verifyPossessionBatch(records []*MemberRecord, voteKeys []*blst.P2Affine) bool {
	checks, keys := make([]aggregateCheck, len(records)), make([]blst.P2Affine, len(records))
	for index, record := range records {
		checks[index], keys[index] = aggregateCheck{message: record.BuildPossessionMessage(), signature: record.Possession}, *voteKeys[index]
	}
	return verifyLinearCombination(checks, PossessionCiphersuite, func(points blst.P1Affines, coefficients []byte) ([]blst.P2Affine, []blst.P1Affine) {
		scaled := make(blst.P1s, len(points))
		for index := range points {
			scaled[index] = *points[index:index+1].Mult(coefficients[index*aggregateCoefficientSize:][:aggregateCoefficientSize], 8*aggregateCoefficientSize)
		}
		return keys, scaled.ToAffine()
	})
}

// decodeSignatures fails if a signature is malformed, the identity or outside the prime-order subgroup.
func decodeSignatures(checks []aggregateCheck) (blst.P1Affines, bool) {
	signatures, points := make(blst.P1Affines, len(checks)), make([]bls.G1Affine, len(checks))
	for index := range checks {
		signature := signatures[index].Uncompress(checks[index].signature[:])
		if signature == nil || signature.Equals(new(blst.P1Affine)) {
			return nil, false
		}
		points[index] = convertPoint(signature.Serialize())
	}
	// Checking only the weighted sum would miss a component of order 3 in one batch of three.
	return signatures, bls.IsInSubGroupBatchG1(points)
}

func groupBySigners(checks []aggregateCheck, points blst.P1Affines, coefficients []byte) []*signerGroup {
	var groups []*signerGroup
	groupsBySigners := make(map[string]*signerGroup)
	for index, check := range checks {
		group := groupsBySigners[string(check.signers.bits)]
		if group == nil {
			group = &signerGroup{signers: check.signers}
			groups, groupsBySigners[string(check.signers.bits)] = append(groups, group), group
		}
		group.points = append(group.points, points[index])
		group.coefficients = append(group.coefficients, coefficients[index*aggregateCoefficientSize:][:aggregateCoefficientSize]...)
	}
	return groups
}

// buildGroupPairs pairs each of groupSums with the sum of its signers' keys.
// It returns no pair if one such sum is the identity.
func (v *voteKeys) buildGroupPairs(groups []*signerGroup, groupSums blst.P1Affines) (keys []blst.P2Affine, sums []blst.P1Affine) {
	for _, group := range groups {
		keys = append(keys, *v.sumKeys(group.signers))
	}
	if slices.Contains(keys, blst.P2Affine{}) {
		return nil, nil
	}
	return keys, groupSums
}

// buildMemberPairs pairs each member's key with the sum of the groupSums that it
// signed, so the number of pairs does not depend on the number of groups.
func (v *voteKeys) buildMemberPairs(groups []*signerGroup, groupSums blst.P1Affines) (keys []blst.P2Affine, sums []blst.P1Affine) {
	total := groupSums.Add()
	var memberSums blst.P1s
	var present, absent blst.P1Affines
	for memberIndex, key := range v.keys {
		present, absent = present[:0], absent[:0]
		for index, group := range groups {
			if group.signers.Contains(memberIndex) {
				present = append(present, groupSums[index])
			} else {
				absent = append(absent, groupSums[index])
			}
		}
		sum := total
		switch {
		case len(present) == 0:
			continue
		case len(present) < len(absent):
			sum = present.Add()
		case len(absent) > 0:
			sum = total.Sub(absent.Add())
		}
		keys, memberSums = append(keys, *key), append(memberSums, *sum)
	}
	return keys, memberSums.ToAffine()
}
