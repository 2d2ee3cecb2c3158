package cli

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/client"
	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/devnet"
	"laketon.example/laketon/internal/node/nodetest"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

// memberOperator runs the members commands against a cluster of real nodes.
type memberOperator struct {
	*nodetest.Cluster
	t         *testing.T
	fileCount int
	directory string
}

func newMemberOperator(t *testing.T, memberCount int) *memberOperator {
	return newOperatorOfCluster(t, nodetest.StartCluster(t, memberCount, nodetest.GetParameters()))
}

func newVersion1Operator(t *testing.T, memberCount int) *memberOperator {
	return newOperatorOfCluster(t, nodetest.StartCluster(t, memberCount, nodetest.GetVersion1Parameters()))
}

func newOperatorOfCluster(t *testing.T, cluster *nodetest.Cluster) *memberOperator {
	return &memberOperator{Cluster: cluster, t: t, directory: t.TempDir()}
}

func (o *memberOperator) newPath() string {
	o.fileCount++
	return filepath.Join(o.directory, strconv.Itoa(o.fileCount)+".json")
}

func (o *memberOperator) runCommand(expectedStatus int, arguments ...string) string {
	o.t.Helper()
	output, status := runLaketon(o.t, append(arguments, "--genesis", o.GenesisFile)...)
	require.Equal(o.t, expectedStatus, status, output)
	return output
}

func (o *memberOperator) saveHandovers(index int) string {
	return saveResponse(o.t, o.Members[index].APIURL+"/v1/handovers")
}

func (o *memberOperator) signAsOwner(index int, arguments ...string) (path string) {
	path = o.newPath()
	ownerKey := filepath.Join(filepath.Dir(o.Members[index].Config.KeyFile), config.OwnerKeyFileName)
	o.runCommand(0, append(append([]string{"members"}, arguments...), "--handovers", o.saveHandovers(0), "--owner-key", ownerKey, "--out", path)...)
	return path
}

func (o *memberOperator) signRotation(index int) string {
	return o.signAsOwner(index, "rotate", "--key-file", o.Members[index].Config.KeyFile)
}

// approveChange returns the files of a change and of its approvals by the first approvalCount members.
func (o *memberOperator) approveChange(approvalCount int, flags ...string) []string {
	paths := []string{o.newPath()}
	o.runCommand(0, append([]string{"members", "propose", "--node", o.Members[0].APIURL, "--out", paths[0]}, flags...)...)
	for index := range approvalCount {
		paths = append(paths, o.signAsOwner(index, "approve", paths[0]))
	}
	return paths
}

func (o *memberOperator) submitFiles(expectedStatus int, paths ...string) string {
	o.t.Helper()
	return o.runCommand(expectedStatus, append([]string{"members", "submit", "--node", o.Members[0].APIURL, "--token-file", o.Members[0].Config.TokenFile}, paths...)...)
}

func (o *memberOperator) waitForSet(isExpected func(*protocol.MemberSet) bool) {
	o.t.Helper()
	o.WaitForStatus(0, func(*document.Status) bool {
		return o.Members[0].Client.FollowHandovers(o.t.Context()) == nil && isExpected(o.Trust.GetLatestVerifier().MemberSet)
	})
}

func (o *memberOperator) waitForKeySequence(expected uint32, ids ...protocol.MemberID) {
	o.t.Helper()
	for _, id := range ids {
		o.waitForSet(func(set *protocol.MemberSet) bool { return set.FindMember(id).KeySequence == expected })
	}
}

// requireVoteOf stops another member, so that a quorum of three needs the member at index.
func (o *memberOperator) requireVoteOf(index, stoppedIndex int) {
	o.t.Helper()
	o.WaitForStatus(index, func(status *document.Status) bool { return status.State == document.StateVoting })
	o.StopMember(stoppedIndex)
	o.WaitForProgress(index, 4)
	o.StartMember(stoppedIndex)
	o.WaitForStatus(stoppedIndex, func(status *document.Status) bool { return status.State == document.StateVoting })
}

func (o *memberOperator) drawAddresses() devnet.Addresses {
	addresses, err := devnet.AssignLoopbackAddresses(1, 0)
	require.NoError(o.t, err)
	return addresses[0]
}

func (o *memberOperator) waitForReason(index int, expected string) {
	o.t.Helper()
	o.WaitForStatus(index, func(status *document.Status) bool { return status.Reason == expected })
}

// startApplicant returns the member.json of a new firm whose node waits for its admission.
func (o *memberOperator) startApplicant() string {
	return o.startNamedApplicant("Zenith")
}

