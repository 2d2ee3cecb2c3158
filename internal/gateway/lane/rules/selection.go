package rules

import (
	"cmp"
	"maps"
	"slices"

	"laketon.example/laketon/internal/gateway/lane"
	"laketon.example/laketon/internal/protocol"
)

// lotteryDivisor divides the bound of a cut into the part that lanes above an equal share get in random order.
const lotteryDivisor = 4

// tipOption is a verified tip with its lane.ComputeExcess.
type tipOption struct {
	*lane.Certified
	excess uint64
}

// tipSelection holds at most one tip of each member.
type tipSelection struct {
	tips            map[protocol.MemberID]tipOption
	remainingWeight uint64
}

// addOption replaces the selected tip of its member by option, if that is higher and fits.
func (selection *tipSelection) addOption(option tipOption) {
	selected, isSelected := selection.tips[option.Member]
	if isSelected && compareTips(&option.Tip, &selected.Tip) <= 0 || option.excess > selection.remainingWeight+selected.excess {
		return
	}
	selection.tips[option.Member] = option
	selection.remainingWeight += selected.excess - option.excess
}

// selectTips returns each lane's highest verified tip, if those fit the bound against lanes, the state in the descriptor of view.
// Otherwise each lane gets an equal share, and the remainder raises the smallest first.
// In between, random lanes get a single chunk, which many smaller lanes could otherwise exclude forever.
func (m *Machine) selectTips(view *batchView, lanes lane.Lanes) (tips []lane.Certified) {
	var options []tipOption
	for _, peer := range m.peerList {
		for _, tip := range listCurrentTips(view, peer) {
			if tip.state == verified {
				options = append(options, tipOption{Certified: tip.Certified, excess: lanes.GetLane(peer.member).ComputeExcess(&tip.Tip)})
			}
		}
	}
	slices.SortStableFunc(options, func(a, b tipOption) int { return cmp.Compare(a.excess, b.excess) })
	bound := lane.ComputeCutBound(view.parameters)
	selection := tipSelection{tips: map[protocol.MemberID]tipOption{}, remainingWeight: bound}
	for _, option := range options {
		if option.excess <= bound/uint64(view.verifier.GetMemberCount()) {
			selection.addOption(option)
		}
	}
	reservedWeight := selection.remainingWeight - min(selection.remainingWeight, bound/lotteryDivisor)
	for _, index := range m.random.Perm(len(options)) {
		option := options[index]
		if selection.tips[option.Member].Certified == nil && option.excess <= lane.MaxChunkWeight && selection.remainingWeight > reservedWeight {
			selection.addOption(option)
		}
	}
	for _, option := range options {
		selection.addOption(option)
	}
	for _, member := range slices.Sorted(maps.Keys(selection.tips)) {
		tips = append(tips, *selection.tips[member].Certified)
	}
	return tips
}
