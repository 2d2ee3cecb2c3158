package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

func TestJoinerNeedsBootstrapAddressAfterAllMembersMoved(t *testing.T) {
	t.Parallel()
	const joinerIndex = 4
	o := newMemberOperator(t, joinerIndex)
	for index, member := range o.Members {
		o.StopMember(index)
		address := o.drawAddresses().Peer
		member.Config.AdvertisedAddress, member.Config.PeerListenAddress = address, address
		o.StartMember(index)
		o.WaitForStatus(index, func(status *document.Status) bool { return status.PeerCount == 3 })
		o.WaitForProgress(index, 4)
	}
	o.submitFiles(0, o.approveChange(3, "--join", o.startApplicant())...)
	o.WaitForStatus(0, func(*document.Status) bool {
		report, err := o.Members[0].Client.GetMembership(t.Context())
		return err == nil && len(report.Notices) > 0
	})
	require.Contains(t, o.runCommand(0, "members", "list", "--node", o.Members[0].APIURL), "delayed")

	o.StopMember(joinerIndex)
	o.Members[joinerIndex].Config.BootstrapAddresses = []string{o.Members[1].Config.AdvertisedAddress}
	o.StartMember(joinerIndex)
	o.waitForSet(func(set *protocol.MemberSet) bool { return len(set.Members) == joinerIndex+1 })
}