func (o *memberOperator) startNamedApplicant(name string) string {
	addresses, directory := o.drawAddresses(), filepath.Join(o.directory, strings.ToLower(name))
	output, status := runLaketon(o.t, "keygen", "--join", "--dir", directory, "--name", name, "--address", addresses.Peer, "--api-listen", addresses.API)
	require.Zero(o.t, status, output)
	member := &nodetest.Member{Member: devnet.Member{APIURL: "http://" + addresses.API}, Environment: o.Members[0].Environment}
	var err error
	member.Config, err = config.Load(filepath.Join(directory, config.ConfigFileName))
	require.NoError(o.t, err)
	member.Config.GenesisFile = o.GenesisFile
	member.Client, err = client.New(o.Trust, member.APIURL)
	require.NoError(o.t, err)
	o.Members = append(o.Members, member)
	index := len(o.Members) - 1
	o.StartMember(index)
	o.t.Cleanup(func() { o.StopMember(index) })
	o.waitForReason(index, "not_a_member")
	return filepath.Join(directory, config.MemberFileName)
}

func TestReplaceMemberAndVerifyAcrossHandovers(t *testing.T) {
	t.Parallel()
	t.Run("version 1", func(t *testing.T) {
		t.Parallel()
		replaceMemberAndVerify(t, newVersion1Operator(t, 4))
	})
	t.Run("version 2", func(t *testing.T) {
		t.Parallel()
		replaceMemberAndVerify(t, newMemberOperator(t, 4), "--max-round-trip", "70ms")
	})
}

func replaceMemberAndVerify(t *testing.T, o *memberOperator, changeFlags ...string) {
	change := o.approveChange(3, append(changeFlags, "--join", o.startApplicant(), "--leave", "3", "--period", "120ms")...)
	require.Contains(t, o.submitFiles(1, change[:3]...), "approvalCount=2, expected at least 3")
	rotation := o.signRotation(1)
	o.submitFiles(0, rotation)
	o.waitForKeySequence(1, 1)
	require.Contains(t, o.submitFiles(1, rotation), "key_sequence=1, expected more than 1")

	o.submitFiles(0, change...)
	o.waitForSet(func(set *protocol.MemberSet) bool { return set.FindMember(4) != nil })
	require.Contains(t, o.submitFiles(1, change...), "change_counter=0, expected 1")
	o.waitForReason(3, "not_a_member")
	o.requireVoteOf(4, 2)
	o.WaitForBatch(4, 1)

	var list memberList
	require.NoError(t, json.Unmarshal([]byte(o.runCommand(0, "members", "list", "--json", "--node", o.Members[4].APIURL)), &list))
	require.EqualValues(t, 120, list.Parameters.PeriodMillis)
	require.Equal(t, document.MemberAddress{Member: 4, Address: o.Members[4].Config.AdvertisedAddress}, list.Report.Addresses[3])
	waitUntilStatusSucceeds(t, o.directory, fmt.Sprintf("laketon status --node %s --genesis %q", o.Members[1].APIURL, o.GenesisFile))
	certificate := saveResponse(t, o.Members[0].APIURL+"/v1/batches/latest?wait=1m")
	require.Contains(t, o.runCommand(1, "verify", certificate), "needs a later handover")
	require.Contains(t, o.runCommand(0, "verify", "--handovers", o.saveHandovers(4), certificate), "valid certificate")

	for index := range o.Members {
		o.StopMember(index)
	}
	for _, index := range []int{0, 1, 4} {
		o.StartMember(index)
	}
	o.WaitForProgress(4, 4)
}

func TestReturnWithEmptyDiskAfterEveryKeyChanged(t *testing.T) {
	t.Parallel()
	o := newMemberOperator(t, 4)
	o.StopMember(3)
	for sequence := range uint32(2) {
		for index := range o.Members {
			o.submitFiles(0, o.signRotation(index))
		}
		o.waitForKeySequence(sequence+1, 0, 1, 2, 3)
	}
	o.WaitForProgress(0, 30) // The retired keys are no longer accepted.
	require.NoError(t, os.RemoveAll(o.Members[3].Config.DataDirectory))
	o.StartMember(3)
	o.requireVoteOf(3, 1)
	o.WaitForBatch(3, 1)
}

func TestRunningNodeVotesOnceItsKeyFileArrives(t *testing.T) {
	t.Parallel()
	o := newMemberOperator(t, 4)
	keyFile := o.newPath()
	o.submitFiles(0, o.signAsOwner(2, "rotate", "--key-file", keyFile))
	o.waitForReason(2, "keys_missing")
	require.NoError(t, os.Rename(keyFile, o.Members[2].Config.KeyFile))
	o.requireVoteOf(2, 3)
}

