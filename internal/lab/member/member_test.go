package member

import (
	"context"
	"errors"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	blst "github.com/supranational/blst/bindings/go"

	"laketon.example/laketon/internal/lab/history"
	"laketon.example/laketon/internal/lab/runkeys"
	"laketon.example/laketon/internal/lab/scenario"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/lab/wan"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/storage/diskfault"
	"laketon.example/laketon/internal/transport"
	"laketon.example/laketon/internal/wire"
)

// newTestMember returns member 0.
func newTestMember(t *testing.T, setup scenario.Setup) *member {
	m := &member{settings: &Settings{Setup: setup}, lifetime: t.Context()}
	m.conditions.Store(computeConditions(m.settings, m.id))
	return m
}

func setFaults(m *member, faults ...scenario.Occurrence) { m.applySettings(&Settings{Faults: faults}) }

func buildPartition(isOneWay bool, sides ...[]protocol.MemberID) scenario.Occurrence {
	return scenario.Occurrence{Effect: scenario.Effect{Action: scenario.ActionPartition, IsOneWay: isOneWay}, Sides: sides}
}

// frameQueue is a handler that queues the payloads.
type frameQueue chan string

func (queue frameQueue) HandleFrame(_ transport.PeerID, _ transport.Lane, payload []byte) {
	queue <- string(payload)
}

func (frameQueue) HandleLinkPath(transport.PeerID, wire.Path) {}
func (frameQueue) HandleLinkState(transport.PeerID, int)      {}

func (queue frameQueue) takeFrames() (frames []string) {
	for synctest.Wait(); len(queue) > 0; {
		frames = append(frames, <-queue)
	}
	return frames
}

func TestOneWayPartitionHoldsFramesOfSurvivingLinks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, queue := newTestMember(t, scenario.Setup{}), make(frameQueue, 8)
		filter := newPartitionFilter(m, queue)
		setFaults(m, buildPartition(true, []protocol.MemberID{1, 2}, []protocol.MemberID{0}, []protocol.MemberID{3}))
		for index, payload := range []string{"held", "lost", "later side", "no side"} {
			filter.HandleFrame(transport.PeerID(index+1), transport.LaneEvidence, []byte(payload))
		}
		require.Equal(t, []string{"later side", "no side"}, queue.takeFrames())
		filter.HandleLinkState(2, 0)
		setFaults(m)
		require.Equal(t, []string{"held"}, queue.takeFrames())
	})
}

func TestPartitionDropsPacketsAndDials(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("socket filters need Linux")
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer func() { _ = listener.Close() }()
	m, peer := newTestMember(t, scenario.Setup{}), transport.Peer{ID: 1, Address: listener.Addr().String()}
	sockets, err := newSocketTable(m, wan.Filter{})
	require.NoError(t, err)
	dialed, err := sockets.dialPeer(t.Context(), peer)
	require.NoError(t, err)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	defer func() { require.NoError(t, errors.Join(dialed.Close(), accepted.Close())) }()
	readByte := func(timeout time.Duration) error {
		require.NoError(t, dialed.SetReadDeadline(time.Now().Add(timeout)))
		_, err := dialed.Read(make([]byte, 1))
		return err
	}

	setFaults(m, buildPartition(false, []protocol.MemberID{0}, []protocol.MemberID{1}))
	require.NoError(t, sockets.applyConditions(m.conditions.Load()))
	_, err = accepted.Write([]byte{1})
	require.NoError(t, err)
	require.ErrorIs(t, readByte(100*time.Millisecond), os.ErrDeadlineExceeded)
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	_, err = sockets.dialPeer(ctx, peer)
	require.ErrorIs(t, err, context.DeadlineExceeded)
	setFaults(m)
	require.NoError(t, sockets.applyConditions(m.conditions.Load()))
	require.NoError(t, readByte(time.Minute))
}

func TestDatagramsOfPartitionedAndBlockedPeersAreDropped(t *testing.T) {
	blockUDP := scenario.Occurrence{Effect: scenario.Effect{Action: scenario.ActionBlockedUDP}, Members: []protocol.MemberID{4}}
	settings := &Settings{Faults: []scenario.Occurrence{blockUDP, buildPartition(true, []protocol.MemberID{1}, []protocol.MemberID{0}, []protocol.MemberID{2})}}
	require.ElementsMatch(t, []uint32{1, 4}, computeConditions(settings, 0).listBlockedSenders())
	require.False(t, computeConditions(settings, 0).isUDPBlocked)
	require.True(t, computeConditions(settings, 4).isUDPBlocked)
}

