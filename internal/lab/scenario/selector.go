package scenario

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"

	"laketon.example/laketon/internal/protocol"
)

// The groups that every scenario has.
const (
	GroupAll    = "all"
	GroupHonest = "honest"
	GroupLiars  = "liars"
	// TargetCoordinator selects whichever member coordinates when a fault begins.
	TargetCoordinator = "coordinator"
	// TargetLeader selects the leader of the latest batch when a fault begins.
	TargetLeader = "leader"
)

func isRole(name string) bool { return name == TargetCoordinator || name == TargetLeader }

// Selector names members. In JSON it is a group's name, an array of ids, or
// {"random": COUNT, "from": GROUP}, which is drawn anew for each use.
type Selector struct {
	Group       string
	IDs         []protocol.MemberID
	RandomCount int
}

// UnmarshalJSON implements [json.Unmarshaler].
func (selector *Selector) UnmarshalJSON(data []byte) error {
	var draw struct {
		Count int    `json:"random"`
		From  string `json:"from"`
	}
	switch {
	case json.Unmarshal(data, &selector.Group) == nil && selector.Group != "":
	case json.Unmarshal(data, &selector.IDs) == nil && len(selector.IDs) > 0:
	case decodeStrictly(data, &draw) == nil && draw.Count > 0 && draw.From != "":
		*selector = Selector{Group: draw.From, RandomCount: draw.Count}
	default:
		return fmt.Errorf(`members=%s, expected a group's name, an array of ids or {"random": COUNT, "from": GROUP}`, data)
	}
	return nil
}

func (selector Selector) isEmpty() bool { return selector.Group == "" && len(selector.IDs) == 0 }

// Group names a set of members. Groups that are drawn from the same group are disjoint.
type Group struct {
	Name string `json:"name"`
	// From is an earlier group, and defaults to GroupAll.
	From string `json:"from"`
	// Count members are drawn at random. 0 takes all that earlier draws have left.
	Count int `json:"count"`
	// Hosts selects all members of the machines with these indexes, and excludes From and Count.
	Hosts []int `json:"hosts"`
}

// resolver turns selectors into ids, for a cluster that may differ in size from the scenario's.
type resolver struct {
	statedCount, memberCount int
	random                   *rand.Rand
	groups                   map[string][]protocol.MemberID
	// undrawn holds the members of each group that no other group has been drawn from.
	undrawn map[string][]protocol.MemberID
}

func newResolver(statedCount, memberCount, liarCount int, seed uint64) *resolver {
	r := &resolver{
		statedCount: statedCount, memberCount: memberCount, random: rand.New(rand.NewPCG(seed, 0)),
		groups: make(map[string][]protocol.MemberID), undrawn: make(map[string][]protocol.MemberID),
	}
	all := make([]protocol.MemberID, memberCount)
	for index := range all {
		all[index] = protocol.MemberID(index)
	}
	shuffled, liarCount := r.shuffleMembers(all), r.scaleCount(liarCount)
	r.setGroup(GroupAll, all)
	r.setGroup(GroupLiars, shuffled[:liarCount])
	r.setGroup(GroupHonest, shuffled[liarCount:])
	return r
}

// scaleCount rounds down, so that fewer than a third stay fewer than a third, but never to 0.
func (r *resolver) scaleCount(count int) int {
	return max(count*r.memberCount/r.statedCount, min(count, 1))
}

func (r *resolver) shuffleMembers(ids []protocol.MemberID) []protocol.MemberID {
	ids = slices.Clone(ids)
	r.random.Shuffle(len(ids), func(a, b int) { ids[a], ids[b] = ids[b], ids[a] })
	return ids
}

func (r *resolver) setGroup(name string, ids []protocol.MemberID) {
	r.groups[name], r.undrawn[name] = slices.Sorted(slices.Values(ids)), r.shuffleMembers(ids)
}

func (r *resolver) findGroup(name string) ([]protocol.MemberID, error) {
	ids, isKnown := r.groups[name]
	if !isKnown {
		return nil, fmt.Errorf("group=%q, expected one of %s", name, strings.Join(slices.Sorted(maps.Keys(r.groups)), ", "))
	}
	return ids, nil
}

func (r *resolver) addGroup(group Group) error {
	if _, isKnown := r.groups[group.Name]; isKnown || group.Name == "" || isRole(group.Name) {
		return fmt.Errorf("name=%q, expected an unused name", group.Name)
	}
	if len(group.Hosts) > 0 {
		return r.addHostGroup(group)
	}
	if group.From == "" {
		group.From = GroupAll
	}
	if _, err := r.findGroup(group.From); err != nil {
		return err
	}
	undrawn, count := r.undrawn[group.From], r.scaleCount(group.Count)
	if group.Count == 0 {
		count = len(undrawn)
	}
	if count < 1 || count > len(undrawn) {
		return fmt.Errorf("count=%d, expected 1 to the %d members that are left in %s", count, len(undrawn), group.From)
	}
	r.undrawn[group.From] = undrawn[count:]
	r.setGroup(group.Name, undrawn[:count])
	return nil
}

func formatHostGroupName(index int) string { return fmt.Sprintf("host-%d", index) }

func (r *resolver) addHostGroup(group Group) error {
	if group.From != "" || group.Count != 0 {
		return fmt.Errorf("from=%q and count=%d, expected neither with hosts", group.From, group.Count)
	}
	var ids []protocol.MemberID
	for _, index := range slices.Compact(slices.Sorted(slices.Values(group.Hosts))) {
		hostIDs, err := r.findGroup(formatHostGroupName(index))
		if err != nil {
			return err
		}
		ids = append(ids, hostIDs...)
	}
	r.setGroup(group.Name, ids)
	return nil
}

// resolveSelector returns ids in ascending order.
func (r *resolver) resolveSelector(selector Selector) ([]protocol.MemberID, error) {
	if selector.isEmpty() {
		return nil, errors.New("target is missing")
	}
	if selector.Group == "" {
		var ids []protocol.MemberID
		for _, id := range selector.IDs {
			if int(id) >= r.statedCount {
				return nil, fmt.Errorf("id=%d, expected less than %d", id, r.statedCount)
			}
			ids = append(ids, id%protocol.MemberID(r.memberCount))
		}
		slices.Sort(ids)
		return slices.Compact(ids), nil
	}
	ids, err := r.findGroup(selector.Group)
	if err != nil || selector.RandomCount == 0 {
		return ids, err
	}
	count := r.scaleCount(selector.RandomCount)
	if count > len(ids) {
		return nil, fmt.Errorf("random=%d, expected at most the %d members of %s", count, len(ids), selector.Group)
	}
	return slices.Sorted(slices.Values(r.shuffleMembers(ids)[:count])), nil
}
