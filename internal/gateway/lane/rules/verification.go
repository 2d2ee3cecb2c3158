package rules

import (
	"fmt"
	"slices"

	"laketon.example/laketon/internal/gateway/lane"
	"laketon.example/laketon/internal/protocol"
)

// verificationGroupSize is the number of signatures in one job. It spreads them over cores, and bounds the cost of an invalid one.
const verificationGroupSize = 16

// listInvalid returns the elements that areValid rejects. It bisects, so valid elements take one call.
func listInvalid[T any](elements []T, areValid func([]T) bool) []T {
	if areValid(elements) {
		return nil
	}
	if len(elements) == 1 {
		return elements
	}
	half := len(elements) / 2
	return slices.Concat(listInvalid(elements[:half], areValid), listInvalid(elements[half:], areValid))
}

// certificateCheck is a certificate with the keys of its Batch.
type certificateCheck struct {
	*lane.Certified
	keys *storageKeys
}

// prepareCertificate applies the checks that need no pairing to certified, whose Batch is current in view.
func (m *Machine) prepareCertificate(view *batchView, certified *lane.Certified) (certificateCheck, error) {
	keys, signers := m.findKeys(view, certified.Batch), certified.Signers
	if keys == nil {
		return certificateCheck{}, fmt.Errorf("storage keys of batch=%d are unknown at appliedBatch=%d", certified.Batch, m.history.appliedBatch)
	}
	if signers.GetSize() != len(keys.list) || signers.CountMembers() < view.getThreshold() {
		return certificateCheck{}, fmt.Errorf("certificate has %d of %d signers, expected at least %d of %d",
			signers.CountMembers(), signers.GetSize(), view.getThreshold(), len(keys.list))
	}
	return certificateCheck{Certified: certified, keys: keys}, nil
}

// verifyCertificates calls handleResult once for each of checks, from a later HandleJob.
func (m *Machine) verifyCertificates(checks []certificateCheck, handleResult func(certified *lane.Certified, isValid bool)) {
	networkID := m.networkID
	areValid := func(group []certificateCheck) bool {
		aggregates := make([]protocol.Aggregate, len(group))
		for index, check := range group {
			aggregates[index] = protocol.Aggregate{Message: check.BuildMessage(networkID), Signers: check.Signers, Signature: check.Signature}
		}
		return group[0].keys.getKeySet().VerifyAggregates(aggregates)
	}
	for len(checks) > 0 {
		var sameKeys, otherKeys []certificateCheck
		for _, check := range checks {
			if check.keys == checks[0].keys {
				sameKeys = append(sameKeys, check)
			} else {
				otherKeys = append(otherKeys, check)
			}
		}
		for group := range slices.Chunk(sameKeys, verificationGroupSize) {
			startJob(m, func() []certificateCheck { return listInvalid(group, areValid) }, func(invalid []certificateCheck) {
				for _, check := range group {
					handleResult(check.Certified, !slices.Contains(invalid, check))
				}
			})
		}
		checks = otherKeys
	}
}

// verifyOpen calls handleResult from a later HandleJob. The member and the Batch of open are current in view.
func (m *Machine) verifyOpen(view *batchView, open *lane.Open, handleResult func(isValid bool)) {
	crypto, networkID, identityKey := m.config.Crypto, m.networkID, view.verifier.MemberSet.FindMember(open.Member).IdentityKey
	startJob(m, func() bool {
		return crypto.VerifySignature(identityKey, open.BuildMessage(networkID), open.Signature) &&
			crypto.VerifyPossession(open.StorageKey, open.BuildPossessionMessage(networkID), open.Possession)
	}, handleResult)
}
