package protocol

import (
	"crypto/rand"
	"slices"

	"laketon.example/laketon/internal/curve"
)

// aggregateCheck is one aggregate signature of a batch.
type aggregateCheck struct {
	message   []byte
	signers   Bitmap
	signature VoteSignature
}

// signerGroup holds the hashed messages and the coefficients of the checks with equal signers.
type signerGroup struct {
	signers      Bitmap
	points       []curve.G1
	coefficients []byte
}

// pairBuilder returns pairs whose product of pairings is the right side of verifyLinearCombination.
type pairBuilder func(points []curve.G1, coefficients []byte) (keys []curve.G2, sums []curve.G1)

// verifyLinearCombination reports whether the signature of every check is valid. With
// a random coefficient r[i] for each check, it tests
//
//	e(sum of r[i] * signature[i], g2) = product of e(r[i] * H(message[i]), key[i])
//
// The coefficients are drawn after the batch is fixed, so an invalid batch passes
// with probability 2^-64, which is also that of the subgroup check.
// See journal/decisions/audit-batch-verification.md.
func verifyLinearCombination(checks []aggregateCheck, ciphersuite string, buildPairs pairBuilder) bool {
	encoded, messages := make([][48]byte, len(checks)), make([][]byte, len(checks))
	for index, check := range checks {
		encoded[index], messages[index] = check.signature, check.message
	}
	signatures, isValid := curve.DecodeSignatures(encoded...)
	if !isValid {
		return false
	}
	coefficients := make([]byte, len(checks)*curve.CoefficientSize)
	_, _ = rand.Read(coefficients) // It never returns an error.
	keys, sums := buildPairs(curve.HashToG1(ciphersuite, messages...), coefficients)
	return len(keys) > 0 &&
		curve.IsPairingProductOne(append(sums, curve.CombineG1(signatures, coefficients)), append(keys, curve.GetNegatedGenerator()))
}

// verifyAggregateBatch reports whether VerifyAggregate accepts every check.
func (v *voteKeys) verifyAggregateBatch(checks []aggregateCheck) bool {
	return verifyLinearCombination(checks, VoteCiphersuite, func(points []curve.G1, coefficients []byte) ([]curve.G2, []curve.G1) {
		groups := groupBySigners(checks, points, coefficients)
		groupSums := make([]curve.G1, len(groups))
		for index, group := range groups {
			groupSums[index] = curve.CombineG1(group.points, group.coefficients)
		}
		// Each pair costs a Miller loop, and a group's pair also a sum of keys.
		buildPairs := v.buildGroupPairs
		if len(groups) > len(v.getKeys())*2/3 {
			buildPairs = v.buildMemberPairs
		}
		return buildPairs(groups, groupSums)
	})
}

// verifyPossessionBatch reports whether every record's possession proof is valid for the validated key at the same index.
func verifyPossessionBatch(records []*MemberRecord, voteKeys []*curve.G2) bool {
	checks, keys := make([]aggregateCheck, len(records)), make([]curve.G2, len(records))
	for index, record := range records {
		checks[index], keys[index] = aggregateCheck{message: record.BuildPossessionMessage(), signature: record.Possession}, *voteKeys[index]
	}
	return verifyWithSeparateKeys(checks, PossessionCiphersuite, keys)
}

// verifyWithSeparateKeys reports whether the signature of every check is valid for the key at the same index.
func verifyWithSeparateKeys(checks []aggregateCheck, ciphersuite string, keys []curve.G2) bool {
	return verifyLinearCombination(checks, ciphersuite, func(points []curve.G1, coefficients []byte) ([]curve.G2, []curve.G1) {
		scaled := make([]curve.G1, len(points))
		for index := range points {
			scaled[index] = curve.CombineG1(points[index:index+1], coefficients[index*curve.CoefficientSize:])
		}
		return keys, scaled
	})
}

func groupBySigners(checks []aggregateCheck, points []curve.G1, coefficients []byte) []*signerGroup {
	var groups []*signerGroup
	groupsBySigners := make(map[string]*signerGroup)
	for index, check := range checks {
		group := groupsBySigners[string(check.signers.bits)]
		if group == nil {
			group = &signerGroup{signers: check.signers}
			groups, groupsBySigners[string(check.signers.bits)] = append(groups, group), group
		}
		group.points = append(group.points, points[index])
		group.coefficients = append(group.coefficients, coefficients[index*curve.CoefficientSize:][:curve.CoefficientSize]...)
	}
	return groups
}

// buildGroupPairs pairs each of groupSums with the sum of its signers' keys.
// It returns no pair if one such sum is the identity.
func (v *voteKeys) buildGroupPairs(groups []*signerGroup, groupSums []curve.G1) (keys []curve.G2, sums []curve.G1) {
	for _, group := range groups {
		keys = append(keys, *v.sumKeys(group.signers))
	}
	if slices.Contains(keys, curve.G2{}) {
		return nil, nil
	}
	return keys, groupSums
}

// buildMemberPairs pairs each member's key with the sum of the groupSums that it
// signed, so the number of pairs does not depend on the number of groups.
func (v *voteKeys) buildMemberPairs(groups []*signerGroup, groupSums []curve.G1) (keys []curve.G2, sums []curve.G1) {
	total := curve.SumG1(groupSums)
	var memberSums []curve.G1
	var present, absent []curve.G1
	for memberIndex, key := range v.getKeys() {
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
			sum = curve.SumG1(present)
		case len(absent) > 0:
			sum.Sub(&total, new(curve.SumG1(absent)))
		}
		keys, memberSums = append(keys, *key), append(memberSums, sum)
	}
	return keys, memberSums
}
