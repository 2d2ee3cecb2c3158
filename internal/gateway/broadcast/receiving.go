package broadcast

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"time"

	"laketon.example/laketon/internal/protocol"
)

const (
	// allowanceFactor covers the differences between the members' views of an owner's allowance, and its repeated broadcasts.
	allowanceFactor = 2
	// minChargedSize bounds the number of an owner's assemblies by its allowance.
	minChargedSize = 16 << 10
	// maxUnmatchedTotalSize is shared equally by the relays.
	maxUnmatchedTotalSize = 256 << 20
	// unmatchedOverhead is the memory of an unmatched shard beyond its data, in bytes.
	unmatchedOverhead = 256
)

// assembly collects the shards of one announced message.
type assembly struct {
	set         *protocol.MemberSet
	size        int
	hashes      []byte
	announcedAt time.Time
	// shards is nil once the message is complete. The assembly then only discards the remaining shards.
	shards     [][]byte
	shardCount int
}

// usage is the size of an owner's recent messages, which drains at its allowed rate.
type usage struct {
	size      float64
	updatedAt time.Time
}

// HandleAnnouncement relays the member's shard of a message of owner, unless that has exceeded its allowance. It retains body.
func (broadcaster *Broadcaster) HandleAnnouncement(owner protocol.MemberID, body []byte) error {
	if len(body) < announcementPrefixSize {
		return fmt.Errorf("%w: announcement has %d bytes, expected at least %d", protocol.ErrMalformed, len(body), announcementPrefixSize)
	}
	key, setNumber := messageKey{owner, binary.BigEndian.Uint64(body)}, binary.BigEndian.Uint32(body[8:])
	size, set := int64(binary.BigEndian.Uint32(body[12:])), broadcaster.options.FindMemberSet(setNumber)
	if set == nil || set.FindMember(owner) == nil || set.FindMember(broadcaster.options.Member) == nil {
		return fmt.Errorf("announcement has member_set_number=%d, expected a current set with owner=%d and this member", setNumber, owner)
	} else if maxSize := broadcaster.options.MaxMessageSize; size > int64(maxSize) {
		return fmt.Errorf("%w: announcement has size=%d, expected at most %d", protocol.ErrMalformed, size, maxSize)
	}
	shardOffset := announcementPrefixSize + shardHashSize*len(set.Members)
	if expected := shardOffset + newCode(len(set.Members)).computeShardSize(int(size)); len(body) != expected {
		return fmt.Errorf("%w: announcement has %d bytes, expected %d for size=%d", protocol.ErrMalformed, len(body), expected, size)
	}
	added := &assembly{
		set: set, size: int(size), hashes: bytes.Clone(body[announcementPrefixSize:shardOffset]),
		announcedAt: time.Now(), shards: make([][]byte, len(set.Members)),
	}
	earlyShards, err := broadcaster.addAssembly(key, added)
	if err != nil {
		return err
	}
	own := relayedShard{key, body[shardOffset:]}
	broadcaster.queueRelay(own)
	broadcaster.addShard(broadcaster.options.Member, own)
	for relay, data := range earlyShards {
		broadcaster.addShard(relay, relayedShard{key, data})
	}
	return nil
}

// addAssembly returns the shards that each relay has sent for key before.
func (broadcaster *Broadcaster) addAssembly(key messageKey, added *assembly) (earlyShards map[protocol.MemberID][]byte, err error) {
	allowance, period := broadcaster.options.GetAllowance(key.owner)
	limit := float64(allowanceFactor * max(allowance, minChargedSize))
	broadcaster.mutex.Lock()
	defer broadcaster.mutex.Unlock()
	used := broadcaster.usages[key.owner]
	usedSize := max(0, used.size-limit*added.announcedAt.Sub(used.updatedAt).Seconds()/period.Seconds())
	if usedSize > limit {
		return nil, fmt.Errorf("owner=%d has recently announced %.0f bytes, expected at most %.0f", key.owner, usedSize, limit)
	} else if broadcaster.assemblies[key] != nil {
		return nil, fmt.Errorf("%w: owner=%d has repeated serial=%d", protocol.ErrMalformed, key.owner, key.serial)
	}
	broadcaster.usages[key.owner] = usage{usedSize + float64(max(added.size, minChargedSize)), added.announcedAt}
	broadcaster.assemblies[key], earlyShards = added, map[protocol.MemberID][]byte{}
	for relay, unmatched := range broadcaster.unmatched {
		if data := unmatched.removeShard(key); data != nil {
			earlyShards[relay] = data
		}
	}
	return earlyShards, nil
}

// HandleRelay adds the shards in a relay frame of sender. It does not retain body.
func (broadcaster *Broadcaster) HandleRelay(sender protocol.MemberID, body []byte) error {
	for len(body) > 0 {
		if len(body) < relayPrefixSize {
			return fmt.Errorf("%w: relay ends with %d bytes, expected at least %d", protocol.ErrMalformed, len(body), relayPrefixSize)
		}
		key := messageKey{protocol.MemberID(binary.BigEndian.Uint32(body)), binary.BigEndian.Uint64(body[4:])}
		length, rest := int64(binary.BigEndian.Uint32(body[12:])), body[relayPrefixSize:]
		if length < shardAlignment || length > int64(len(rest)) {
			return fmt.Errorf("%w: shard has length=%d, expected %d to %d", protocol.ErrMalformed, length, shardAlignment, len(rest))
		}
		if key.owner != broadcaster.options.Member {
			broadcaster.addShard(sender, relayedShard{key, rest[:length]})
		}
		body = rest[length:]
	}
	return nil
}