func TestVoteLogFaults(t *testing.T) {
	m, path := newTestMember(t, scenario.Setup{VolatileDiskMembers: []protocol.MemberID{0}}), filepath.Join(t.TempDir(), signer.LogFileName)
	file, err := m.openVoteLog(path)
	require.NoError(t, err)
	defer func() { require.NoError(t, file.Close()) }()
	readFirstByte := func() byte {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		return content[0]
	}
	setDiskFault := func(action scenario.Action) {
		setFaults(m, scenario.Occurrence{Effect: scenario.Effect{Action: action}, Members: []protocol.MemberID{0}})
	}

	setDiskFault(scenario.ActionFullDisk)
	_, err = file.WriteAt([]byte{1}, 0)
	require.ErrorIs(t, err, syscall.ENOSPC)
	setDiskFault(scenario.ActionFailingFsync)
	_, err = file.WriteAt([]byte{2}, 0)
	require.NoError(t, err)
	require.ErrorIs(t, file.Sync(), syscall.EIO)
	setDiskFault(scenario.ActionBlockedDisk)
	synced := make(chan error)
	go func() { synced <- file.Sync() }()
	require.Never(t, func() bool { return readFirstByte() != 0 }, 50*time.Millisecond, 10*time.Millisecond)
	setFaults(m)
	require.NoError(t, <-synced)
	require.EqualValues(t, 2, readFirstByte())
}

func TestPowerLossReturnsArchiveFilesToTheirLastSync(t *testing.T) {
	path := filepath.Join(t.TempDir(), "segment")
	writeContent := func(content string) {
		require.NoError(t, errors.Join(trackSyncedContent(diskfault.OperationWrite, path), os.WriteFile(path, []byte(content), 0o600)))
	}
	writeContent("first")
	writeContent("synced")
	require.NoError(t, trackSyncedContent(diskfault.OperationSync, path))
	writeContent("unsynced")
	writeContent("also unsynced")
	require.NoError(t, DropUnsyncedWrites(filepath.Dir(path)))
	actual, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, "synced", string(actual))
}

func TestNoticeRecordsOnlyAStatementThatArrived(t *testing.T) {
	m, directory := newTestMember(t, scenario.Setup{Liars: []protocol.MemberID{1}}), t.TempDir()
	var err error
	m.history, err = history.CreateWriter(directory, "member")
	require.NoError(t, err)
	queue := make(frameQueue, 8)
	r := newRecorder(m, queue)
	arrived, lost := protocol.Statement{Type: protocol.TypeSkip, Round: 5}, protocol.Statement{Type: protocol.TypeCommit, Round: 5}
	for _, payload := range [][]byte{codec.Encode(&wire.Message{Body: &wire.Vote{Statement: arrived}}), encodeNotice(&lost), encodeNotice(&arrived)} {
		r.HandleFrame(1, transport.LaneVoting, payload)
	}
	require.Len(t, queue, 1, "notices must not reach the node")
	require.NoError(t, m.history.Close())
	recorded, err := history.Load(directory)
	require.NoError(t, err)
	require.Len(t, recorded.Records, 1)
	require.Equal(t, &history.Received{Signers: []protocol.MemberID{1}, Statement: history.Statement(arrived)}, recorded.Records[0].Received)
}

func TestJointVoteEqualsTheAggregateOfShares(t *testing.T) {
	ids, message, keys := []protocol.MemberID{2, 5, 9}, []byte("message"), make(voteKeyTable)
	var expected blst.P1Aggregate
	for _, id := range ids {
		seeds := runkeys.DeriveOnlineSeeds(1, id, 0)
		keys[id] = blst.KeyGen(seeds.Vote[:])
		share := signer.NewOnlineKeys(seeds).SignVote(message)
		require.True(t, expected.Add(new(blst.P1Affine).Deserialize(share[:]), true))
	}
	require.Equal(t, protocol.VoteShare(expected.ToAffine().Serialize()), keys.signJointVote(ids, message))
}

