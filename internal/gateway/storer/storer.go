// Package storer keeps and signs for the member's shard of each batch, and serves shards, batches and states to readers.
package storer

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"laketon.example/laketon/internal/gateway/chain"
	"laketon.example/laketon/internal/gateway/core"
	"laketon.example/laketon/internal/gateway/entry"
	"laketon.example/laketon/internal/gateway/fetch"
	"laketon.example/laketon/internal/gateway/mesh"
	"laketon.example/laketon/internal/gateway/peer"
	"laketon.example/laketon/internal/gateway/store"
	"laketon.example/laketon/internal/gateway/stream"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

const (
	// bulkUploadShare is the part of the uplink for peers that catch up or repeat requests.
	bulkUploadShare = 0.25
	// bulkChunkSize is the number of bytes that a request reserves at a time.
	bulkChunkSize = 64 << 10
	bulkBurstSize = 1 << 20
	// canceledSizeDivisor divides an answer's size into the part that a canceled request still reserves, for the read from the disk.
	canceledSizeDivisor = 8
	// maxAwaitedBatchCount is the number of batches after the applied one for which a request waits.
	maxAwaitedBatchCount = 2
	// maxShardAttemptCount lets a leader repeat its shard once, after a lost connection.
	maxShardAttemptCount = 2
	// maxCertificatesPerSecond bounds the requests that all peers together cause at the node.
	maxCertificatesPerSecond = 50
	// maxProofsPerSecond bounds the batches that all former members together make the gateway read.
	maxProofsPerSecond = 20
)

// readerState limits what one peer downloads.
type readerState struct {
	// lastShardBatch is the highest batch whose shard the peer has received.
	lastShardBatch atomic.Uint64
	// bulkSlot admits one bulk request at a time, so peers share bulkRate equally.
	bulkSlot *semaphore.Weighted
	// shardSlots bounds the unsent shards outside bulkSlot.
	shardSlots *semaphore.Weighted
}

// ProofBuilder returns the proof of an entry, and waits for the batches that this needs until ctx ends.
type ProofBuilder func(ctx context.Context, number, index uint64) (*entry.Proof, error)

type storer struct {
	*core.Services
	fetcher                              *fetch.Fetcher
	buildProof                           ProofBuilder
	bulkRate, certificateRate, proofRate *rate.Limiter
	// readers maps a member to its *readerState.
	readers sync.Map

	mutex sync.Mutex
	// shardAttemptCounts holds the number of PutShard requests for each open batch.
	shardAttemptCounts map[*chain.Batch]int
}

// RegisterHandlers serves the routes of a storer. Each stored shard starts a prefetch in fetcher.
func RegisterHandlers(services *core.Services, fetcher *fetch.Fetcher, buildProof ProofBuilder) {
	storer := &storer{Services: services, fetcher: fetcher, bulkRate: rate.NewLimiter(min(rate.Inf, rate.Limit(bulkUploadShare*services.UploadBytesPerSecond)), bulkBurstSize)}
	storer.certificateRate, storer.shardAttemptCounts = rate.NewLimiter(maxCertificatesPerSecond, 1), map[*chain.Batch]int{}
	storer.buildProof, storer.proofRate = buildProof, rate.NewLimiter(maxProofsPerSecond, 1)
	services.Peers.SetHandler(peer.GetProof, storer.serveProof)
	if !services.HasLanes {
		services.Peers.SetHandler(peer.PutShard, storer.handleShard)
		services.Peers.SetHandler(peer.GetContent, storer.serveContent)
	}
	services.Peers.SetHandler(peer.GetShard, storer.serveShard)
	services.Peers.SetHandler(peer.GetBatch, storer.serveBatch)
	services.Peers.SetHandler(peer.GetState, storer.serveState)
	services.Peers.SetHandler(peer.GetCertificate, storer.serveCertificate)
}