func TestMoveTwoNodesAtOnce(t *testing.T) {
	t.Parallel()
	o := newMemberOperator(t, 4)
	for _, index := range []int{2, 3} {
		o.StopMember(index)
		address := o.drawAddresses().Peer
		o.Members[index].Config.AdvertisedAddress, o.Members[index].Config.PeerListenAddress = address, address
	}
	o.StartAll()
	o.WaitForStatus(2, func(status *document.Status) bool { return status.PeerCount == 3 })

	// Only its stored records can tell member 0 where the others are now.
	o.WaitForProgress(0, 4)
	for index := range o.Members {
		o.StopMember(index)
	}
	o.StartMember(0)
	o.WaitForStatus(0, func(*document.Status) bool { return true })
	report, err := o.Members[0].Client.GetMembership(t.Context())
	require.NoError(t, err)
	for index, member := range o.Members {
		require.Equal(t, member.Config.AdvertisedAddress, report.Addresses[index].Address)
	}
}

func TestPendingChangeBlocksAnother(t *testing.T) {
	t.Parallel()
	// A change blocks others only until it has missed a naming window, so the first one must outlast the test.
	parameters := nodetest.GetParameters()
	parameters.EpochLength = 1 << 14
	o := newOperatorOfCluster(t, nodetest.StartCluster(t, 4, parameters))
	admission, periodChange := o.approveChange(3, "--join", o.startApplicant()), o.approveChange(3, "--period", "120ms", "--max-round-trip", "60ms")
	o.StopMember(4)
	o.submitFiles(0, admission...)
	require.Contains(t, o.submitFiles(1, periodChange...), "only one of the two can take effect")
}

func TestAdmissionWaitsForJoinerAndSubmitReportsOutcome(t *testing.T) {
	t.Parallel()
	o := newMemberOperator(t, 4)
	admission, periodChange := o.approveChange(3, "--join", o.startApplicant()), o.approveChange(3, "--period", "120ms", "--max-round-trip", "60ms")
	o.StopMember(4)
	o.StopMember(3)
	o.submitFiles(0, admission...)
	o.WaitForStatus(0, func(*document.Status) bool {
		return strings.Contains(o.runCommand(0, "members", "list", "--node", o.Members[0].APIURL), "has not signed its readiness")
	})
	o.WaitForProgress(0, 2*uint64(nodetest.GetParameters().EpochLength))

	o.StartMember(4)
	for range 2 {
		require.Contains(t, o.submitFiles(0, append(admission, "--wait")...), "is in effect in member set 1")
	}
	require.Contains(t, o.submitFiles(1, append(periodChange, "--wait")...), "another change took effect with member set 1")
	o.WaitForProgress(0, 4)
}

func TestNodeOfRemovedMemberRefusesRequests(t *testing.T) {
	t.Parallel()
	o := newMemberOperator(t, 5)
	rotation := o.signRotation(1)
	o.submitFiles(0, append(o.approveChange(4, "--leave", "0"), "--wait")...)
	require.Contains(t, o.submitFiles(1, rotation), "this node's member has left")
	require.Contains(t, o.runCommand(1, "members", "list", "--node", o.Members[0].APIURL), "this node's member has left")
	o.WaitForProgress(1, 2)
	require.Contains(t, o.runCommand(0, "members", "list", "--node", o.Members[0].APIURL, "--node", o.Members[1].APIURL), "member set 1")
}

func TestProposeAndApproveShowValuesAndRefuseUnworkableOnes(t *testing.T) {
	t.Parallel()
	o := newVersion1Operator(t, 4)
	path, unworkablePath := o.newPath(), o.newPath()
	propose := []string{"members", "propose", "--node", o.Members[0].APIURL, "--out", path}
	approve := []string{"members", "approve", "--out", o.newPath(), "--owner-key", filepath.Join(filepath.Dir(o.Members[0].Config.KeyFile), config.OwnerKeyFileName)}
	require.Contains(t, o.runCommand(2, append(propose, "--max-time-error", "1ms")...), "max time error is 1ms, expected at least 10ms")
	require.Contains(t, o.runCommand(2, append(propose, "--max-round-trip", "220ms")...), "expected at least 472ms")
	require.Regexp(t, `period +100ms +500ms +changed`, o.runCommand(0, append(propose, "--period", "500ms")...))

	change, err := loadDocument(path, document.ParseChange)
	require.NoError(t, err)
	change.Parameters.MaxTimeErrorMillis = 1
	require.NoError(t, os.WriteFile(unworkablePath, document.EncodeIndented(document.NewChange(change)), 0o600))
	require.Contains(t, o.runCommand(1, append(approve, unworkablePath)...), "max time error is 1ms")
	require.Contains(t, o.runCommand(1, append(approve, path, "--max-round-trip", "300ms")...), "period is 500ms")
	require.Regexp(t, `period +100ms +500ms +changed`, o.runCommand(0, append(approve, path)...))
}
