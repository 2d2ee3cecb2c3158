package flood

import (
	"context"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/client"
	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/devnet"
	"laketon.example/laketon/internal/evidence"
	"laketon.example/laketon/internal/lab/measure"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/transport"
	"laketon.example/laketon/internal/wire"
)

const (
	honestCount  = 201
	flooderCount = 99
	sendInterval = 20 * time.Millisecond
	readyTimeout = time.Minute
)

// traffic is a frame that each flooder sends perSecond times a second.
type traffic struct {
	frame     transport.Frame
	perSecond int
}

func encodeFrame(body wire.Body, delivery wire.Delivery) transport.Frame {
	return transport.Frame{Delivery: delivery, Payload: codec.Encode(&wire.Message{Body: body})}
}

// No frame carries a signature that the target checks, because an invalid one would end the flood.
var (
	staleVote      = &wire.Vote{Statement: protocol.Statement{Type: protocol.TypePrepare, Round: 1}}
	streamVote     = encodeFrame(staleVote, wire.DeliveryStream)
	datagramVote   = encodeFrame(staleVote, wire.DeliveryRetransmission)
	syncRequest    = encodeFrame(&wire.SyncRequest{}, wire.DeliveryStream)
	historyRequest = encodeFrame(&wire.HistoryRequest{From: 1, To: 1000}, wire.DeliveryStream)
	smallBulk      = transport.Frame{Lane: transport.LaneSync, Payload: []byte{0}}
	emptyEvidence  = transport.Frame{Lane: transport.LaneEvidence, Payload: codec.Encode(new(evidence.Frame))}
	malformedBulk  = transport.Frame{Lane: transport.LaneSync, Payload: make([]byte, 256<<10)}

	cases = []struct {
		name  string
		flows []traffic
		// isAtCoordinator directs the flood at the member with the largest budgets.
		isAtCoordinator bool
	}{
		{name: "quiet"},
		{name: "quiet_coordinator", isAtCoordinator: true},
		{name: "voting_lane", flows: []traffic{{streamVote, 1000}}},
		{name: "sync_lane", flows: []traffic{{malformedBulk, 50}}},
		{name: "requests", flows: []traffic{{syncRequest, 500}, {historyRequest, 500}}},
		{name: "datagrams", flows: []traffic{{datagramVote, 2000}}},
		{name: "collector_budgets", flows: []traffic{{streamVote, 32}, {datagramVote, 75}}},
		{name: "ordinary_budgets", flows: []traffic{{streamVote, 32}, {datagramVote, 14}, {smallBulk, 10}, {emptyEvidence, 18}}},
		{name: "never_batched", flows: []traffic{{streamVote, 6}, {datagramVote, 6}, {emptyEvidence, 6}}},
		{name: "collector_budgets_at_coordinator", flows: []traffic{{streamVote, 32}, {datagramVote, 75}}, isAtCoordinator: true},
	}
)

type idleHandler struct{}

func (idleHandler) HandleFrame(transport.PeerID, transport.Lane, []byte) {}
func (idleHandler) HandleLinkPath(transport.PeerID, wire.Path)           {}
func (idleHandler) HandleLinkState(transport.PeerID, int)                {}

// listTargets returns an honest member for each case from the end of the first epoch's order, so none is a collector.
func listTargets(trust *protocol.TrustStore) []protocol.MemberID {
	genesis := trust.GetVerifier(0)
	order := slices.DeleteFunc(slices.Clone(genesis.ComputeCoordinatorOrder(genesis.BuildGenesisHeader())), func(id protocol.MemberID) bool { return id >= honestCount })
	return order[honestCount-len(cases):]
}

// startHonestMembers gives the target of each case four threads, as on its own machine.
func startHonestMembers(b *testing.B) (honest *devnet.Manifest, flooders []devnet.Member, trust *protocol.TrustStore) {
	executable, err := measure.BuildExecutable(b.Context(), b.TempDir())
	require.NoError(b, err)
	addresses, err := devnet.AssignLoopbackAddresses(honestCount+flooderCount, 0)
	require.NoError(b, err)
	directory := b.TempDir()
	require.NoError(b, devnet.CreateDirectory(b.Context(), directory, addresses, protocol.GetDefaultParameters()))
	honest, err = devnet.BuildManifest(directory, executable, "run")
	require.NoError(b, err)
	honest.Members, flooders = honest.Members[:honestCount], honest.Members[honestCount:]
	_, trust, err = config.LoadTrustStore(honest.GenesisFile)
	require.NoError(b, err)
	for _, id := range listTargets(trust) {
		honest.Members[id].Command = append([]string{"env", "GOMAXPROCS=4"}, honest.Members[id].Command...)
	}
	cluster, err := devnet.StartCluster(b.Context(), honest)
	require.NoError(b, err)
	b.Cleanup(cluster.Terminate)
	ctx, cancel := context.WithTimeout(b.Context(), readyTimeout)
	defer cancel()
	require.NoError(b, cluster.WaitUntilReady(ctx))
	return honest, flooders, trust
}

