package cli

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/transport"
	"laketon.example/laketon/internal/wire"
)

func (o *memberOperator) moveAllMembers() { o.moveFirstMembers(len(o.Members)) }

func (o *memberOperator) moveFirstMembers(memberCount int) {
	for index, member := range o.Members[:memberCount] {
		o.StopMember(index)
		address := o.drawAddresses().Peer
		member.Config.AdvertisedAddress, member.Config.PeerListenAddress = address, address
		o.StartMember(index)
		o.WaitForStatus(index, func(status *document.Status) bool { return status.PeerCount == 3 })
		o.WaitForProgress(index, 4)
	}
}

func (o *memberOperator) restartWithBootstrapAddress(index, bootstrapIndex int) {
	o.StopMember(index)
	o.Members[index].Config.BootstrapAddresses = []string{o.Members[bootstrapIndex].Config.AdvertisedAddress}
	o.StartMember(index)
}

func (o *memberOperator) buildApplicantRequest(t *testing.T, index int, setNumber uint32) *wire.ApplicantRequest {
	content, err := os.ReadFile(filepath.Join(filepath.Dir(o.Members[index].Config.KeyFile), config.MemberFileName))
	require.NoError(t, err)
	member, err := document.ParseMember(content)
	require.NoError(t, err)
	return &wire.ApplicantRequest{ReadinessRequest: wire.ReadinessRequest{SetNumber: setNumber}, Checksums: member.ComputeKeyChecksums()}
}

func (o *memberOperator) queryJoiner(t *testing.T, index int, request codec.Value) []byte {
	response, err := transport.SendQuery(t.Context(), o.Members[index].Config.AdvertisedAddress, o.Trust.GetLatestVerifier().NetworkID, codec.Encode(request))
	assert.NoError(t, err)
	return response
}

func TestJoinersThatReachOnlyEachOtherAreNotReady(t *testing.T) {
	t.Parallel()
	const first, second = 4, 5
	o := newMemberOperator(t, first)
	o.moveAllMembers()
	change := o.approveChange(3, "--join", o.startNamedApplicant("First"), "--join", o.startNamedApplicant("Second"))
	o.restartWithBootstrapAddress(first, second)
	o.restartWithBootstrapAddress(second, first)
	o.waitForReason(first, "not_a_member")
	o.waitForReason(second, "not_a_member")
	// A joiner queries its bootstrap address at least every 4 periods.
	o.WaitForProgress(0, 12)
	for _, index := range []int{first, second} {
		require.Empty(t, o.queryJoiner(t, index, o.buildApplicantRequest(t, index, 0)), "joiner index=%d signed its readiness", index)
	}

	o.restartWithBootstrapAddress(first, 0)
	o.waitForReason(first, "not_a_member")
	o.WaitForStatus(0, func(*document.Status) bool {
		return len(o.queryJoiner(t, first, o.buildApplicantRequest(t, first, 0))) > 0
	})
	require.Empty(t, o.queryJoiner(t, first, new(wire.DirectoryRequest)), "an answer would renew another joiner's contact")

	o.restartWithBootstrapAddress(second, 0)
	o.submitFiles(0, change...)
	o.waitForSet(func(set *protocol.MemberSet) bool { return len(set.Members) == second+1 })
	o.WaitForProgress(second, 2)
}

func TestJoinerNeedsBootstrapAddressAfterAllMembersMoved(t *testing.T) {
	t.Parallel()
	const joinerIndex = 4
	o := newMemberOperator(t, joinerIndex)
	o.moveAllMembers()
	o.submitFiles(0, o.approveChange(3, "--join", o.startApplicant())...)
	o.WaitForStatus(0, func(*document.Status) bool {
		report, err := o.Members[0].Client.GetMembership(t.Context())
		return err == nil && len(report.Notices) > 0
	})
	require.Contains(t, o.runCommand(0, "members", "list", "--node", o.Members[0].APIURL), "delayed")

	o.restartWithBootstrapAddress(joinerIndex, 1)
	o.waitForSet(func(set *protocol.MemberSet) bool { return len(set.Members) == joinerIndex+1 })
}

func TestJoinerThatReachesOnlyLeaverIsNotReady(t *testing.T) {
	t.Parallel()
	const leaverIndex, joinerIndex = 4, 5
	o := newMemberOperator(t, joinerIndex)
	o.submitFiles(0, o.approveChange(4, "--leave", "4")...)
	o.waitForSet(func(set *protocol.MemberSet) bool { return len(set.Members) == leaverIndex })
	o.waitForReason(leaverIndex, "not_a_member")
	// A running leaver would learn the new addresses, and pass them to the joiner.
	o.StopMember(leaverIndex)
	// The members dial a leaver for 24 periods.
	o.WaitForProgress(0, 26)
	o.moveFirstMembers(leaverIndex)
	o.StartMember(leaverIndex)
	o.waitForReason(leaverIndex, "not_a_member")
	o.startApplicant()
	o.WaitForProgress(0, 12)
	request := o.buildApplicantRequest(t, joinerIndex, 1)
	require.Empty(t, o.queryJoiner(t, joinerIndex, request))

	o.restartWithBootstrapAddress(joinerIndex, 0)
	o.waitForReason(joinerIndex, "not_a_member")
	o.WaitForStatus(0, func(*document.Status) bool { return len(o.queryJoiner(t, joinerIndex, request)) > 0 })
}
