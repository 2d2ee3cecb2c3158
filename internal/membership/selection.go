package membership

import (
	"cmp"
	"slices"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

// selection is a set of verified requests, with the rotations in ascending order of member id.
type selection struct {
	change    *verifiedChange
	rotations []*verifiedRotation
}

func (selected selection) isEmpty() bool {
	return selected.change == nil && len(selected.rotations) == 0
}

func (selected selection) buildRequests() (requests wire.SetRequests, validated []*protocol.ValidatedRecord) {
	if selected.change != nil {
		requests.Change, validated = selected.change.ApprovedChange, slices.Clone(selected.change.validated)
	}
	for _, rotation := range selected.rotations {
		requests.Rotations, validated = append(requests.Rotations, *rotation.Rotation), append(validated, rotation.validated...)
	}
	return requests, validated
}

// selectRequests returns the pooled requests that fit in one member set beside the rotations in
// present, and were pooled before at least minWindowCount windows opened. A change takes
// precedence, so no rotation can block it.
func (requests *pool) selectRequests(readiness *readinessTable, present []protocol.Rotation, minWindowCount int) (selected selection) {
	claimed, isSettled := keySet{}, make(map[protocol.MemberID]bool)
	for index := range present {
		claimed.addRecord(&present[index].Record)
		isSettled[present[index].Member] = true
	}
	if index := slices.IndexFunc(requests.changes, func(held *verifiedChange) bool {
		return held.windowCount >= minWindowCount && readiness.checkChange(requests.verifier.MemberSet, held.ApprovedChange) == nil
	}); index >= 0 {
		selected.change = requests.changes[index]
		for index := range selected.change.Joining {
			claimed.addRecord(&selected.change.Joining[index].MemberRecord)
		}
		for _, id := range selected.change.Leaving {
			isSettled[id] = true
		}
	}
	for _, rotation := range requests.listRotations() {
		if len(present)+len(selected.rotations) < wire.MaxRotationCount && rotation.windowCount >= minWindowCount &&
			!isSettled[rotation.Member] && claimed.areKeysUnused(&rotation.Record) {
			claimed.addRecord(&rotation.Record)
			selected.rotations = append(selected.rotations, rotation)
		}
	}
	slices.SortFunc(selected.rotations, func(a, b *verifiedRotation) int { return cmp.Compare(a.Member, b.Member) })
	return selected
}

// selectOmitted returns the requests that offered leaves out although it could hold them. An honest
// coordinator can always satisfy every member at once, whatever each holds: any rotation of a member
// stands for its others, and a set with any change omits nothing, since each change needs a quorum of owners.
func (requests *pool) selectOmitted(readiness *readinessTable, offered *wire.SetRequests, minWindowCount int) selection {
	if offered.Change != nil {
		return selection{}
	}
	return requests.selectRequests(readiness, offered.Rotations, minWindowCount)
}