func loadKeys(b *testing.B, member devnet.Member) *signer.OnlineKeys {
	configuration, err := config.Load(member.ConfigFile)
	require.NoError(b, err)
	generations, err := config.LoadOnlineKeys(configuration.KeyFile)
	require.NoError(b, err)
	return signer.NewOnlineKeys(generations[0].Seeds)
}

// linkFlooders returns when each of flooders can send datagrams to target. Their period is so short that they pace nothing.
func linkFlooders(b *testing.B, networkID protocol.Hash, flooders []devnet.Member, target devnet.Member) (meshes []*transport.Mesh) {
	peers := []transport.Peer{{ID: transport.PeerID(target.ID), IdentityKey: loadKeys(b, target).GetIdentityKey(), Address: target.PeerAddress}}
	for _, flooder := range flooders {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(b, err)
		mesh, err := transport.NewMesh(transport.Config{
			Self: transport.PeerID(flooder.ID), Identity: loadKeys(b, flooder).GetLinkSigner(), NetworkID: networkID,
			Listener: listener, Peers: peers, Handler: idleHandler{}, Period: time.Microsecond,
		})
		require.NoError(b, err)
		b.Cleanup(func() { require.NoError(b, mesh.Close()) })
		meshes = append(meshes, mesh)
	}
	for _, mesh := range meshes {
		require.Eventually(b, func() bool { return mesh.GetStatistics().DatagramPeerCount == 1 }, readyTimeout, time.Millisecond)
	}
	return meshes
}

// startFlood spreads the flooders' sends over sendInterval, which wakes the target most often.
func startFlood(b *testing.B, meshes []*transport.Mesh, target devnet.Member, flows []traffic) {
	var senders sync.WaitGroup
	b.Cleanup(senders.Wait)
	ctx, startTime := b.Context(), time.Now()
	for index, mesh := range meshes {
		senders.Go(func() {
			sentCounts := make([]float64, len(flows))
			sendAt := startTime.Add(sendInterval * time.Duration(index) / flooderCount)
			for ; devnet.SleepFor(ctx, time.Until(sendAt)) == nil; sendAt = sendAt.Add(sendInterval) {
				for flowIndex, flow := range flows {
					for ; sentCounts[flowIndex] < sendAt.Sub(startTime).Seconds()*float64(flow.perSecond); sentCounts[flowIndex]++ {
						mesh.Send([]transport.PeerID{transport.PeerID(target.ID)}, flow.frame)
					}
				}
			}
		})
	}
}

func findCoordinator(b *testing.B, trust *protocol.TrustStore, honest *devnet.Manifest) devnet.Member {
	memberClient, err := client.New(trust, honest.Members[0].APIURL)
	require.NoError(b, err)
	status, err := memberClient.GetStatus(b.Context())
	require.NoError(b, err)
	return honest.Members[status.Coordinator]
}

func BenchmarkFlood(b *testing.B) {
	honest, flooders, trust := startHonestMembers(b)
	for index, test := range cases {
		b.Run(test.name, func(b *testing.B) {
			target := honest.Members[listTargets(trust)[index]]
			if test.isAtCoordinator {
				target = findCoordinator(b, trust, honest)
			}
			process, err := procfs.NewProc(target.ProcessID)
			require.NoError(b, err)
			targetClient, err := client.New(trust, target.APIURL)
			require.NoError(b, err)
			readProgress := func() (cpuSeconds float64, batch uint64) {
				usage, err := process.Stat()
				require.NoError(b, err)
				status, err := targetClient.GetStatus(b.Context())
				require.NoError(b, err)
				return usage.CPUTime(), status.Batch
			}
			meshes := linkFlooders(b, trust.GetVerifier(0).NetworkID, flooders, target)
			initialCPUSeconds, initialBatch := readProgress()
			startFlood(b, meshes, target, test.flows)
			for b.Loop() {
				time.Sleep(time.Second)
			}
			cpuSeconds, batch := readProgress()
			memory, err := process.NewStatus()
			require.NoError(b, err)
			linkCount := 0
			for _, mesh := range meshes {
				linkCount += mesh.GetStatistics().LinkedPeerCount
			}
			b.ReportMetric(0, "ns/op")
			b.ReportMetric((cpuSeconds-initialCPUSeconds)/b.Elapsed().Seconds(), "cores")
			b.ReportMetric(float64(memory.VmHWM)/1e6, "peak-MB")
			b.ReportMetric(float64(batch-initialBatch)/b.Elapsed().Seconds(), "batches/s")
			b.ReportMetric(float64(linkCount), "linked-flooders")
		})
	}
}
