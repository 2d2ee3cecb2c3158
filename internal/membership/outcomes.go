package membership

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sort"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

// maxNoticeCount bounds the notices in a report.
const maxNoticeCount = 64

// FindChangeOutcome reports whether the handovers in trust have applied change. It returns an error if another change has voided it.
func FindChangeOutcome(trust *protocol.TrustStore, change *protocol.Change) (isApplied bool, err error) {
	number, isDecided := findFirstSet(trust, func(set *protocol.MemberSet) bool { return set.ChangeCounter > change.ChangeCounter })
	if !isDecided {
		return false, nil
	}
	if number == trust.GetFirstSetNumber() {
		return false, fmt.Errorf("the change was decided before the checkpoint of member set %d: ask without the checkpoint", number)
	}
	previous, actual := trust.GetVerifier(number-1), trust.GetVerifier(number).MemberSet
	// The same handover may have rotated the keys of members that stay.
	isSameMember := func(a, b protocol.Member) bool {
		return a == b || a.ID == b.ID && a.Site == b.Site && a.ID < previous.MemberSet.NextMemberID
	}
	if expected, err := previous.BuildNextSet(change, nil); err == nil && expected.Parameters == actual.Parameters &&
		slices.Equal(expected.Reinstated, actual.Reinstated) && slices.EqualFunc(expected.Members, actual.Members, isSameMember) {
		return true, nil
	}
	return false, fmt.Errorf("another change took effect with member set %d and voided it: propose it again", number)
}

// FindRotationOutcome reports whether a member set in trust has held the keys of rotation. It returns an error if no later set can.
func FindRotationOutcome(trust *protocol.TrustStore, rotation *protocol.Rotation) (isApplied bool, err error) {
	// A member's key sequence only increases, and its id is never used again.
	number, isDecided := findFirstSet(trust, func(set *protocol.MemberSet) bool {
		member := set.FindMember(rotation.Member)
		return rotation.Member < set.NextMemberID && (member == nil || member.KeySequence >= rotation.Record.KeySequence)
	})
	if !isDecided {
		return false, nil
	}
	switch member := trust.GetVerifier(number).MemberSet.FindMember(rotation.Member); {
	case member != nil && member.MemberRecord == rotation.Record:
		return true, nil
	case trust.IsCoveredByCheckpoint(number):
		return false, fmt.Errorf("the rotation was decided before the checkpoint of member set %d: ask without the checkpoint", number)
	case member == nil:
		return false, errors.New("the member has left")
	default:
		return false, fmt.Errorf("the member has other keys, with key_sequence=%d", member.KeySequence)
	}
}

// findFirstSet returns the number of the first member set in trust that satisfies isReached, which all later ones must satisfy too.
func findFirstSet(trust *protocol.TrustStore, isReached func(*protocol.MemberSet) bool) (number uint32, isFound bool) {
	setCount := int(trust.GetLatestVerifier().MemberSet.Number) + 1
	index := sort.Search(setCount, func(index int) bool {
		return uint32(index) >= trust.GetFirstSetNumber() && isReached(trust.GetVerifier(uint32(index)).MemberSet)
	})
	return uint32(index), index < setCount
}

// noticeList holds the latest notice of each recent request.
type noticeList struct {
	recent, unlogged []document.RequestNotice
}

func (notices *noticeList) removeNotice(request document.RequestNotice) {
	notices.recent = slices.DeleteFunc(notices.recent, func(held document.RequestNotice) bool { return held.DescribeRequest() == request.DescribeRequest() })
}

func (notices *noticeList) addNotice(notice document.RequestNotice) {
	notices.removeNotice(notice)
	notices.recent = append(notices.recent[max(0, len(notices.recent)+1-maxNoticeCount):], notice)
	notices.unlogged = append(notices.unlogged, notice)
}

func (notices *noticeList) recordEnd(request document.RequestNotice, isApplied bool, cause error) {
	if notices.removeNotice(request); !isApplied {
		request.Outcome, request.Reason = document.OutcomeDropped, cause.Error()
		notices.addNotice(request)
	}
}

// recordChangeEnd notes that change is no longer valid for the given cause, unless it has taken effect.
func (notices *noticeList) recordChangeEnd(trust *protocol.TrustStore, change *protocol.Change, cause error) {
	isApplied, err := FindChangeOutcome(trust, change)
	notices.recordEnd(document.RequestNotice{Change: new(change.ComputeHash())}, isApplied, cmp.Or(err, cause))
}

// recordRotationEnd is like recordChangeEnd.
func (notices *noticeList) recordRotationEnd(trust *protocol.TrustStore, rotation *protocol.Rotation, cause error) {
	isApplied, err := FindRotationOutcome(trust, rotation)
	notices.recordEnd(document.RequestNotice{Member: new(rotation.Member), KeySequence: rotation.Record.KeySequence}, isApplied, cmp.Or(err, cause))
}

// prunePool removes the requests that have taken effect or no longer can. Of the rotations, it
// reports only those submitted to this node, because a Byzantine member can make any number fail.
func (n *negotiator) prunePool() {
	for _, held := range n.pool.listRotations() {
		if err := n.pool.checkRotation(held.Rotation); err != nil {
			if delete(n.pool.rotations, held.Member); held.isLocal {
				n.notices.recordRotationEnd(n.config.Trust, held.Rotation, err)
			}
		}
	}
	n.pool.changes = slices.DeleteFunc(n.pool.changes, func(held *verifiedChange) bool {
		err := n.pool.checkChange(held.ApprovedChange, n.head.Header.TimeUnixMillis)
		if err != nil {
			n.notices.recordChangeEnd(n.config.Trust, &held.Change, err)
		}
		return err != nil
	})
}
