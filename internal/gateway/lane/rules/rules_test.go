package rules

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/gateway/entry"
	"laketon.example/laketon/internal/gateway/lane"
	"laketon.example/laketon/internal/gateway/lanekeys"
	"laketon.example/laketon/internal/protocol"
)

// These tests check single limits at their values. lab/lanesim tests the rules together.

const (
	testBatch = 100
	// testBound is that of a seal lag of 2 and 4 MiB.
	testBound = 16 << 20
)

var (
	testKeys     = lanekeys.New([32]byte{1})
	testChunkKey = testKeys.GenerateChunkKey()
)

// newTestMachine returns the machine of member 0 at testBatch. Each member has an open lane at height 0, with the same keys.
func newTestMachine(memberCount int) *Machine {
	set := &protocol.MemberSet{NextMemberID: protocol.MemberID(memberCount), Parameters: protocol.GetDefaultParameters().UpgradeFormat(80)}
	set.Parameters.MaxBatchMiB = 4
	var lanes lane.Lanes
	for member := range set.NextMemberID {
		set.Members = append(set.Members, protocol.Member{ID: member})
		keys := lane.Keys{ChunkKey: testChunkKey.GetPublicKey(), StorageKey: testKeys.GetStorageKey()}
		lanes = append(lanes, lane.Lane{Member: member, Generation: 1, IsOpen: true, Keys: keys})
	}
	verifier := protocol.NewVerifierWithScheme(&protocol.Genesis{MemberSet: *set}, set, nil)
	m := New(Config{
		Crypto: testKeys, FindVerifier: func(uint64) *protocol.Verifier { return verifier },
		AppliedBatch: testBatch - 2, History: slices.Repeat([]lane.Lanes{lanes}, HistoryLength),
	})
	m.HandleBatch(0, Batch{Number: testBatch, Leader: 1})
	m.TakeActions()
	return m
}

// buildChain returns headers of member 1 from height 1 on.
func buildChain(count int, weight uint32) (chain []*lane.Header) {
	parent := lane.Tip{Member: 1, Generation: 1}
	for range count {
		header := lane.BuildChunk(parent, []entry.Entry{entry.New([entry.SaltSize]byte{}, "k", nil)}, testChunkKey).Header
		header.Weight, header.EndOffset = weight, parent.EndOffset+uint64(weight)
		header.ID = header.ComputeID()
		chain, parent = append(chain, header), header.BuildTip(0)
	}
	return chain
}

func storeChain(m *Machine, chain []*lane.Header) (acceptedCount int) {
	for _, header := range chain {
		if m.HandleChunk(0, header.Member, header) {
			m.HandleSynced(0, header.ID)
			acceptedCount++
		}
	}
	return acceptedCount
}

func TestPoolBoundsEachLane(t *testing.T) {
	require.Equal(t, 2*testBound/lane.MaxChunkWeight, storeChain(newTestMachine(4), buildChain(20, lane.MaxChunkWeight)))
	require.Equal(t, 2*lane.MaxHeaderCount, storeChain(newTestMachine(4), buildChain(600, lane.MinEntryWeight)))

	m, header := newTestMachine(4), buildChain(1, lane.MinEntryWeight)[0]
	require.False(t, m.HandleChunk(0, 2, header), "another sender")
	header.ChunkKey[0]++
	require.False(t, m.HandleChunk(0, 1, header), "another chunk key")
}

func TestSignerLimitsSignaturesOfLane(t *testing.T) {
	m, chain := newTestMachine(4), buildChain(40, lane.MinEntryWeight)
	storeChain(m, chain)
	countSignatures := func(now time.Duration, sender protocol.MemberID) int {
		for _, header := range chain {
			m.HandleMessage(now, sender, &lane.AckRequest{Tip: header.BuildTip(testBatch)})
		}
		return len(m.TakeActions().Jobs)
	}
	require.Zero(t, countSignatures(0, 2))
	require.Equal(t, maxAckBurst, countSignatures(0, 1))
	require.Equal(t, acksPerPeriod, countSignatures(500*time.Millisecond, 1))
}

