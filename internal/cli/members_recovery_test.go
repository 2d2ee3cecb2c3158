package cli

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/node/nodetest"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/transport"
)

// doubleVotingNetwork adds two conflicting votes to each frame.
type doubleVotingNetwork struct {
	transport.Network
	votes [2][]byte
}

func (network doubleVotingNetwork) Send(to []transport.PeerID, frame transport.Frame) {
	network.Network.Send(to, frame)
	for _, vote := range network.votes {
		network.Network.Send(to, transport.Frame{Lane: transport.LaneVoting, Payload: vote})
	}
}

func (o *memberOperator) waitForLatestBatch(index int, isExpected func(*protocol.Header) bool) {
	o.t.Helper()
	o.WaitForStatus(index, func(*document.Status) bool {
		certificate, err := o.Members[index].Client.GetLatestBatch(o.t.Context())
		return err == nil && isExpected(&certificate.GetDecoded().Header)
	})
}

// startClusterWithConviction returns four running members once a header has convicted the one at index convicted.
func startClusterWithConviction(t *testing.T, convicted int) *memberOperator {
	o := newOperatorOfCluster(t, nodetest.CreateCluster(t, 4, nodetest.GetParameters()))
	liar, votes := o.Members[convicted], o.BuildConflictingVotes(convicted)
	liar.Environment.OpenNetwork = func(networkConfig transport.Config) (transport.Network, error) {
		mesh, err := transport.NewMesh(networkConfig)
		return doubleVotingNetwork{mesh, votes}, err
	}
	o.StartAll()
	o.waitForLatestBatch(0, func(header *protocol.Header) bool { return header.Convicted.Contains(convicted) })
	return o
}

func TestReinstatedMemberLeadsAgain(t *testing.T) {
	t.Parallel()
	const convicted = 3
	o := startClusterWithConviction(t, convicted)

	// The member keeps sending the same two votes, which must not convict it again.
	o.submitFiles(0, o.approveChange(3, "--reinstate", "3")...)
	o.waitForSet(func(set *protocol.MemberSet) bool { return len(set.Reinstated) == 1 })
	requireReinstated := func() {
		t.Helper()
		o.WaitForProgress(0, 20)
		o.waitForLatestBatch(0, func(header *protocol.Header) bool {
			require.False(t, header.Convicted.Contains(convicted), "batch=%d", header.Batch)
			return header.Leader == convicted
		})
		for index, member := range o.Members {
			o.WaitForStatus(index, func(*document.Status) bool {
				list, err := member.Client.ListEvidence(t.Context())
				return err == nil && len(list.Accused) == 0
			})
			bundlePath := o.newPath()
			getCommandOutput(t, "export", "--node", member.APIURL, "--from", fmt.Sprint(o.WaitForProgress(index, 1).Batch), "--out", bundlePath)
			require.Regexp(t, `member 3 .* is convicted .* reinstated by member set 1; its key signed both`, o.runCommand(0, "audit", bundlePath))
		}
	}
	requireReinstated()
	for index := range o.Members {
		o.StopMember(index)
	}
	o.StartAll()
	requireReinstated()
}

func TestBootstrapAddressFindsMembersThatAllMoved(t *testing.T) {
	t.Parallel()
	o := newMemberOperator(t, 4)
	moveMember := func(index int) {
		o.StopMember(index)
		address := o.drawAddresses().Peer
		o.Members[index].Config.AdvertisedAddress, o.Members[index].Config.PeerListenAddress = address, address
	}
	o.StopMember(3)
	for index := range 3 {
		moveMember(index)
		o.StartMember(index)
		o.WaitForStatus(index, func(status *document.Status) bool { return status.PeerCount == 2 })
		o.WaitForProgress(index, 4)
	}

	// Member 3 and the others know none of each other's addresses.
	moveMember(3)
	require.NoError(t, os.RemoveAll(o.Members[3].Config.DataDirectory))
	o.StartMember(3)
	o.WaitForProgress(0, 20)
	require.Zero(t, o.WaitForStatus(3, func(*document.Status) bool { return true }).PeerCount)

	o.StopMember(3)
	o.Members[3].Config.BootstrapAddresses = []string{o.Members[1].Config.AdvertisedAddress}
	o.StartMember(3)
	o.WaitForStatus(3, func(status *document.Status) bool { return status.PeerCount == 3 })
	o.requireVoteOf(3, 2)
}
