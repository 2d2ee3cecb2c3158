// Package leader builds each batch that the member leads: it collects runs, disperses shards, and seals on enough storage signatures.
package leader

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"sync"
	"time"

	"laketon.example/laketon/internal/gateway/chain"
	"laketon.example/laketon/internal/gateway/core"
	"laketon.example/laketon/internal/gateway/entry"
	"laketon.example/laketon/internal/gateway/erasure"
	"laketon.example/laketon/internal/gateway/peer"
	"laketon.example/laketon/internal/gateway/stream"
)

// Leader is safe for concurrent use.
type Leader struct {
	*core.Services
	alterProposal func(*Proposal)

	mutex       sync.Mutex
	collections map[uint64]*collection
	// latest is the collection that started last, or nil.
	latest *collection
}

// NewLeader returns a leader that serves the route of runs. alterProposal is nil, except to test a faulty leader.
func NewLeader(services *core.Services, alterProposal func(*Proposal)) *Leader {
	leader := &Leader{Services: services, alterProposal: alterProposal, collections: map[uint64]*collection{}}
	services.Peers.SetHandler(peer.PutRun, leader.handleRun)
	return leader
}

// LeadBatches starts each open batch of the member, also if no run arrives, until ctx ends.
func (leader *Leader) LeadBatches(ctx context.Context) {
	for number := leader.Chain.GetLatestNumber(); ctx.Err() == nil; number++ {
		_, _ = leader.waitForCollection(ctx, number)
	}
}

// waitForCollection returns the collection of an open batch that the member leads. The first call starts to lead it.
func (leader *Leader) waitForCollection(ctx context.Context, number uint64) (*collection, error) {
	batch, err := leader.Chain.WaitForOpenBatch(ctx, number)
	if err != nil {
		return nil, err
	} else if batch.Header.Leader != leader.Member {
		return nil, fmt.Errorf("batch %d has leader=%d, expected %d", number, batch.Header.Leader, leader.Member)
	} else if leader.IsSuperseded.Load() {
		return nil, core.ErrSuperseded
	}
	leader.mutex.Lock()
	defer leader.mutex.Unlock()
	if leader.collections[number] == nil {
		maps.DeleteFunc(leader.collections, func(_ uint64, held *collection) bool { return !leader.Chain.IsOpen(held.batch) })
		started := newCollection(batch, leader.computeCapacity(batch), leader.latest.listSlowSenders())
		leader.collections[number], leader.latest = started, started
		leader.Goroutines.Go(func() {
			if err := leader.leadBatch(started); err != nil {
				leader.ReportFailure(core.OperationLead, fmt.Errorf("batch=%d: %w", number, err))
			}
		})
	}
	return leader.collections[number], nil
}

func (leader *Leader) handleRun(ctx context.Context, request *peer.Request) ([]byte, error) {
	collection, err := leader.waitForCollection(ctx, request.Batch)
	if err != nil {
		return nil, err
	}
	if err := collection.admitRun(request.Sender, request.BodySize); err != nil {
		return nil, err
	}
	defer collection.finishSender(request.Sender)
	encoded, err := request.ReadBody(request.BodySize)
	if err != nil {
		return nil, err
	}
	runs, err := stream.VerifyRuns(collection.batch.Verifier, request.Batch, encoded)
	if err != nil {
		return nil, err
	} else if len(runs) != 1 || runs[0].Member != request.Sender {
		return nil, fmt.Errorf("runCount=%d, expected one run, of member %d", len(runs), request.Sender)
	}
	if err := collection.addRun(runs[0]); err != nil {
		return nil, err
	}
	return nil, collection.waitForInclusion(ctx, runs[0])
}

func (leader *Leader) leadBatch(collection *collection) error {
	batch := collection.batch
	ctx, cancel := context.WithTimeout(leader.Lifetime, batch.GetRequestTimeout())
	defer cancel()
	collection.waitForRuns(ctx, leader.Congestion.GetControl().HasHeadroom())
	state, err := leader.WaitForState(ctx, batch)
	if err != nil {
		collection.abortCollection()
		return err
	}
	proposal := NewProposal(batch, state, collection.buildContent(collection.capacity))
	if leader.alterProposal != nil {
		leader.alterProposal(proposal)
	}
	collectionTime := time.Since(batch.ReceivedAt)
	// The leader's copy lets the stream continue if the storers lose their shards.
	saved := make(chan error, 1)
	leader.Goroutines.Go(func() {
		saved <- leader.Proposals.SaveShard(batch.Number, (&erasure.Body{Descriptor: proposal.Descriptor, Content: proposal.Content}).Encode())
	})
	availability, err := leader.disperseShards(proposal)
	leader.Logger.Debug("dispersed batch", "batch", batch.Number, "run_count", len(collection.runs), "size", len(proposal.Content), "capacity", collection.capacity,
		"collected_ms", collectionTime.Milliseconds(), "signed_ms", time.Since(batch.ReceivedAt).Milliseconds(), "is_available", err == nil)
	if err := cmp.Or(err, <-saved); err != nil {
		return err
	}
	return leader.SealBatch(ctx, batch, proposal.Descriptor.ComputeDigest(), availability)
}

// computeCapacity returns the size of the content whose shards the uplink and the network carry in time. The largest entry always fits.
func (leader *Leader) computeCapacity(batch *chain.Batch) int {
	uploadSize := leader.UploadBytesPerSecond * batch.Parameters.ComputeSealSchedule().Upload.Seconds()
	contentSize := uploadSize * float64(batch.Code.DataCount) / float64(batch.Code.ShardCount-1)
	maxSize := min(batch.Parameters.GetMaxBatchBytes(), leader.Congestion.GetControl().GetSizeLimit())
	return max(entry.RunOverhead+entry.MaxSize, int(min(contentSize, float64(maxSize))))
}