func (storer *storer) handleShard(ctx context.Context, request *peer.Request) ([]byte, error) {
	batch, err := storer.Chain.WaitForRecentBatch(ctx, request.Batch)
	if err != nil {
		return nil, err
	} else if request.Sender != batch.Header.Leader {
		return nil, fmt.Errorf("sender=%d, expected %d, the leader of batch %d", request.Sender, batch.Header.Leader, batch.Number)
	}
	storer.recordDispersal(batch, request) // The outcome can precede the end of the shard.
	if err := storer.Chain.CheckOpen(batch); err != nil {
		return nil, err
	} else if attemptCount := storer.countShardAttempt(batch); attemptCount > maxShardAttemptCount {
		return nil, fmt.Errorf("batch=%d has attemptCount=%d, expected at most %d", batch.Number, attemptCount, maxShardAttemptCount)
	}
	signature, err := storer.storeShard(ctx, batch, request)
	if err != nil {
		storer.ReportFailure(core.OperationStore, fmt.Errorf("batch=%d leader=%d: %w", batch.Number, request.Sender, err))
	}
	return signature, err
}

// countShardAttempt returns the number of its calls for batch. Each attempt takes a shard's memory and a request to the node.
func (storer *storer) countShardAttempt(batch *chain.Batch) int {
	storer.mutex.Lock()
	defer storer.mutex.Unlock()
	maps.DeleteFunc(storer.shardAttemptCounts, func(counted *chain.Batch, _ int) bool { return !storer.Chain.IsOpen(counted) })
	storer.shardAttemptCounts[batch]++
	return storer.shardAttemptCounts[batch]
}

func (storer *storer) recordDispersal(batch *chain.Batch, request *peer.Request) {
	size := min(request.BodySize, batch.GetMaxShardMessageSize()) * batch.Code.DataCount
	storer.Congestion.RecordDispersal(batch.Number, stream.Dispersal{Size: size, Delay: time.Since(batch.ReceivedAt), Schedule: batch.ComputeSealSchedule()})
}

// storeShard returns the storage signature, which states that the shard is synced and that the descriptor has this gateway's synced state.
func (storer *storer) storeShard(ctx context.Context, batch *chain.Batch, request *peer.Request) ([]byte, error) {
	encoded, err := request.ReadBody(batch.GetMaxShardMessageSize())
	if err != nil {
		return nil, err
	}
	storer.recordDispersal(batch, request)
	described, err := batch.DecodeShard(encoded, storer.Member)
	if err != nil {
		return nil, err
	}
	descriptor := new(described.Descriptor)
	if descriptor.IsCut {
		return nil, errors.New("descriptor is that of a cut, expected runs: this gateway has no lanes")
	}
	if state, err := storer.WaitForState(ctx, batch); err != nil {
		return nil, err
	} else if !state.MatchesDescriptor(descriptor) {
		return nil, fmt.Errorf("descriptor has streamHash=%s cursorsHash=%s, expected %s and %s", descriptor.StreamHash, descriptor.CursorsHash, state.StreamHash, state.ComputeCursorsHash())
	}
	storer.fetcher.StartPrefetch(batch, descriptor)
	if storer.IsSuperseded.Load() {
		return nil, core.ErrSuperseded // Its operator may stop it at any time.
	} else if err := storer.Shards.SaveShard(batch.Number, encoded); err != nil {
		return nil, err
	}
	return storer.Chain.Node.SignForGateway(ctx, protocol.GatewayStorage, batch.Number, descriptor.ComputeDigest())
}

// waitForShard waits for the shard of an open batch, because a reader asks as soon as it has its own.
func (storer *storer) waitForShard(ctx context.Context, request *peer.Request) []byte {
	parameters := storer.Chain.Node.GetTrustStore().GetLatestVerifier().MemberSet.Parameters
	var maxWait time.Duration
	if request.Batch+uint64(parameters.SealLag) > storer.Chain.GetLatestNumber() {
		maxWait = time.Duration(parameters.SealLag) * parameters.GetPeriod()
	}
	waitCtx, cancel := context.WithTimeout(ctx, maxWait)
	defer cancel()
	return storer.Shards.WaitForShard(waitCtx, request.Batch)
}

