package audit

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

func TestServiceCountsOutagesAndEachMembersBatches(t *testing.T) {
	network := testnet.New(4, 1, protocol.GetDefaultParameters())
	verifier, builder := network.Verifier, newReportBuilder(network.Trust, nil)
	builder.report.FirstBatch, builder.report.LastBatch = 1, 4
	start := verifier.StartTimeUnixMillis
	for index, certificate := range network.BuildChain(4, nil) {
		header := certificate.Header
		header.TimeUnixMillis = start + []int64{0, 620, 2500, 3000}[index]
		header.Leader, header.Coordinator, header.SealDigest, header.EarlySeals[0] = protocol.MemberID(index%2), 2, nil, nil
		if header.Batch == 3 {
			header.SealDigest = new(protocol.Hash)
		}
		builder.addHeader(verifier, &header, header.ComputeHash(), verifier.MemberSet.FindMember(header.Leader))
	}
	actual := builder.service.finishService()
	require.Equal(t, "4 of 7, with 1 outages", actual.describeSlots())
	require.Equal(t, []Outage{{document.FormatTime(start + 1000), document.FormatTime(start + 2500), 3, 3}}, actual.Outages)
	for index, expected := range []string{
		"2 led, 1 sealed, 0 void, 0 coordinated", "2 led, 0 sealed, 1 void, 0 coordinated", "0 led, 0 sealed, 0 void, 4 coordinated", "0 led, 0 sealed, 0 void, 0 coordinated",
	} {
		require.Equal(t, expected, actual.Members[index].describeCounts())
	}

	var table strings.Builder
	require.NoError(t, (&Report{Service: actual}).WriteCSV(&table, nil))
	for _, expected := range []string{
		`slots_served,+4`, `slots_total,+7`, `outage,3,,[^,]+,+3`, `member_led,+1,[^,]+,+2`, `member_sealed,+0,[^,]+,+1`, `member_void,+1,[^,]+,+1`, `member_coordinated,+2,[^,]+,+4`,
	} {
		require.Regexp(t, "\n"+expected+",,,", table.String())
	}
}
