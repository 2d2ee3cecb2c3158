package leader

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync"

	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/gateway/chain"
	"laketon.example/laketon/internal/gateway/entry"
	"laketon.example/laketon/internal/gateway/peer"
	"laketon.example/laketon/internal/gateway/stream"
	"laketon.example/laketon/internal/protocol"
)

// collection holds the runs for one batch. It is safe for concurrent use.
type collection struct {
	batch *chain.Batch
	// complete is closed once every member's run has arrived, and closed once runs holds only the included ones.
	complete, closed chan struct{}

	mutex   sync.Mutex
	senders map[protocol.MemberID]bool
	// largeRunSize is the total size of the admitted runs that exceed an equal share of the batch.
	largeRunSize int
	runs         []*entry.Run
	isClosed     bool
}

func newCollection(batch *chain.Batch) *collection {
	return &collection{batch: batch, complete: make(chan struct{}), closed: make(chan struct{}), senders: map[protocol.MemberID]bool{}}
}

// admitRun returns nil if the leader should read a run of size bytes from sender. It thus reads at most two batches' worth.
func (collection *collection) admitRun(sender protocol.MemberID, size int) error {
	collection.mutex.Lock()
	defer collection.mutex.Unlock()
	maxBatchSize := collection.batch.Parameters.GetMaxBatchBytes()
	equalShare := maxBatchSize / collection.batch.Verifier.GetMemberCount()
	switch maxSize := max(equalShare, min(stream.ComputeMaxRunSize(maxBatchSize), maxBatchSize-collection.largeRunSize)); {
	case collection.isClosed:
		return peer.ErrLateRun
	case collection.senders[sender] || !collection.batch.HasMember(sender):
		return fmt.Errorf("sender=%d, expected a member without an earlier run", sender)
	case size > maxSize:
		return fmt.Errorf("run has %d bytes, expected at most %d", size, maxSize)
	case size > equalShare:
		collection.largeRunSize += size
	}
	collection.senders[sender] = true
	return nil
}

func (collection *collection) addRun(run *entry.Run) error {
	collection.mutex.Lock()
	defer collection.mutex.Unlock()
	if collection.isClosed {
		return peer.ErrLateRun
	}
	if collection.runs = append(collection.runs, run); len(collection.runs) == collection.batch.Verifier.GetMemberCount() {
		close(collection.complete)
	}
	return nil
}

// buildContent ends the collection, and returns content of at most capacity bytes.
func (collection *collection) buildContent(capacity int) []byte {
	collection.mutex.Lock()
	defer collection.mutex.Unlock()
	collection.runs, collection.isClosed = stream.SelectRuns(collection.runs, capacity), true
	close(collection.closed)
	encoded := make([][]byte, len(collection.runs))
	for index, run := range collection.runs {
		encoded[index] = run.Encoded
	}
	return bytes.Join(encoded, nil)
}

// waitForInclusion returns nil once run is in the content.
func (collection *collection) waitForInclusion(ctx context.Context, run *entry.Run) error {
	if !channels.WaitForSignal(ctx, collection.closed) {
		return ctx.Err()
	} else if !slices.Contains(collection.runs, run) {
		return fmt.Errorf("batch %d has no room for a run of %d bytes", collection.batch.Number, len(run.Encoded))
	}
	return nil
}
