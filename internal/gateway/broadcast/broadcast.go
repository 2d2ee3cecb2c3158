// Package broadcast spreads a large message to all members, for an upload of n/t times its size by its owner and by each other member.
//
// The owner codes the message into n shards, of which any t rebuild it, and sends each member an announcement with that member's
// shard and the hashes of all. Each member relays its shard to all others. With at most n-t faulty or silent relays, every
// honest member rebuilds the message of an honest owner. Members may rebuild different bytes for a faulty owner, so the
// message must authenticate itself. Nothing is repeated: the owner broadcasts again, or members repair what they lack.
//
//	Announcement = serial u64 || member_set_number u32 || size u32 || n × hash bytes[16] || shard
//	Relay        = any number of (owner u32 || serial u64 || length u32 || shard)
package broadcast

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"sync"
	"time"

	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/protocol"
)

const (
	announcementPrefixSize = 8 + 4 + 4
	relayPrefixSize        = 4 + 8 + 4
	// The least time between two groups of relayed shards, each of which costs a frame for every member, grows from
	// minRelayInterval to maxRelayInterval at largeMemberCount. See journal/decisions/lanes-on-sockets.md.
	minRelayInterval = 25 * time.Millisecond
	maxRelayInterval = 250 * time.Millisecond
	largeMemberCount = 300
	// relayFrameSize is the size from which a relay frame takes no further shard.
	relayFrameSize = 256 << 10
	// retention is the time for which the shards of a message wait for the others.
	retention = 3 * time.Second
)

// Options configures a [Broadcaster].
type Options struct {
	Member protocol.MemberID
	// MaxMessageSize is in bytes.
	MaxMessageSize int
	// FindMemberSet returns nil unless the member set with the given number is current.
	FindMemberSet      func(number uint32) *protocol.MemberSet
	GetLatestMemberSet func() *protocol.MemberSet
	// GetAllowance returns the bytes that an honest owner broadcasts at most in one period.
	GetAllowance func(owner protocol.MemberID) (size int, period time.Duration)
	// SendAnnouncement and BroadcastRelay queue a frame with the concatenated parts, for one member and for all others.
	SendAnnouncement func(member protocol.MemberID, parts [][]byte)
	BroadcastRelay   func(parts [][]byte)
	// HandleMessage owns message. It runs in a goroutine of its own.
	HandleMessage func(owner protocol.MemberID, message []byte)
}

// messageKey has a random serial, so that each broadcast is independent, also of those before a restart.
type messageKey struct {
	owner  protocol.MemberID
	serial uint64
}

type relayedShard struct {
	messageKey
	data []byte
}

// Broadcaster is safe for concurrent use.
type Broadcaster struct {
	options   Options
	hasRelays chan struct{}
	decoders  sync.WaitGroup

	mutex      sync.Mutex
	assemblies map[messageKey]*assembly
	// unmatched holds the shards of each relay that have overtaken their announcements.
	unmatched map[protocol.MemberID]*unmatchedShards
	usages    map[protocol.MemberID]usage
	relays    []relayedShard
	isStopped bool
}

// New returns a broadcaster, which relays nothing until RunRelay.
func New(options Options) *Broadcaster {
	return &Broadcaster{
		options: options, hasRelays: make(chan struct{}, 1), assemblies: map[messageKey]*assembly{},
		unmatched: map[protocol.MemberID]*unmatchedShards{}, usages: map[protocol.MemberID]usage{},
	}
}

// ComputeMaxFrameSize bounds an announcement and a relay frame, in bytes, for any member set.
func ComputeMaxFrameSize(maxMessageSize int) int {
	return relayFrameSize + announcementPrefixSize + shardHashSize*protocol.MaxMemberCount + maxMessageSize + shardAlignment
}

// BroadcastMessage sends the concatenation of parts to the other members of set.
func (broadcaster *Broadcaster) BroadcastMessage(set *protocol.MemberSet, parts [][]byte) {
	key := messageKey{broadcaster.options.Member, rand.Uint64()}
	shards, size := newCode(len(set.Members)).encodeParts(parts)
	prefix := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, key.serial), set.Number)
	prefix = binary.BigEndian.AppendUint32(prefix, uint32(size))
	for _, shard := range shards {
		hash := hashShard(shard)
		prefix = append(prefix, hash[:]...)
	}
	for index, shard := range shards {
		if member := set.Members[index].ID; member != key.owner {
			broadcaster.options.SendAnnouncement(member, [][]byte{prefix, shard})
		} else {
			broadcaster.queueRelay(relayedShard{key, shard})
		}
	}
}

func (broadcaster *Broadcaster) queueRelay(shard relayedShard) {
	broadcaster.mutex.Lock()
	defer broadcaster.mutex.Unlock()
	broadcaster.relays = append(broadcaster.relays, shard)
	channels.SendSignal(broadcaster.hasRelays)
}

// RunRelay sends the member's shards and frees expired ones until ctx ends. No call of HandleMessage outlasts it.
func (broadcaster *Broadcaster) RunRelay(ctx context.Context) {
	expiries := time.NewTicker(retention / 4)
	defer expiries.Stop()
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case now := <-expiries.C:
			broadcaster.deleteExpired(now.Add(-retention))
		case <-broadcaster.hasRelays:
			broadcaster.sendRelays()
			channels.WaitForDelay(ctx, computeRelayInterval(len(broadcaster.options.GetLatestMemberSet().Members)))
		}
	}
	broadcaster.mutex.Lock()
	broadcaster.isStopped = true
	broadcaster.mutex.Unlock()
	broadcaster.decoders.Wait()
}

// computeRelayInterval is quadratic, because the other frames of a slot also take more of a gateway's time in a larger set.
func computeRelayInterval(memberCount int) time.Duration {
	share := min(1, float64(memberCount)/largeMemberCount)
	return max(minRelayInterval, time.Duration(share*share*float64(maxRelayInterval)))
}

func (broadcaster *Broadcaster) sendRelays() {
	broadcaster.mutex.Lock()
	relays := broadcaster.relays
	broadcaster.relays = nil
	broadcaster.mutex.Unlock()
	var parts [][]byte
	var size int
	for index, shard := range relays {
		prefix := binary.BigEndian.AppendUint32(make([]byte, 0, relayPrefixSize), uint32(shard.owner))
		prefix = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(prefix, shard.serial), uint32(len(shard.data)))
		parts, size = append(parts, prefix, shard.data), size+len(prefix)+len(shard.data)
		if size >= relayFrameSize || index == len(relays)-1 {
			broadcaster.options.BroadcastRelay(parts)
			parts, size = nil, 0
		}
	}
}
