package lanedriver

import (
	"encoding/binary"
	"fmt"
	"maps"
	"sync"

	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/gateway/erasure"
	"laketon.example/laketon/internal/gateway/lane"
	"laketon.example/laketon/internal/gateway/stream"
	"laketon.example/laketon/internal/protocol"
)

// retainedCutCount is the number of batches before the latest one whose cuts stay in memory.
const retainedCutCount = 16

// cutTable holds what the gateway has received about the cuts of recent batches. It is safe for concurrent use.
type cutTable struct {
	mutex   sync.Mutex
	byBatch map[uint64]*batchCuts
}

// batchCuts has several candidates only if the leader or relays lie.
type batchCuts struct {
	candidates map[protocol.Hash]*candidate
	// relays lists the members whose one shard has arrived, and signers those whose one signature has.
	relays, signers map[protocol.MemberID]bool
	hasLeaderFrame  bool
	// signatures is nil unless this gateway leads the batch.
	signatures chan memberSignature
}

type memberSignature struct {
	member protocol.MemberID
	share  protocol.VoteShare
}

type candidate struct {
	shards []erasure.Shard
	// content is set before isRebuilt is closed.
	content   *stream.Content
	isRebuilt chan struct{}
	// verdict receives the machine's check of the cut.
	verdict chan error
}

// getBatch requires that the caller holds mutex.
func (table *cutTable) getBatch(number uint64) *batchCuts {
	if table.byBatch[number] == nil {
		table.byBatch[number] = &batchCuts{
			candidates: map[protocol.Hash]*candidate{}, relays: map[protocol.MemberID]bool{}, signers: map[protocol.MemberID]bool{},
		}
	}
	return table.byBatch[number]
}

func (table *cutTable) deleteBefore(firstNumber uint64) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	maps.DeleteFunc(table.byBatch, func(number uint64, _ *batchCuts) bool { return number < firstNumber })
}

// admitFrame returns true for the first frame of the leader, or for the first relayed shard of sender.
func (table *cutTable) admitFrame(number uint64, sender protocol.MemberID, isRelayed bool) (isFirst bool) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	cuts := table.getBatch(number)
	if isRelayed {
		isFirst, cuts.relays[sender] = !cuts.relays[sender], true
	} else {
		isFirst, cuts.hasLeaderFrame = !cuts.hasLeaderFrame, true
	}
	return isFirst
}

func (table *cutTable) getCandidate(number uint64, digest protocol.Hash) *candidate {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	candidates := table.getBatch(number).candidates
	if candidates[digest] == nil {
		candidates[digest] = &candidate{isRebuilt: make(chan struct{}), verdict: make(chan error, 1)}
	}
	return candidates[digest]
}

// addShard adds a verified shard of a further member. It returns the shards once there are dataCount, and otherwise nil.
func (table *cutTable) addShard(target *candidate, shard erasure.Shard, dataCount int) []erasure.Shard {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if len(target.shards) == dataCount {
		return nil
	}
	target.shards = append(target.shards, shard)
	if len(target.shards) < dataCount {
		return nil
	}
	return target.shards
}

func (table *cutTable) setContent(target *candidate, content *stream.Content) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if target.content == nil {
		target.content = content
		close(target.isRebuilt)
	}
}

// findContent returns the well-formed cut with digest, or nil.
func (table *cutTable) findContent(number uint64, digest protocol.Hash) *stream.Content {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if cuts := table.byBatch[number]; cuts != nil {
		if found := cuts.candidates[digest]; found != nil && found.content != nil && found.content.Cut != nil {
			return found.content
		}
	}
	return nil
}

func (table *cutTable) deliverVerdict(number uint64, cut *lane.Cut, verdict error) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	for _, checked := range table.getBatch(number).candidates {
		if checked.content != nil && checked.content.Cut == cut {
			channels.TrySend(checked.verdict, verdict)
		}
	}
}

// expectSignatures returns the queue of the storers' signatures of a batch that this gateway leads.
func (table *cutTable) expectSignatures(number uint64, memberCount int) <-chan memberSignature {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	cuts := table.getBatch(number)
	cuts.signatures = make(chan memberSignature, memberCount)
	return cuts.signatures
}

// deliverSignature takes the body of a FrameCutSignature.
func (table *cutTable) deliverSignature(sender protocol.MemberID, body []byte) error {
	if expected := 8 + len(protocol.VoteShare{}); len(body) != expected {
		return fmt.Errorf("%w: signature has %d bytes, expected %d", protocol.ErrMalformed, len(body), expected)
	}
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if cuts := table.byBatch[binary.BigEndian.Uint64(body)]; cuts != nil && !cuts.signers[sender] {
		cuts.signers[sender] = channels.TrySend(cuts.signatures, memberSignature{sender, protocol.VoteShare(body[8:])})
	}
	return nil
}
