// Package fetch gets the content of a batch from peers, and verifies it against the sealed digest.
package fetch

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/gateway/chain"
	"laketon.example/laketon/internal/gateway/core"
	"laketon.example/laketon/internal/gateway/entry"
	"laketon.example/laketon/internal/gateway/erasure"
	"laketon.example/laketon/internal/gateway/lane"
	"laketon.example/laketon/internal/gateway/peer"
	"laketon.example/laketon/internal/gateway/store"
	"laketon.example/laketon/internal/gateway/stream"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

// A timeout divided by these gives the hedge delays: 156 and 625 ms at first.
const (
	shardHedgeDivisor = 32
	batchHedgeDivisor = 8
)

var maxSealedStateSize = 1024 + protocol.MaxMemberCount*(len(codec.Encode(new(entry.Cursor)))+len(codec.Encode(new(lane.Lane))))

// prefetch is an attempt that began before its batch was final. content is set, or stays nil, before done is closed.
type prefetch struct {
	batch         *chain.Batch
	descriptor    *entry.Descriptor
	content       *stream.Content
	done          chan struct{}
	servedMembers sync.Map
}

// Fetcher is safe for concurrent use.
type Fetcher struct {
	*core.Services
	// SkipsPrunedBatches lets the reports of more than f members prove that a batch is pruned. It is set before the first request.
	SkipsPrunedBatches bool

	startTime    time.Time
	history      linkedHistory
	alwaysRelays bool
	latencies    latencyTable
	// medianShardLatency is the time.Duration in which the last batch got half of its shards.
	medianShardLatency atomic.Int64
	relayLatencies     relayLatencies
	transfers          transferTable

	mutex      sync.Mutex
	prefetches map[uint64]*prefetch
}

// NewFetcher returns a fetcher that knows no latencies. alwaysRelays lets a test use relays in a small network.
func NewFetcher(services *core.Services, alwaysRelays bool) *Fetcher {
	return &Fetcher{
		Services: services, alwaysRelays: alwaysRelays, startTime: time.Now(), history: newLinkedHistory(),
		latencies: latencyTable{samples: map[protocol.MemberID]latencySample{}}, prefetches: map[uint64]*prefetch{},
	}
}

// StartPrefetch rebuilds an open batch in the background, so that it can be applied as soon as it is final.
func (fetcher *Fetcher) StartPrefetch(batch *chain.Batch, descriptor *entry.Descriptor) {
	fetcher.mutex.Lock()
	defer fetcher.mutex.Unlock()
	if fetcher.prefetches[batch.Number] != nil {
		return
	}
	maps.DeleteFunc(fetcher.prefetches, func(number uint64, held *prefetch) bool {
		if fetcher.isRelayOfGroup(held) {
			number += store.ShardRetention // Members of the group may lag.
		}
		return number <= fetcher.Batches.GetAppliedBatch()
	})
	started := &prefetch{batch: batch, descriptor: descriptor, done: make(chan struct{})}
	fetcher.prefetches[batch.Number] = started
	// A void batch is applied without its content.
	ctx, cancel := context.WithCancel(fetcher.Lifetime)
	fetcher.Goroutines.Go(func() {
		defer cancel()
		_ = fetcher.Batches.WaitForBatch(ctx, batch.Number)
	})
	fetcher.Goroutines.Go(func() {
		defer close(started.done)
		defer cancel()
		if body := fetcher.prefetchBody(ctx, batch, descriptor); body != nil {
			started.content = stream.CheckContent(batch.Verifier, body)
		}
	})
}

func (fetcher *Fetcher) prefetchBody(ctx context.Context, batch *chain.Batch, descriptor *entry.Descriptor) (body *erasure.Body) {
	digest := descriptor.ComputeDigest()
	if empty := (&erasure.Body{Descriptor: *descriptor}); descriptor.ContentSize == 0 && batch.Code.VerifyBody(empty, digest) == nil {
		return empty
	}
	if relay := fetcher.findRelay(batch, descriptor.ContentSize, fetcher.Member); relay != fetcher.Member {
		body = fetcher.fetchFromRelay(ctx, relay, batch, descriptor)
	}
	if body == nil && ctx.Err() == nil {
		body, _ = fetcher.fetchShards(ctx, batch, digest, batch.GetRequestTimeout()) // FetchContent tries again if the batch is sealed.
	}
	return body
}

func (fetcher *Fetcher) findPrefetch(number uint64) *prefetch {
	fetcher.mutex.Lock()
	defer fetcher.mutex.Unlock()
	return fetcher.prefetches[number]
}

// FindPrefetchedBody returns the body of a batch that is not yet applied, or nil. It may not be the sealed one.
func (fetcher *Fetcher) FindPrefetchedBody(number uint64) *erasure.Body {
	if started := fetcher.findPrefetch(number); started != nil {
		select {
		case <-started.done:
			if started.content != nil {
				return started.content.Body
			}
		default:
		}
	}
	return nil
}