// addShard copies the data of shard, so that a small one cannot retain a large frame. It hashes outside the lock.
func (broadcaster *Broadcaster) addShard(relay protocol.MemberID, shard relayedShard) {
	target, index := broadcaster.findAssembly(relay, shard)
	if target == nil || hashShard(shard.data) != shardHash(target.hashes[index*shardHashSize:]) {
		return
	}
	data, code := bytes.Clone(shard.data), newCode(len(target.set.Members))
	broadcaster.mutex.Lock()
	defer broadcaster.mutex.Unlock()
	if target.shards == nil || target.shards[index] != nil || broadcaster.isStopped {
		return
	}
	target.shards[index] = data
	target.shardCount++
	if shards := target.shards; target.shardCount == code.dataCount {
		target.shards = nil
		broadcaster.decoders.Go(func() { broadcaster.options.HandleMessage(shard.owner, code.decodeShards(shards, target.size)) })
	}
}

// findAssembly returns the assembly that needs shard, with its index, or nil. It keeps a shard whose message is not announced.
func (broadcaster *Broadcaster) findAssembly(relay protocol.MemberID, shard relayedShard) (*assembly, int) {
	broadcaster.mutex.Lock()
	defer broadcaster.mutex.Unlock()
	target := broadcaster.assemblies[shard.messageKey]
	if target == nil {
		if broadcaster.unmatched[relay] == nil {
			broadcaster.unmatched[relay] = &unmatchedShards{byOwner: map[protocol.MemberID]*ownerShards{}}
		}
		if set := broadcaster.options.GetLatestMemberSet(); set.FindMember(shard.owner) != nil {
			broadcaster.unmatched[relay].addShard(shard, maxUnmatchedTotalSize/len(set.Members))
		}
		return nil, 0
	}
	index, isMember := target.set.FindIndex(relay)
	hasSize := len(shard.data) == newCode(len(target.set.Members)).computeShardSize(target.size)
	if !isMember || !hasSize || target.shards == nil || target.shards[index] != nil {
		return nil, 0
	}
	return target, index
}

func (broadcaster *Broadcaster) deleteExpired(minTime time.Time) {
	broadcaster.mutex.Lock()
	defer broadcaster.mutex.Unlock()
	maps.DeleteFunc(broadcaster.assemblies, func(_ messageKey, held *assembly) bool { return held.announcedAt.Before(minTime) })
	for _, unmatched := range broadcaster.unmatched {
		for owner, held := range unmatched.byOwner {
			for len(held.shards) > 0 && held.shards[0].receivedAt.Before(minTime) {
				unmatched.removeAtIndex(owner, 0)
			}
		}
	}
}

// unmatchedShards holds the shards of one relay. It evicts from the owner with the most bytes,
// so that faulty owners that withhold their announcements do not displace honest ones at an honest relay.
type unmatchedShards struct {
	byOwner map[protocol.MemberID]*ownerShards
	size    int
}

type ownerShards struct {
	// shards is in the order of arrival.
	shards []unmatchedShard
	size   int
}

type unmatchedShard struct {
	serial     uint64
	data       []byte
	receivedAt time.Time
}

func (unmatched *unmatchedShards) addShard(shard relayedShard, maxSize int) {
	if unmatched.byOwner[shard.owner] == nil {
		unmatched.byOwner[shard.owner] = new(ownerShards)
	}
	held := unmatched.byOwner[shard.owner]
	held.shards = append(held.shards, unmatchedShard{shard.serial, bytes.Clone(shard.data), time.Now()})
	held.size += len(shard.data) + unmatchedOverhead
	unmatched.size += len(shard.data) + unmatchedOverhead
	for unmatched.size > maxSize {
		largest, largestSize := shard.owner, 0
		for owner, other := range unmatched.byOwner {
			if other.size > largestSize {
				largest, largestSize = owner, other.size
			}
		}
		unmatched.removeAtIndex(largest, 0)
	}
}

// removeShard returns the data of key, or nil.
func (unmatched *unmatchedShards) removeShard(key messageKey) []byte {
	held := unmatched.byOwner[key.owner]
	if held == nil {
		return nil
	}
	index := slices.IndexFunc(held.shards, func(shard unmatchedShard) bool { return shard.serial == key.serial })
	if index < 0 {
		return nil
	}
	return unmatched.removeAtIndex(key.owner, index)
}

func (unmatched *unmatchedShards) removeAtIndex(owner protocol.MemberID, index int) []byte {
	held := unmatched.byOwner[owner]
	data := held.shards[index].data
	// Moving the first element to index takes constant time, and delays its expiry at most until that of a later shard.
	held.shards[index] = held.shards[0]
	held.shards[0] = unmatchedShard{}
	held.shards = held.shards[1:]
	held.size -= len(data) + unmatchedOverhead
	unmatched.size -= len(data) + unmatchedOverhead
	if len(held.shards) == 0 {
		delete(unmatched.byOwner, owner)
	}
	return data
}
