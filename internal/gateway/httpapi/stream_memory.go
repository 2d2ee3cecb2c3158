package httpapi

import (
	"sync"

	"laketon.example/laketon/internal/api"
	"laketon.example/laketon/internal/gateway/store"
	"laketon.example/laketon/internal/gateway/stream"
	"laketon.example/laketon/internal/protocol/document"
)

const (
	// maxStreamMemory bounds the batches that streams are writing, in bytes.
	maxStreamMemory = 256 << 20
	// deliveryMemory is in bytes, for each entry beyond its content.
	deliveryMemory = 80
)

var errStreamMemory = api.NewProblem(document.ProblemOverloaded, "the streams that replay other batches have reached their limit of %d bytes", maxStreamMemory)

// streamMemory counts each batch once, however many streams write it. Its zero value is ready for concurrent use.
type streamMemory struct {
	mutex   sync.Mutex
	size    int
	byBatch map[uint64]*sharedBatch
}

type sharedBatch struct {
	readBatch         func() (*store.Batch, error)
	size, streamCount int
	// isExcess is set if the batch exceeds maxStreamMemory, and so must be written by a deadline.
	isExcess bool
}

// acquireBatch precedes releaseBatch. Beyond the limit it admits only a batch with isLatest, so that slow streams stop no current one.
func (memory *streamMemory) acquireBatch(outcome *stream.Outcome, isLatest bool, readBatch func() (*store.Batch, error)) (*sharedBatch, error) {
	memory.mutex.Lock()
	defer memory.mutex.Unlock()
	shared := memory.byBatch[outcome.Batch]
	if shared == nil {
		shared = &sharedBatch{readBatch: sync.OnceValues(readBatch)}
		if outcome.Link.EntryCount > 0 {
			shared.size = 2*int(outcome.Descriptor.ContentSize) + deliveryMemory*int(outcome.Link.EntryCount)
		}
		shared.isExcess = shared.size > 0 && memory.size > 0 && memory.size+shared.size > maxStreamMemory
	}
	if shared.isExcess && !isLatest {
		return nil, errStreamMemory
	} else if shared.streamCount++; shared.streamCount == 1 {
		if memory.byBatch == nil {
			memory.byBatch = map[uint64]*sharedBatch{}
		}
		memory.byBatch[outcome.Batch] = shared
		memory.size += shared.size
	}
	return shared, nil
}

func (memory *streamMemory) releaseBatch(number uint64) {
	memory.mutex.Lock()
	defer memory.mutex.Unlock()
	shared := memory.byBatch[number]
	if shared.streamCount--; shared.streamCount == 0 {
		memory.size -= shared.size
		delete(memory.byBatch, number)
	}
}
