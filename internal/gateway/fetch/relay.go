package fetch

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/gateway/chain"
	"laketon.example/laketon/internal/gateway/entry"
	"laketon.example/laketon/internal/gateway/erasure"
	"laketon.example/laketon/internal/gateway/peer"
	"laketon.example/laketon/internal/protocol"
)

// In a large network, the requests for the shards of a small batch cost far more than their bytes.
// One member of each group, its relay, then rebuilds the batch for the others. See journal/decisions/gateway-process.md.
const (
	minRelayDataShardCount = 16
	minRelayGroupSize      = 4
	maxRelayGroupSize      = 16
	// maxRelayUploadSize bounds the content that a relay sends for one batch, in bytes.
	maxRelayUploadSize = 4 << 20
	// relayLatencyCount is the number of consecutive slow relays that suggests an overload, and not a faulty relay.
	relayLatencyCount = 3
	// bodyRequestCount is the number of members, with the reader itself, that a lagging reader asks for a whole batch before it requests shards.
	bodyRequestCount = 4
)

// relayLatencies holds the durations of the last requests to relays. It is safe for concurrent use.
type relayLatencies struct {
	mutex  sync.Mutex
	recent [relayLatencyCount]time.Duration
}

func (latencies *relayLatencies) recordLatency(latency time.Duration) {
	latencies.mutex.Lock()
	defer latencies.mutex.Unlock()
	copy(latencies.recent[1:], latencies.recent[:])
	latencies.recent[0] = latency
}

// computeTimeout returns one period, or more while all relays are slow. Requests for shards would then multiply the overload.
func (latencies *relayLatencies) computeTimeout(batch *chain.Batch) time.Duration {
	latencies.mutex.Lock()
	defer latencies.mutex.Unlock()
	return min(max(batch.Parameters.GetPeriod(), 4*slices.Min(latencies.recent[:])), batch.GetRequestTimeout())
}

func (fetcher *Fetcher) usesRelays(batch *chain.Batch) bool {
	return batch.Code.DataCount >= minRelayDataShardCount || fetcher.alwaysRelays
}

func (fetcher *Fetcher) computeGroupSize(batch *chain.Batch, contentSize uint32) int {
	if groupSize := min(maxRelayGroupSize, maxRelayUploadSize/max(1, int(contentSize))); fetcher.usesRelays(batch) && groupSize >= minRelayGroupSize {
		return groupSize
	}
	return 1
}

func (fetcher *Fetcher) isRelayOfGroup(held *prefetch) bool {
	contentSize := held.descriptor.ContentSize
	return fetcher.computeGroupSize(held.batch, contentSize) > 1 && fetcher.findRelay(held.batch, contentSize, fetcher.Member) == fetcher.Member
}

// findRelay returns the member that rebuilds batch for reader, which may be reader itself. The groups shift with each batch.
func (fetcher *Fetcher) findRelay(batch *chain.Batch, contentSize uint32, reader protocol.MemberID) protocol.MemberID {
	set, groupSize := batch.Verifier.MemberSet, fetcher.computeGroupSize(batch, contentSize)
	index, isMember := set.FindIndex(reader)
	if !isMember {
		return reader
	}
	memberCount := len(set.Members)
	indexInGroup := (index + int(batch.Number%uint64(memberCount))) % memberCount % groupSize
	return set.Members[(index-indexInGroup+memberCount)%memberCount].ID
}

// fetchFromRelay returns nil if relay has not supplied batch in time.
func (fetcher *Fetcher) fetchFromRelay(ctx context.Context, relay protocol.MemberID, batch *chain.Batch, descriptor *entry.Descriptor) *erasure.Body {
	ctx, cancel := context.WithTimeout(ctx, fetcher.relayLatencies.computeTimeout(batch))
	defer cancel()
	startTime := time.Now()
	encoded, err := fetcher.Peers.CallMember(ctx, relay, peer.GetContent, batch.Number, nil, int(descriptor.ContentSize))
	fetcher.relayLatencies.recordLatency(time.Since(startTime))
	body := &erasure.Body{Descriptor: *descriptor, Content: encoded}
	if err == nil {
		err = batch.Code.VerifyBody(body, descriptor.ComputeDigest())
	}
	if err != nil {
		fetcher.Logger.Debug("relay did not supply the batch", "batch", batch.Number, "relay", relay, "error", err)
		return nil
	}
	return body
}

// fetchFromFastest returns a final batch from one of the fastest peers, or nil if none of those has applied it.
func (fetcher *Fetcher) fetchFromFastest(ctx context.Context, batch *chain.Batch, digest protocol.Hash) *erasure.Body {
	timeout := batch.GetRequestTimeout()
	body, _ := query[*erasure.Body]{
		set: batch.Verifier.MemberSet, route: peer.GetBatch, batch: batch.Number, answerCount: 1, maxRequestCount: bodyRequestCount,
		maxAnswerSize: batch.GetMaxBodySize(), hedgeDelay: timeout / batchHedgeDivisor, timeout: timeout / 2,
		verifyAnswer: newAnswerDecoder(func(body *erasure.Body) error { return batch.Code.VerifyBody(body, digest) }),
	}.collectAnswer(ctx, fetcher)
	return body
}

// ServeContent returns the content of a batch whose prefetch has started, once to each member whose relay this gateway is.
func (fetcher *Fetcher) ServeContent(ctx context.Context, request *peer.Request) ([]byte, error) {
	started := fetcher.findPrefetch(request.Batch)
	if started == nil || fetcher.findRelay(started.batch, started.descriptor.ContentSize, request.Sender) != fetcher.Member {
		return nil, fmt.Errorf("this gateway does not relay batch=%d to member=%d", request.Batch, request.Sender)
	} else if _, isRepeated := started.servedMembers.LoadOrStore(request.Sender, true); isRepeated {
		return nil, errors.New("content was already requested")
	} else if !channels.WaitForSignal(ctx, started.done) || started.content == nil {
		return nil, errors.New("too few shards have arrived")
	}
	return started.content.Body.Content, nil
}