func (storer *storer) serveContent(ctx context.Context, request *peer.Request) ([]byte, error) {
	storer.waitForShard(ctx, request)
	return storer.fetcher.ServeContent(ctx, request)
}

func (storer *storer) serveShard(ctx context.Context, request *peer.Request) ([]byte, error) {
	// A request that waits for its slot holds no reference to the shard, which may be pruned meanwhile.
	findShard := func() ([]byte, error) {
		if shard := storer.Shards.FindShard(request.Batch); shard != nil {
			return shard, nil
		}
		return nil, fmt.Errorf("no shard of batch=%d is stored", request.Batch)
	}
	if storer.waitForShard(ctx, request) == nil {
		return findShard()
	}
	reader := storer.getReader(request.Sender)
	if last := reader.lastShardBatch.Load(); request.Batch > last && reader.lastShardBatch.CompareAndSwap(last, request.Batch) && reader.shardSlots.TryAcquire(1) {
		request.ReleaseAfterAnswer(func() { reader.shardSlots.Release(1) })
		return findShard()
	}
	return storer.serveBulk(ctx, request, findShard)
}

func (storer *storer) getReader(member protocol.MemberID) *readerState {
	state, _ := storer.readers.LoadOrStore(member, &readerState{bulkSlot: semaphore.NewWeighted(1), shardSlots: semaphore.NewWeighted(store.ShardRetention)})
	return state.(*readerState)
}

// serveBulk returns the result of readAnswer once bulkRate allows its size. The sender's slot stays taken until that is written.
func (storer *storer) serveBulk(ctx context.Context, request *peer.Request, readAnswer func() ([]byte, error)) ([]byte, error) {
	slot := storer.getReader(request.Sender).bulkSlot
	if err := slot.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer request.ReleaseAfterAnswer(func() { slot.Release(1) }) // This release follows that of paceAnswer.
	answer, err := readAnswer()
	if storer.HasLanes {
		storer.paceAnswer(request, len(answer))
		return answer, err
	}
	for offset := 0; offset < len(answer) && err == nil; offset += bulkChunkSize {
		if ctx.Err() != nil && offset > len(answer)/canceledSizeDivisor {
			return nil, ctx.Err()
		}
		// A canceled wait returns no tokens once a later reservation exists. Completing it limits each peer to one reservation.
		err = storer.bulkRate.WaitN(storer.Lifetime, min(len(answer)-offset, bulkChunkSize))
	}
	return answer, err
}

// paceAnswer spreads the write of an answer of answerSize bytes. A canceled one still reserves a part, for the read from the disk.
func (storer *storer) paceAnswer(request *peer.Request, answerSize int) {
	unpaidSize := answerSize / canceledSizeDivisor
	request.PaceAnswer = func(size int) error {
		unpaidSize -= size
		return cmp.Or(storer.bulkRate.WaitN(storer.Lifetime, size), storer.Pacer.ReserveBytes(storer.Lifetime, mesh.Bulk, size))
	}
	request.ReleaseAfterAnswer(func() {
		for ; unpaidSize > 0 && request.Sender != storer.Member; unpaidSize -= bulkChunkSize {
			_ = storer.bulkRate.WaitN(storer.Lifetime, min(unpaidSize, bulkChunkSize)) // It fails only when the gateway stops.
		}
	})
}

// checkStored returns nil if the batches from first to last are applied and retained.
func (storer *storer) checkStored(first, last uint64) error {
	if firstBatch := storer.Batches.GetFirstBatch(); first < firstBatch {
		return &peer.PrunedError{FirstBatch: firstBatch}
	} else if appliedBatch := storer.Batches.GetAppliedBatch(); last > appliedBatch {
		return fmt.Errorf("batch=%d, expected at most appliedBatch=%d", last, appliedBatch)
	}
	return nil
}

