package broadcast

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/protocol"
)

const (
	maxMessageSize = 2 << 20
	period         = 500 * time.Millisecond
)

type sentFrame struct {
	sender, receiver protocol.MemberID
	body             []byte
}

// testNetwork holds each frame until a test delivers it.
type testNetwork struct {
	set       *protocol.MemberSet
	members   []*Broadcaster
	allowance int

	mutex                 sync.Mutex
	announcements, relays []sentFrame
	// messages holds those that each member has rebuilt.
	messages map[protocol.MemberID][][]byte
}

func newNetwork(memberCount int) *testNetwork {
	network := &testNetwork{set: &protocol.MemberSet{Number: 3}, allowance: maxMessageSize, messages: map[protocol.MemberID][][]byte{}}
	for id := range protocol.MemberID(memberCount) {
		network.set.Members = append(network.set.Members, protocol.Member{ID: id})
		appendFrame := func(frames *[]sentFrame, receiver protocol.MemberID, parts [][]byte) {
			network.mutex.Lock()
			defer network.mutex.Unlock()
			*frames = append(*frames, sentFrame{id, receiver, slices.Concat(parts...)})
		}
		network.members = append(network.members, New(Options{
			Member: id, MaxMessageSize: maxMessageSize, GetLatestMemberSet: func() *protocol.MemberSet { return network.set },
			FindMemberSet:    func(number uint32) *protocol.MemberSet { return map[uint32]*protocol.MemberSet{3: network.set}[number] },
			GetAllowance:     func(protocol.MemberID) (int, time.Duration) { return network.allowance, period },
			SendAnnouncement: func(member protocol.MemberID, parts [][]byte) { appendFrame(&network.announcements, member, parts) },
			BroadcastRelay:   func(parts [][]byte) { appendFrame(&network.relays, 0, parts) },
			HandleMessage: func(_ protocol.MemberID, message []byte) {
				network.mutex.Lock()
				defer network.mutex.Unlock()
				network.messages[id] = append(network.messages[id], message)
			},
		}))
	}
	return network
}

func startNetwork(t *testing.T, memberCount int) *testNetwork {
	network := newNetwork(memberCount)
	for _, member := range network.members {
		go member.RunRelay(t.Context())
	}
	return network
}

// relayMessage broadcasts message from member 0, and returns the announcement for member 1 and the relays of all other members.
func (network *testNetwork) relayMessage(t testing.TB, message []byte) (announcement []byte, relays []sentFrame) {
	network.members[0].BroadcastMessage(network.set, [][]byte{message[:len(message)/2], message[len(message)/2:]})
	for _, frame := range network.announcements[1:] {
		require.NoError(t, network.members[frame.receiver].HandleAnnouncement(0, frame.body))
	}
	for _, member := range network.members {
		member.sendRelays()
	}
	announcement, relays = network.announcements[0].body, network.relays
	network.announcements, network.relays = nil, nil
	return announcement, relays
}

func (network *testNetwork) listMessages(member protocol.MemberID) [][]byte {
	network.members[member].decoders.Wait()
	return network.messages[member]
}

func buildMessage(size int) []byte {
	message := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(message)
	return message
}

func TestMessageIsRebuiltAtThresholdDespiteAlteredShards(t *testing.T) {
	for _, memberCount := range []int{4, 31, 100, 300} {
		for _, announcementIndex := range []int{0, memberCount / 3, memberCount} {
			network, message := newNetwork(memberCount), buildMessage(40_001+announcementIndex)
			announcement, relays := network.relayMessage(t, message)
			rand.New(rand.NewPCG(1, 2)).Shuffle(len(relays), func(i, j int) { relays[i], relays[j] = relays[j], relays[i] })
			// With the receiver's own shard, the intact ones are one too few.
			receiver, intactCount := network.members[1], protocol.ComputeStorerThreshold(memberCount)-2
			for index, frame := range relays[1:] {
				if index == announcementIndex {
					require.NoError(t, receiver.HandleAnnouncement(0, announcement))
				}
				if index >= intactCount {
					frame.body[len(frame.body)-1]++
				}
				require.NoError(t, receiver.HandleRelay(frame.sender, slices.Concat(frame.body, frame.body)))
				require.NoError(t, receiver.HandleRelay(protocol.MemberID(memberCount), frame.body))
			}
			if announcementIndex == memberCount {
				require.NoError(t, receiver.HandleAnnouncement(0, announcement))
			}
			require.Empty(t, network.listMessages(1))
			require.NoError(t, receiver.HandleRelay(relays[0].sender, relays[0].body))
			require.NoError(t, receiver.HandleRelay(relays[0].sender, relays[0].body))
			require.Equal(t, [][]byte{message}, network.listMessages(1), "memberCount=%d", memberCount)
		}
	}
}