func TestStorerChecksLimitsOfCut(t *testing.T) {
	m, chain := newTestMachine(4), buildChain(9, lane.MaxChunkWeight)
	storeChain(m, chain)
	checkTip := func(batch uint64, tip lane.Tip) error {
		m.CheckCut(0, batch, &lane.Cut{Tips: []lane.Certified{{Tip: tip}}})
		verdicts := m.TakeActions().Verdicts
		require.Len(t, verdicts, 1)
		return verdicts[0].Err
	}
	require.NoError(t, checkTip(testBatch, chain[7].BuildTip(testBatch)))
	require.ErrorContains(t, checkTip(testBatch, chain[8].BuildTip(testBatch)), "excess=18874368, expected at most 16777216")
	require.NoError(t, checkTip(testBatch, chain[0].BuildTip(testBatch-lane.ExpiryBatchCount)))
	require.ErrorContains(t, checkTip(testBatch, chain[0].BuildTip(testBatch-lane.ExpiryBatchCount-1)), "68 to 100")
	require.ErrorContains(t, checkTip(testBatch-1, chain[0].BuildTip(testBatch)), "67 to 99")
	require.ErrorIs(t, checkTip(testBatch-2, chain[0].BuildTip(testBatch-2)), ErrBatchDecided)
}

// selectOffsets gives member i verified tips at offsets[i], and returns the offset of each member in a cut.
func selectOffsets(m *Machine, offsets ...[]uint64) []uint64 {
	for index, memberOffsets := range offsets {
		peer := m.getPeer(protocol.MemberID(index))
		peer.tips = nil
		for height, offset := range memberOffsets {
			tip := lane.Tip{Member: peer.member, Generation: 1, Height: uint64(height + 1), Batch: testBatch, EndOffset: offset}
			peer.tips = append(peer.tips, &tipCandidate{Certified: &lane.Certified{Tip: tip}, state: verified})
		}
	}
	selected := make([]uint64, len(offsets))
	for _, tip := range m.selectTips(m.latest, m.history.getApplied()) {
		selected[tip.Member] = tip.EndOffset
	}
	return selected
}

func TestLeaderGivesLargestLanesOlderTips(t *testing.T) {
	const mib = 1 << 20
	m := newTestMachine(4)
	require.Equal(t, []uint64{12 * mib, 4 * mib}, selectOffsets(m, []uint64{mib, 12 * mib}, []uint64{mib, 4 * mib}))
	require.Equal(t, []uint64{6 * mib, 4 * mib}, selectOffsets(m, []uint64{mib, 6 * mib, 12*mib + 1}, []uint64{mib, 4 * mib}))
	require.Equal(t, []uint64{0, 0, 4 * mib}, selectOffsets(m, []uint64{1<<64 - 1}, []uint64{testBound}, []uint64{4 * mib}))
}

func TestManySmallerLanesExcludeNoChunkForever(t *testing.T) {
	const smallerCount = 20
	m, includedCount := newTestMachine(61), 0
	offsets := append(slices.Repeat([][]uint64{{testBound / smallerCount}}, smallerCount), []uint64{lane.MaxChunkWeight})
	for range 100 {
		if selectOffsets(m, offsets...)[smallerCount] > 0 {
			includedCount++
		}
	}
	require.Greater(t, includedCount, 10)
}

func TestOpensOfLeastRecentlyOpenedLanesComeFirst(t *testing.T) {
	const memberCount = 3 * lane.MaxOpenCount
	m := newTestMachine(memberCount)
	for member := range protocol.MemberID(memberCount) {
		m.HandleMessage(0, member, &lane.Open{Member: member, Generation: 2, Batch: testBatch - 2})
	}
	included := map[protocol.MemberID]bool{}
	for batch := uint64(testBatch - 2); batch <= testBatch; batch++ {
		for _, open := range m.listApplicableOpens(m.newBatchView(batch)) {
			included[open.Member] = true
		}
	}
	require.Len(t, included, memberCount, "three undecided batches hold different Opens")

	for member := range protocol.MemberID(memberCount - 1) {
		m.getAppliedLane(member).OpenBatch = 1
	}
	opens := m.listApplicableOpens(m.latest)
	require.Len(t, opens, lane.MaxOpenCount)
	require.EqualValues(t, memberCount-1, opens[0].Member)
}

func TestMaxMinShareIsHighestLevelThatFits(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 1000 {
		capacity, demands := random.IntN(500), make([]int, random.IntN(8))
		for index := range demands {
			demands[index] = random.IntN(200)
		}
		slices.Sort(demands)
		sumShares := func(level int) int {
			sum := level
			for _, demand := range demands {
				sum += min(demand, level)
			}
			return sum
		}
		share := computeMaxMinShare(capacity, demands)
		require.LessOrEqual(t, sumShares(share), capacity)
		require.Greater(t, sumShares(share+1), capacity)
	}
}

