package document

import (
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

// buildLargestHandover replaces memberCount members, and has the longest names and numbers.
func buildLargestHandover(memberCount int) Handover {
	const id = math.MaxUint32
	ids, parameters := slices.Repeat([]protocol.MemberID{id}, memberCount), protocol.GetDefaultParameters()
	site := strings.Repeat("a", protocol.MaxSiteLength)
	member := protocol.Member{ID: id, Site: site, MemberRecord: protocol.MemberRecord{Name: strings.Repeat("a", protocol.MaxNameLength)}}
	update := protocol.SetUpdate{Parameters: parameters.UpgradeFormat(100), Removed: ids, Reinstated: ids, Updated: slices.Repeat([]protocol.Member{member}, memberCount)}
	return Handover{
		Type: TypeHandover, MemberSetNumber: id, LastBatch: math.MaxUint64, Time: FormatTime(0), Parameters: update.Parameters,
		Joined: ids, Left: ids, Reinstated: ids, Sites: slices.Repeat([]protocol.SiteAssignment{{Member: id, Site: site}}, memberCount),
		// The certificate has two bitmaps, and its other fields take under 2 KiB.
		Encoded: append(codec.Encode(&update), make([]byte, 2048+2*protocol.MaxMemberCount/8)...),
	}
}

func TestLargestHandoverPageIsWithinItsLimit(t *testing.T) {
	for _, memberCount := range []int{0, 1, 100, 1000} {
		earlier := buildLargestHandover(memberCount)
		count := min(maxPageByteCount/earlier.computePageByteCount(), maxPageHandoverCount-1)
		page := Handovers{Type: TypeHandovers, Handovers: append(slices.Repeat([]Handover{earlier}, count), buildLargestHandover(protocol.MaxMemberCount))}
		require.Less(t, len(Encode(page)), MaxHandoverPageSize, "memberCount=%d", memberCount)
	}
}