func TestOwnerBeyondTwiceItsAllowanceIsNotRelayed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := startNetwork(t, 4)
		network.allowance = 100_000
		announceMessage := func() error {
			network.members[0].BroadcastMessage(network.set, [][]byte{make([]byte, network.allowance)})
			return network.members[1].HandleAnnouncement(0, network.announcements[len(network.announcements)-3].body)
		}
		for range 3 {
			require.NoError(t, announceMessage())
		}
		require.ErrorContains(t, announceMessage(), "expected at most 200000")
		time.Sleep(period / 2)
		require.NoError(t, announceMessage())
		require.Error(t, announceMessage())
		time.Sleep(2 * retention)
		synctest.Wait()
		require.Empty(t, network.members[1].assemblies)
	})
}

func TestUnannouncedShardsOfFaultyOwnerDisplaceOnlyItsOwn(t *testing.T) {
	const memberCount, faultyOwner, shardSize = 300, 5, 4096
	network, message := newNetwork(memberCount), buildMessage(50_000)
	announcement, relays := network.relayMessage(t, message)
	receiver := network.members[1]
	relays = relays[:protocol.ComputeStorerThreshold(memberCount)-1]
	for _, frame := range relays {
		require.NoError(t, receiver.HandleRelay(frame.sender, frame.body))
	}
	for serial := range uint64(1000) {
		prefix := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64([]byte{0, 0, 0, faultyOwner}, serial), shardSize)
		require.NoError(t, receiver.HandleRelay(2, append(prefix, make([]byte, shardSize)...)))
	}
	require.InDelta(t, maxUnmatchedTotalSize/memberCount-shardSize, receiver.unmatched[2].size, shardSize)
	require.NoError(t, receiver.HandleAnnouncement(0, announcement))
	require.Equal(t, [][]byte{message}, network.listMessages(1))
	receiver.deleteExpired(time.Now().Add(time.Second))
	require.Zero(t, receiver.unmatched[2].size)
}

func FuzzFrames(f *testing.F) {
	announcement, relays := newNetwork(4).relayMessage(f, buildMessage(100))
	f.Add(announcement, relays[0].body, relays[1].body)
	f.Add(announcement[:20], bytes.Repeat([]byte{0xff}, 100), relays[1].body[:17])
	f.Fuzz(func(t *testing.T, announcement, earlyRelay, lateRelay []byte) {
		network := newNetwork(4)
		_ = network.members[1].HandleRelay(0, earlyRelay)
		err := network.members[1].HandleAnnouncement(0, announcement)
		_ = network.members[1].HandleRelay(2, lateRelay)
		if messages := network.listMessages(1); len(messages) > 0 {
			require.NoError(t, err)
			require.Len(t, messages[0], int(binary.BigEndian.Uint32(announcement[12:])))
		}
	})
}

// BenchmarkCode rebuilds each message from a random subset of its shards.
func BenchmarkCode(b *testing.B) {
	for _, memberCount := range []int{13, 31, 64, 100, 300, 1000} {
		for _, size := range []int{40 << 10, 256 << 10, 2 << 20} {
			code, parts := newCode(memberCount), [][]byte{buildMessage(size)}
			shards, _ := code.encodeParts(parts)
			b.Run(fmt.Sprintf("encode/members=%d/size=%d", memberCount, size), func(b *testing.B) {
				b.SetBytes(int64(size))
				for b.Loop() {
					code.encodeParts(parts)
				}
			})
			b.Run(fmt.Sprintf("decode/members=%d/size=%d", memberCount, size), func(b *testing.B) {
				b.SetBytes(int64(size))
				for b.Loop() {
					subset := make([][]byte, memberCount)
					for _, index := range rand.Perm(memberCount)[:code.dataCount] {
						subset[index] = shards[index]
					}
					code.decodeShards(subset, size)
				}
			})
		}
	}
}
