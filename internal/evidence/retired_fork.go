package evidence

import (
	"laketon.example/laketon/internal/protocol"
)

// The keys of a retired member set may all have leaked, so its contradicting certificates alone must halt nobody.
// A fork that a handover has followed is accepted on the word of more than f members under their current keys.

// retiredLinkPeriodCount exceeds the time after a handover for which a retired key can hold a link.
const retiredLinkPeriodCount = 48

// hasCurrentKeys reports whether member, which may be nil, is in latest with the same keys.
func hasCurrentKeys(latest *protocol.Verifier, member *protocol.Member) bool {
	if member == nil {
		return false
	}
	current := latest.MemberSet.FindMember(member.ID)
	return current != nil && current.KeySequence == member.KeySequence
}

// CountCurrentKeys returns how many of signers, which index the member set of verifier, are in latest with the same keys.
func CountCurrentKeys(latest, verifier *protocol.Verifier, signers protocol.Bitmap) (count int) {
	for index := range verifier.MemberSet.Members {
		if signers.Contains(index) && hasCurrentKeys(latest, &verifier.MemberSet.Members[index]) {
			count++
		}
	}
	return count
}

// isSignedByCurrentKeys reports whether the parents of the two headers cannot be in one chain, and more than f current keys
// have signed each. An honest member may vote for a header that is then skipped, but only for a child of a committed one.
func (fork *Fork) isSignedByCurrentKeys(first, second, latest *protocol.Verifier) bool {
	hasHonestSigner := func(verifier *protocol.Verifier, certificate *protocol.LeaderCertificate) bool {
		return CountCurrentKeys(latest, verifier, certificate.Signers) > protocol.ComputeFaultLimit(latest.GetMemberCount())
	}
	lower, higher := fork.sortHeaders()
	doParentsConflict := lower.Batch == higher.Batch && lower.ParentHash != higher.ParentHash || fork.continuesAfterHandover(first)
	return doParentsConflict && hasHonestSigner(first, &fork.First) && hasHonestSigner(second, &fork.Second)
}

// addForkReporter ignores a peer whose link may be under a retired key. Its log is read again later.
func (tracker *forkTracker) addForkReporter(id protocol.MemberID) {
	trust, latest := tracker.config.Trust, tracker.config.Trust.GetLatestVerifier()
	if start := trust.GetTerm(latest).Start; start != nil && !hasCurrentKeys(latest, trust.GetVerifier(latest.MemberSet.Number-1).MemberSet.FindMember(id)) &&
		tracker.config.ReadUnixMillis()-start.Certificate.Header.TimeUnixMillis < retiredLinkPeriodCount*int64(latest.MemberSet.Parameters.PeriodMillis) {
		return
	}
	tracker.reporters[id] = true
}

// isForkCorroborated reports whether more than f members have reported a fork on their present link, or are proved faulty under their current keys.
func (tracker *forkTracker) isForkCorroborated() bool {
	latest, count := tracker.config.Trust.GetLatestVerifier(), 0
	for index := range latest.MemberSet.Members {
		id := latest.MemberSet.Members[index].ID
		proof := tracker.proofs.accusations[id]
		if tracker.reporters[id] || proof != nil && hasCurrentKeys(latest, proof.verifier.MemberSet.FindMember(id)) {
			count++
		}
	}
	return count > protocol.ComputeFaultLimit(latest.GetMemberCount())
}