// FetchContent makes one attempt to get batch, which is sealed with digest. timeout applies to each request.
// The error is a *peer.PrunedError if every peer has pruned the batch.
func (fetcher *Fetcher) FetchContent(ctx context.Context, batch *chain.Batch, digest protocol.Hash, timeout time.Duration) (*stream.Content, error) {
	started := fetcher.findPrefetch(batch.Number)
	if started != nil && started.descriptor.ComputeDigest() == digest && channels.WaitForSignal(ctx, started.done) && started.content != nil {
		return started.content, nil
	}
	sources := []func() (*erasure.Body, error){
		func() (*erasure.Body, error) { return fetcher.fetchShards(ctx, batch, digest, timeout) },
		func() (*erasure.Body, error) { return fetcher.fetchBody(ctx, batch, digest, timeout) },
	}
	if latestNumber := fetcher.Chain.GetLatestNumber(); batch.Number+store.ShardRetention <= latestNumber {
		slices.Reverse(sources)
	} else if fetcher.usesRelays(batch) && batch.GetRecordingBatch() < latestNumber {
		if body := fetcher.fetchFromFastest(ctx, batch, digest); body != nil {
			return stream.CheckContent(batch.Verifier, body), nil
		}
	}
	var failures error
	for _, fetchBody := range sources {
		body, err := fetchBody()
		if err == nil {
			return stream.CheckContent(batch.Verifier, body), nil
		}
		failures = errors.Join(failures, err)
	}
	return nil, failures
}

func (fetcher *Fetcher) fetchShards(ctx context.Context, batch *chain.Batch, digest protocol.Hash, timeout time.Duration) (*erasure.Body, error) {
	// Hedging at a fixed delay would triple the requests exactly when all gateways are overloaded.
	hedgeDelay := min(max(timeout/shardHedgeDivisor, 2*time.Duration(fetcher.medianShardLatency.Load())), timeout/batchHedgeDivisor)
	answers, err := query[*erasure.DescribedShard]{
		set: batch.Verifier.MemberSet, route: peer.GetShard, batch: batch.Number, answerCount: batch.Code.DataCount,
		maxAnswerSize: batch.GetMaxShardMessageSize(), hedgeDelay: hedgeDelay, timeout: timeout, medianLatency: &fetcher.medianShardLatency,
		verifyAnswer: func(sender protocol.MemberID, encoded []byte) (*erasure.DescribedShard, error) {
			described, err := batch.DecodeShard(encoded, sender)
			if err == nil && described.Descriptor.ComputeDigest() != digest {
				return nil, fmt.Errorf("shard has digest=%s, expected %s", described.Descriptor.ComputeDigest(), digest)
			}
			return described, err
		},
	}.collectAnswers(ctx, fetcher)
	if err != nil {
		return nil, err
	}
	shards := make([]erasure.Shard, len(answers))
	for index, answer := range answers {
		shards[index] = answer.Shard
	}
	return batch.Code.BuildBody(&answers[0].Descriptor, shards), nil
}

func (fetcher *Fetcher) fetchBody(ctx context.Context, batch *chain.Batch, digest protocol.Hash, timeout time.Duration) (*erasure.Body, error) {
	return fetchFromAny(ctx, fetcher, peer.GetBatch, batch.Number, batch.GetMaxBodySize(), timeout, func(body *erasure.Body) error { return batch.Code.VerifyBody(body, digest) })
}

// FetchState is like FetchContent for the state in the descriptor of batch.
func (fetcher *Fetcher) FetchState(ctx context.Context, batch *chain.Batch, digest protocol.Hash) (*stream.State, error) {
	sealed, err := fetchFromAny(ctx, fetcher, peer.GetState, batch.Number, maxSealedStateSize, batch.GetRequestTimeout(), func(sealed *stream.SealedState) error {
		if sealed.Descriptor.ComputeDigest() != digest || !sealed.State.MatchesDescriptor(&sealed.Descriptor) || sealed.State.Batch != batch.GetStateBatch() {
			return fmt.Errorf("state does not match digest=%s", digest)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return &sealed.State, nil
}

// fetchFromAny returns the first answer that passes verifyAnswer.
func fetchFromAny[Answer any, Pointer codec.Pointer[Answer]](
	ctx context.Context, fetcher *Fetcher, route peer.Route, batch uint64, maxSize int, timeout time.Duration, verifyAnswer func(Pointer) error,
) (Pointer, error) {
	return newAnyQuery(fetcher, route, batch, maxSize, timeout, verifyAnswer).collectAnswer(ctx, fetcher)
}

// newAnyQuery is newMemberQuery for an answer that has a canonical encoding.
func newAnyQuery[Answer any, Pointer codec.Pointer[Answer]](
	fetcher *Fetcher, route peer.Route, batch uint64, maxSize int, timeout time.Duration, verifyAnswer func(Pointer) error,
) query[Pointer] {
	created := newMemberQuery[Pointer](fetcher, route, batch, maxSize, timeout)
	created.verifyAnswer = newAnswerDecoder(verifyAnswer)
	return created
}

// newMemberQuery returns a query of the present members, and then of those that have left since batch, which may be its only holders.
func newMemberQuery[Answer any](fetcher *Fetcher, route peer.Route, batch uint64, maxSize int, timeout time.Duration) query[Answer] {
	trust := fetcher.Chain.Node.GetTrustStore()
	created := query[Answer]{
		set: trust.GetLatestVerifier().MemberSet, route: route, batch: batch, answerCount: 1,
		maxAnswerSize: maxSize, hedgeDelay: timeout / batchHedgeDivisor, timeout: timeout,
	}
	for _, handover := range slices.Backward(trust.ListHandovers()) {
		if handover.Certificate.Header.Batch < batch {
			break
		}
		created.formerMembers = append(created.formerMembers, handover.Update.Removed...)
	}
	return created
}

// newAnswerDecoder returns the verifyAnswer of a query whose answers do not depend on their sender.
func newAnswerDecoder[Answer any, Pointer codec.Pointer[Answer]](verifyAnswer func(Pointer) error) func(protocol.MemberID, []byte) (Pointer, error) {
	return func(_ protocol.MemberID, encoded []byte) (Pointer, error) {
		answer := Pointer(new(Answer))
		if err := codec.Decode(encoded, answer); err != nil {
			return nil, err
		}
		return answer, verifyAnswer(answer)
	}
}