func (storer *storer) serveBatch(ctx context.Context, request *peer.Request) ([]byte, error) {
	if storer.HasLanes && request.Sender != storer.Member && request.Batch <= storer.Batches.GetAppliedBatch()+maxAwaitedBatchCount {
		// A standby asks as soon as the batch is final.
		waitCtx, cancel := context.WithTimeout(ctx, storer.Chain.GetLatest().Parameters.GetPeriod())
		_ = storer.Batches.WaitForBatch(waitCtx, request.Batch)
		cancel()
	}
	err := storer.checkStored(request.Batch, request.Batch)
	if err != nil && storer.Proposals.FindShard(request.Batch) == nil && storer.fetcher.FindPrefetchedBody(request.Batch) == nil {
		return nil, err
	}
	return storer.serveBulk(ctx, request, func() ([]byte, error) {
		// A gateway that cannot apply the batch yet may be its only holder. The reader compares the answer with the seal.
		if err := storer.checkStored(request.Batch, request.Batch); err == nil {
			return storer.Batches.ReadBody(request.Batch)
		} else if proposal := storer.Proposals.FindShard(request.Batch); proposal != nil {
			return proposal, nil
		} else if body := storer.fetcher.FindPrefetchedBody(request.Batch); body != nil {
			return body.Encode(), nil
		} else {
			return nil, err
		}
	})
}

func (storer *storer) serveState(ctx context.Context, request *peer.Request) ([]byte, error) {
	stateBatch := chain.ComputeStateBatch(request.Batch, storer.Chain.FindVerifier(request.Batch).MemberSet.Parameters)
	if err := storer.checkStored(stateBatch+1, request.Batch); err != nil {
		return nil, err
	}
	return storer.serveBulk(ctx, request, func() ([]byte, error) {
		outcome, outcomeErr := storer.Batches.ReadOutcome(request.Batch)
		state, stateErr := storer.ReadState(stateBatch)
		if err := errors.Join(outcomeErr, stateErr); err != nil {
			return nil, err
		} else if outcome.Descriptor == nil {
			return nil, fmt.Errorf("batch=%d is void", request.Batch)
		}
		return codec.Encode(&stream.SealedState{Descriptor: *outcome.Descriptor, State: *state}), nil
	})
}

func (storer *storer) serveCertificate(ctx context.Context, request *peer.Request) ([]byte, error) {
	if latestBatch := storer.Chain.GetLatestNumber(); request.Batch == 0 || request.Batch > latestBatch {
		return nil, fmt.Errorf("batch=%d, expected 1 to %d", request.Batch, latestBatch)
	}
	return storer.serveBulk(ctx, request, func() ([]byte, error) {
		stored, storeErr := storer.Certificates.ReadCertificate(request.Batch)
		if storeErr == nil {
			return codec.Encode(stored), nil
		} else if request.Sender != storer.Member {
			if err := storer.certificateRate.Wait(storer.Lifetime); err != nil {
				return nil, err
			}
		}
		certificate, err := storer.Chain.Node.GetCertificate(ctx, request.Batch)
		if chain.IsPruned(err) && errors.Is(storeErr, store.ErrNoCertificate) {
			return nil, &peer.PrunedError{FirstBatch: request.Batch + 1}
		} else if err != nil {
			return nil, fmt.Errorf("the node did not supply the certificate of batch=%d", request.Batch)
		}
		return codec.Encode(certificate), nil
	})
}

func (storer *storer) serveProof(ctx context.Context, request *peer.Request) ([]byte, error) {
	const indexSize = 4
	index, err := request.ReadBody(indexSize)
	if err != nil || len(index) != indexSize {
		return nil, fmt.Errorf("body has %d bytes, expected %d", request.BodySize, indexSize)
	} else if request.Sender == storer.Member || entry.FindRemoval(storer.Chain.Node.GetTrustStore(), request.Sender) == nil {
		return nil, fmt.Errorf("sender=%d, expected another member that has left", request.Sender)
	}
	return storer.serveBulk(ctx, request, func() ([]byte, error) {
		if err := storer.proofRate.Wait(storer.Lifetime); err != nil {
			return nil, err
		}
		proof, err := storer.buildProof(ctx, request.Batch, uint64(binary.BigEndian.Uint32(index)))
		if err != nil {
			return nil, fmt.Errorf("no proof of batch=%d is available", request.Batch)
		}
		return codec.Encode(proof), nil
	})
}
