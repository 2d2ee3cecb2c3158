package delivery

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/protocol"
)

func buildMemberSet(memberCount int, getSite func(index int) string) (set *protocol.MemberSet, order protocol.CoordinatorOrder) {
	set = new(protocol.MemberSet)
	for index := range memberCount {
		set.Members, order = append(set.Members, protocol.Member{ID: protocol.MemberID(index), Site: getSite(index)}), append(order, protocol.MemberID(index))
	}
	return set, order
}

func assignSites(siteCount int) func(int) string {
	return func(index int) string { return fmt.Sprint("site-", index%siteCount) }
}

func TestGroupsPartitionTheMemberSet(t *testing.T) {
	omitSite := func(int) string { return "" }
	for name, test := range map[string]struct {
		memberCount                int
		getSite                    func(int) string
		groupCount, collectorCount int
	}{
		"no sites":             {300, omitSite, 1, 16},
		"large without sites":  {1000, omitSite, 3, 48},
		"all are collectors":   {16, assignSites(3), 1, 16},
		"smallest with groups": {17, assignSites(3), 3, 17},
		"three sites":          {300, assignSites(3), 3, 18},
		"large sites":          {1000, assignSites(3), 9, 54},
		"largest sites":        {3000, assignSites(3), 24, 144},
		"too many sites":       {300, assignSites(50), 1, 16},
		"a site for each of f": {300, func(index int) string { return fmt.Sprint("site-", min(index, 99)) }, 3, 28},
	} {
		t.Run(name, func(t *testing.T) {
			set, order := buildMemberSet(test.memberCount, test.getSite)
			groups, coveredCount := NewGroups(set), 0
			require.Equal(t, test.groupCount, groups.GetCount())
			for group := range groups.GetCount() {
				for index := range groups.GetMembers(group).IterateIndexes() {
					require.Equal(t, group, groups.GetGroup(index))
					coveredCount++
				}
			}
			require.Equal(t, test.memberCount, coveredCount)
			require.Len(t, groups.SelectCollectors(set, order, protocol.NewBitmap(test.memberCount)), test.collectorCount)
		})
	}
}

func TestCollectorsOfGroupsAreTheLastUnconvictedInTheOrder(t *testing.T) {
	set, order := buildMemberSet(30, assignSites(2))
	actual := NewGroups(set).SelectCollectors(set, order, protocol.NewBitmap(30, 29, 27))
	require.Equal(t, []int{28, 26, 25, 24, 23, 22, 21, 20, 19, 18, 17, 15}, actual)
}
