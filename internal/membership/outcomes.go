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
	setCount := int(trust.GetLatestVerifier().MemberSet.Number) + 1
	number := sort.Search(setCount, func(number int) bool {
		return uint32(number) >= trust.GetFirstSetNumber() && trust.GetVerifier(uint32(number)).MemberSet.ChangeCounter > change.ChangeCounter
	})
	if number == setCount {
		return false, nil
	}
	if uint32(number) == trust.GetFirstSetNumber() {
		return false, fmt.Errorf("the change was decided before the checkpoint of member set %d: ask without the checkpoint", number)
	}
	previous, actual := trust.GetVerifier(uint32(number-1)), trust.GetVerifier(uint32(number)).MemberSet
	// The same handover may have rotated the keys of members that stay.
	isSameMember := func(a, b protocol.Member) bool {
		return a == b || a.ID == b.ID && a.ID < previous.MemberSet.NextMemberID
	}
	if expected, err := previous.BuildNextSet(change, nil); err == nil && expected.Parameters == actual.Parameters &&
		slices.Equal(expected.Reinstated, actual.Reinstated) && slices.EqualFunc(expected.Members, actual.Members, isSameMember) {
		return true, nil
	}
	return false, fmt.Errorf("another change took effect with member set %d and voided it: propose it again", number)
}

// FindRotationOutcome reports whether set holds the keys of rotation. It returns an error if no later set can.
func FindRotationOutcome(set *protocol.MemberSet, rotation *protocol.Rotation) (isApplied bool, err error) {
	switch member := set.FindMember(rotation.Member); {
	case member == nil && rotation.Member < set.NextMemberID:
		return false, errors.New("the member has left")
	case member == nil || member.KeySequence < rotation.Record.KeySequence:
		return false, nil
	case member.MemberRecord != rotation.Record:
		return false, fmt.Errorf("the member has other keys, with key_sequence=%d", member.KeySequence)
	}
	return true, nil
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
func (notices *noticeList) recordRotationEnd(set *protocol.MemberSet, rotation *protocol.Rotation, cause error) {
	isApplied, err := FindRotationOutcome(set, rotation)
	notices.recordEnd(document.RequestNotice{Member: new(rotation.Member), KeySequence: rotation.Record.KeySequence}, isApplied, cmp.Or(err, cause))
}

// prunePool removes the requests that have taken effect or no longer can. Of the rotations, it
// reports only those submitted to this node, because a Byzantine member can make any number fail.
func (n *negotiator) prunePool() {
	for _, held := range n.pool.listRotations() {
		if err := n.pool.checkRotation(held.Rotation); err != nil {
			if delete(n.pool.rotations, held.Member); held.isLocal {
				n.notices.recordRotationEnd(n.verifier.MemberSet, held.Rotation, err)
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
