package delivery

import (
	"maps"
	"slices"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

const (
	// siteCollectorCount is the number of collectors of a group within one site. With f faulty members, all are faulty with probability 3^-6.
	siteCollectorCount = 6
	// mixedCollectorCount is that of a group without a site, which needs an honest collector near each of its members.
	mixedCollectorCount = 16
	// A site has its own groups if it has minSiteSize members and 1/maxSiteCount of the set.
	minSiteSize  = 4
	maxSiteCount = 32
	// maxSiteGroupSize lets a group's anchors fit the initial congestion window of TCP.
	maxSiteGroupSize  = wire.MaxAnchorRunLength
	maxMixedGroupSize = 384
)

// Groups is the partition of a member set within which votes are added. It depends only on
// the set, so that all members agree on it and the sums of different groups never overlap.
type Groups struct {
	// groupIndexes is indexed like the member set.
	groupIndexes []int
	// members and collectorCounts are indexed by group.
	members         []protocol.Bitmap
	collectorCounts []int
}

// NewGroups divides set by site, and a large site by member index.
func NewGroups(set *protocol.MemberSet) *Groups {
	memberCount, siteSizes, bySite := len(set.Members), make(map[string]int), make(map[string][]int)
	for index := range set.Members {
		siteSizes[set.Members[index].Site]++
	}
	for index := range set.Members {
		site := set.Members[index].Site
		if memberCount <= mixedCollectorCount || siteSizes[site] < minSiteSize || siteSizes[site]*maxSiteCount < memberCount {
			site = ""
		}
		bySite[site] = append(bySite[site], index)
	}
	groups := &Groups{groupIndexes: make([]int, memberCount)}
	for _, site := range slices.Sorted(maps.Keys(bySite)) {
		collectorCount, maxSize := siteCollectorCount, maxSiteGroupSize
		if site == "" {
			collectorCount, maxSize = mixedCollectorCount, maxMixedGroupSize
		}
		first, count := len(groups.members), (len(bySite[site])+maxSize-1)/maxSize
		for range count {
			groups.members, groups.collectorCounts = append(groups.members, protocol.NewBitmap(memberCount)), append(groups.collectorCounts, collectorCount)
		}
		for position, index := range bySite[site] {
			groups.groupIndexes[index] = first + position%count
			groups.members[first+position%count].Add(index)
		}
	}
	return groups
}

// GetCount returns the number of groups.
func (groups *Groups) GetCount() int { return len(groups.members) }

// GetGroup returns the group of the member at memberIndex.
func (groups *Groups) GetGroup(memberIndex int) int { return groups.groupIndexes[memberIndex] }

func (groups *Groups) hasSite(group int) bool {
	return groups.collectorCounts[group] == siteCollectorCount
}

// GetMembers returns the member indexes of group. The caller must not modify them.
func (groups *Groups) GetMembers(group int) protocol.Bitmap { return groups.members[group] }

// SelectCollectors returns the member indexes of all groups' collectors. A single group takes them from the start of
// the epoch's order, because its coordinator gets every vote anyway. Several take them from the end, which spares the coordinators.
func (groups *Groups) SelectCollectors(set *protocol.MemberSet, order protocol.CoordinatorOrder, convicted protocol.Bitmap) (indexes []int) {
	vacancies, candidates, openCount := slices.Clone(groups.collectorCounts), slices.Backward(order), groups.GetCount()
	if openCount == 1 {
		candidates = slices.All(order)
	}
	for _, id := range candidates {
		index, isMember := set.FindIndex(id)
		if !isMember || convicted.Contains(index) || vacancies[groups.GetGroup(index)] == 0 {
			continue
		}
		indexes = append(indexes, index)
		if vacancies[groups.GetGroup(index)]--; vacancies[groups.GetGroup(index)] == 0 {
			openCount--
		}
		if openCount == 0 {
			break
		}
	}
	return indexes
}
