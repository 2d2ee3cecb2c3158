package restart

import (
	"slices"

	"laketon.example/laketon/internal/protocol"
)

// Another machine can have obtained its witnesses in any member set S since the log was last confirmed, and has then left up to n-q-1 other
// members of S unreached. Their records still match, as do those of all who joined after S. So the matches are counted for each S, among its
// members alone, and must exceed the unreached ones by more than the 2q-n-1 members of the current set that may lie or act on an old disk.

// matchThreshold requires matches of the current members whose id is below idLimit. Ids are never reused, so those are the members that remain of one set.
type matchThreshold struct {
	idLimit      protocol.MemberID
	missingCount int
}

// listMatchThresholds returns the thresholds of the member sets from firstSetNumber to setNumber, which is the current one.
func listMatchThresholds(trust *protocol.TrustStore, firstSetNumber, setNumber uint32) (thresholds []matchThreshold) {
	memberCount := trust.GetSetSummary(setNumber).MemberCount
	faultyCount := 2*protocol.ComputeQuorumSize(memberCount) - memberCount - 1
	for number := firstSetNumber; number <= setNumber; number++ {
		set := trust.GetSetSummary(number)
		thresholds = append(thresholds, matchThreshold{set.NextMemberID, set.MemberCount - protocol.ComputeQuorumSize(set.MemberCount) + faultyCount})
	}
	// Rotations repeat a threshold.
	return slices.Compact(thresholds)
}

// findFirstSetNumber returns the earliest member set in which another machine can have obtained witnesses that the log does not account for.
func (f *Fence) findFirstSetNumber() uint32 {
	number, isKnown := f.state.Trust.FindSetNumber(f.log.GetConfirmedSet())
	if !isKnown {
		// No peer links to a joiner before the naming of its first set.
		for number = f.setNumber; number > 0 && f.self < f.state.Trust.GetSetSummary(number).NextMemberID; {
			number--
		}
	}
	// The log of a marker was complete when it recorded its floor.
	return min(max(number, f.log.GetFloor().SetNumber), f.setNumber)
}

func (f *Fence) addMatch(member protocol.MemberID) {
	if f.thresholds == nil {
		f.thresholds = listMatchThresholds(f.state.Trust, f.findFirstSetNumber(), f.setNumber)
	}
	f.hasMatches = true
	for index := range f.thresholds {
		threshold := &f.thresholds[index]
		if member < threshold.idLimit {
			threshold.missingCount--
		}
		f.hasMatches = f.hasMatches && threshold.missingCount <= 0
	}
}

// GetWitnessThreshold returns the number of witnesses that leaves n-q-1 other members unreached. A joiner is not among the n, and so needs q+1.
func (f *Fence) GetWitnessThreshold() int {
	if f.state.Verifier.MemberSet.FindMember(f.self) == nil {
		return f.state.Verifier.QuorumSize + 1
	}
	return f.state.Verifier.QuorumSize
}
