package protocol

import (
	"runtime"
	"slices"

	"laketon.example/laketon/internal/curve"
)

// Limits on a run, the handovers that are checked together. They bound the work that an invalid one wastes.
const (
	minRunLength      = 4
	maxRunLength      = 256
	maxRunRecordCount = 1024
)

// selectRun returns a prefix of handovers with at least one element.
func selectRun(handovers []*Handover) []*Handover {
	recordCount := 0
	for index, handover := range handovers {
		if recordCount += len(handover.Update.Updated); index == maxRunLength || index > 0 && recordCount > maxRunRecordCount {
			return handovers[:index]
		}
	}
	return handovers
}

// addRun trusts run if it continues the latest member set and is valid throughout. After false, the caller checks it singly.
//
// It first builds every set that run claims, so that the handovers can be checked independently.
// If all pass, each set is authentic by induction.
func (store *TrustStore) addRun(run []*Handover) bool {
	if len(run) < minRunLength || !store.root.hasCurveScheme() {
		return false
	}
	chain := store.getChain()
	knownSetCount := len(chain)
	var members []*storedMember
	for _, handover := range run {
		if handover.Certificate.Header.MemberSetHash != chain[len(chain)-1].hash {
			return false
		}
		chain = chain.appendSet(handover, nil)
		members = append(members, chain[len(chain)-1].updated...)
	}
	partCount := min(runtime.GOMAXPROCS(0), len(run)/minRunLength)
	return validateStoredMembers(members) && runInParallel(partCount, func(part int) error {
		return chain.verifySets(knownSetCount+part*len(run)/partCount, knownSetCount+(part+1)*len(run)/partCount)
	}) == nil && store.replaceChain(knownSetCount, chain)
}

func validateStoredMembers(members []*storedMember) bool {
	records := make([]*MemberRecord, len(members))
	for index, member := range members {
		records[index] = &member.MemberRecord
	}
	keys, err := validateRecords(records)
	for index, key := range keys {
		members[index].voteKey.Store(key)
	}
	return err == nil
}

// verifySets checks the handovers that name the sets from index begin to end-1, except for the validity of their member records.
func (chain setChain) verifySets(begin, end int) error {
	var checks []aggregateCheck
	var keys []curve.G2
	var setKeys *voteKeys
	for index := begin; index < end; index++ {
		previous, _ := chain.getVerifier(index - 1)
		deferred := &deferringScheme{Scheme: previous.Scheme}
		set, err := previous.replaceScheme(deferred).verifyHandover(chain[index-1].start, chain[index].start)
		if err == nil {
			err = previous.checkSuccessor(set)
		}
		if err != nil {
			return err
		}
		setKeys = previous.Scheme.(*curveScheme).inheritSum(setKeys)
		for _, check := range deferred.checks {
			checks, keys = append(checks, check), append(keys, *setKeys.sumKeys(check.signers))
		}
	}
	if slices.Contains(keys, curve.G2{}) || !verifyWithSeparateKeys(checks, VoteCiphersuite, keys) {
		return ErrInvalidSignature
	}
	return nil
}