// BenchmarkSlotOfThreeHundredLanes measures the serial work for one slot in which every lane delivers a chunk. It runs no job.
func BenchmarkSlotOfThreeHundredLanes(b *testing.B) {
	const memberCount = 300
	m, entries := newTestMachine(memberCount), []entry.Entry{entry.New([entry.SaltSize]byte{}, "k", nil)}
	for batch := uint64(testBatch + 1); b.Loop(); batch++ {
		b.StopTimer()
		now, cut := time.Duration(batch)*500*time.Millisecond, new(lane.Cut)
		var headers []*lane.Header
		for _, state := range m.history.getApplied() {
			parent := lane.Tip{Member: state.Member, Generation: 1, Height: state.Height, EndOffset: state.EndOffset, ID: state.ID}
			header := lane.BuildChunk(parent, entries, testChunkKey).Header
			headers, cut.Tips = append(headers, header), append(cut.Tips, lane.Certified{Tip: header.BuildTip(batch - 1)})
		}
		b.StartTimer()
		m.HandleBatch(now, Batch{Number: batch, Leader: 1})
		for index, header := range headers {
			m.HandleChunk(now, header.Member, header)
			m.TakeActions()
			m.HandleMessage(now, header.Member, &lane.AckRequest{Tip: cut.Tips[index].Tip})
			m.TakeActions()
			m.HandleSynced(now, header.ID)
			require.Len(b, m.TakeActions().Jobs, 1)
			m.HandleMessage(now, header.Member, &cut.Tips[index])
			m.TakeActions()
		}
		m.CheckCut(now, batch, cut)
		require.NoError(b, m.TakeActions().Verdicts[0].Err)
		m.HandleFinalBatch(now, batch-2, cut)
		m.HandleApplied(now, m.TakeActions().Outcomes[0])
	}
}

// FuzzMachineMessages gives a leader that holds and repairs chunks two arbitrary messages of a member. None may make it panic.
func FuzzMachineMessages(f *testing.F) {
	chain := buildChain(3, lane.MinEntryWeight)
	tip := chain[2].BuildTip(testBatch)
	for _, message := range []lane.Message{
		&lane.AckRequest{Tip: chain[0].BuildTip(testBatch)}, &lane.Ack{Tip: tip}, &lane.Open{Member: 1, Generation: 2, Batch: testBatch},
		&lane.Certified{Tip: tip, Signers: protocol.NewBitmap(4, 0, 1, 2)}, &lane.GetHeaders{ID: chain[0].ID}, &lane.NotFound{ID: tip.ID},
		&lane.Headers{Chain: []lane.Header{*chain[2], *chain[1]}}, &lane.Heartbeat{Batch: 1}, &lane.GetHeartbeat{Batch: 1},
		&lane.HeartbeatReport{Heartbeat: new(lane.Heartbeat)},
	} {
		f.Add(lane.EncodeMessage(message), lane.EncodeMessage(message))
	}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		m := newTestMachine(4)
		m.startOpening()
		storeChain(m, chain[:1])
		m.HandleBatch(0, Batch{Number: testBatch + 1, CutTime: 3 * repairDelay})
		m.HandleFinalBatch(0, testBatch-1, &lane.Cut{Tips: []lane.Certified{{Tip: tip}}})
		for index, encoded := range [][]byte{nil, first, second, nil} {
			now := time.Duration(index+1) * repairDelay
			if message, err := lane.DecodeMessage(encoded); err == nil {
				m.HandleMessage(now, 1, message)
			}
			m.HandleTimeout(now)
			actions := m.TakeActions()
			for _, job := range actions.Jobs {
				job.Run()
				m.HandleJob(now, job)
			}
			require.Greater(t, m.GetDeadline(), now)
			for _, proposal := range actions.Cuts {
				require.Equal(t, new(lane.Cut), proposal.Cut, "no input has a valid signature")
			}
		}
	})
}

// A process that starts late opens a generation that another already holds, and sends heartbeats until its stream shows that.
func TestHeartbeatsOfLosingProcessDoNotReplaceThoseOfHolder(t *testing.T) {
	witness, holder, loser := newTestMachine(4), newTestMachine(4), newTestMachine(4)
	holder.startOpening()
	loser.startOpening()
	for _, sender := range []*Machine{holder, loser} {
		sender.sendHeartbeats()
		job := sender.actions.Jobs[0]
		job.Run()
		sender.HandleJob(0, job)
		witness.HandleMessage(0, 1, sender.actions.Sends[0].Message)
	}
	standby, key := newTestMachine(4), holder.opener.chunkKey.GetPublicKey()
	state := standby.getAppliedLane(0)
	state.Generation, state.ChunkKey = holder.opener.generation, key
	report := witness.HandleMessage(0, 1, standby.TakeActions().Sends[0].Message).(*lane.HeartbeatReport)
	require.True(t, testKeys.VerifySignature(key, report.Heartbeat.BuildMessage(), report.Heartbeat.Signature))
}