// discardingNetwork sends nothing.
type discardingNetwork struct{ transport.Network }

func (discardingNetwork) Send([]transport.PeerID, transport.Frame) {}

func TestRecordARetransmittedVoteOnceWithTheProposalOfItsLiar(t *testing.T) {
	network, directory := testnet.New(4, 1, protocol.GetDefaultParameters()), t.TempDir()
	m := newTestMember(t, scenario.Setup{Liars: []protocol.MemberID{1, 2}})
	m.genesis, m.networkID = network.Genesis, network.Verifier.NetworkID
	var err error
	m.history, err = history.CreateWriter(directory, "member")
	require.NoError(t, err)
	r := newRecorder(m, make(frameQueue, 8))
	r.connectMesh(discardingNetwork{})

	proposal := wire.Proposal{Statement: protocol.Statement{Type: protocol.TypeProposal, Round: 5}, Header: network.BuildChain(1, nil)[0].Header}
	proposal.Signature = network.SignStatement(proposal.Statement, 1).Signature
	for _, coordinator := range []protocol.MemberID{1, 2} {
		r.HandleFrame(3, transport.LaneVoting, codec.Encode(&wire.Message{Body: &wire.ForwardedProposal{Coordinator: coordinator, Proposal: proposal}}))
	}
	m.setMeasuring(true)
	for range 3 {
		vote := &wire.Vote{Statement: protocol.Statement{Type: protocol.TypePrepare, Round: 5}}
		r.Send([]transport.PeerID{1, 3}, transport.Frame{Payload: codec.Encode(&wire.Message{Body: vote}), Delivery: wire.DeliveryRetransmission})
	}
	m.setMeasuring(false)
	require.NoError(t, m.history.Close())
	recorded, err := history.Load(directory)
	require.NoError(t, err)
	require.Len(t, recorded.Records, 4)
	require.EqualValues(t, voteLogCount, recorded.Records[3].Syncs.Count)
	require.NotNil(t, recorded.Records[0].Sent)
	require.Equal(t, &history.Received{Signers: []protocol.MemberID{1}, Statement: history.Statement(proposal.Statement)}, recorded.Records[1].Received)
	require.Equal(t, map[string]uint64{"Vote": 6}, recorded.Records[2].Frames.Sent)
}

func TestRecordHowLongADelayedVoteHeldItsProposal(t *testing.T) {
	header := testnet.New(4, 1, protocol.GetDefaultParameters()).BuildChain(1, nil)[0].Header
	m, directory := newTestMember(t, scenario.Setup{}), t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		var err error
		m.history, err = history.CreateWriter(directory, "member")
		require.NoError(t, err)
		r := newRecorder(m, make(frameQueue, 8))
		r.connectMesh(discardingNetwork{})
		for round, delay := range []time.Duration{time.Second, time.Millisecond} {
			statement := protocol.Statement{Type: protocol.TypeProposal, Round: uint64(1 + round), HeaderHash: header.ComputeHash()}
			for range 2 {
				r.HandleFrame(1, transport.LaneVoting, codec.Encode(&wire.Message{Body: &wire.Proposal{Statement: statement, Header: header}}))
				time.Sleep(delay)
			}
			statement.Type = protocol.TypePrepare
			r.Send([]transport.PeerID{1}, transport.Frame{Payload: codec.Encode(&wire.Message{Body: &wire.Vote{Statement: statement}})})
		}
		require.NoError(t, m.history.Close())
	})
	recorded, err := history.Load(directory)
	require.NoError(t, err)
	require.Len(t, recorded.Records, 2)
	require.Equal(t, history.Duration(2*time.Second), recorded.Records[0].Sent.ProposalAge)
	require.Zero(t, recorded.Records[1].Sent.ProposalAge)
}

func TestSignerIgnoresHistoryDirectoryUntilItHasAFile(t *testing.T) {
	directory := t.TempDir()
	require.False(t, hasHistory(filepath.Join(directory, "missing")))
	require.False(t, hasHistory(directory))
	writer, err := history.CreateWriter(directory, "member-0")
	require.NoError(t, err)
	require.True(t, hasHistory(directory))
	require.NoError(t, writer.Close())
}
