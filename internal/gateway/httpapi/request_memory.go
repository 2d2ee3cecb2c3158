package httpapi

import (
	"errors"
	"io"
	"sync/atomic"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/sync/semaphore"

	"laketon.example/laketon/internal/api"
	"laketon.example/laketon/internal/protocol/document"
)

const (
	// maxRequestMemory bounds the memory of all concurrent POST requests and pages of the queue, in bytes.
	maxRequestMemory = 256 << 20
	// memoryPerBodyByte covers the decoder's buffer, which doubles for a long string, the decoded data and the encoded entry.
	memoryPerBodyByte = 3
	// memoryPerEntry covers an entry's structures, its salt and its element of the answer.
	memoryPerEntry = 512
	// memoryPerListedByte covers the hex of a queued byte in the encoder's buffer, which doubles, and in the answer.
	memoryPerListedByte = 6
)

var (
	errMemoryExhausted = api.NewProblem(document.ProblemOverloaded, "concurrent requests exceed %d bytes of memory", maxRequestMemory)
	errTooManyEntries  = api.NewProblem(document.ProblemRequestTooLarge, "entries has too many elements, expected at most %d", document.MaxEntryCount)
)

// meteredBody reserves the memory of one request as its body is read and decoded, so an unsent or chunked body holds none in advance.
type meteredBody struct {
	body         io.Reader
	memory       *semaphore.Weighted
	reservedSize int64
	entryCount   int
	// holderCount is the number of calls of releaseMemory that are outstanding.
	holderCount atomic.Int32
}

func newMeteredBody(body io.Reader, memory *semaphore.Weighted) *meteredBody {
	metered := &meteredBody{body: body, memory: memory}
	metered.retainMemory()
	return metered
}

func (metered *meteredBody) reserveMemory(size int) error {
	if !metered.memory.TryAcquire(int64(size)) {
		return errMemoryExhausted
	}
	metered.reservedSize += int64(size)
	return nil
}

func (metered *meteredBody) retainMemory() { metered.holderCount.Add(1) }

func (metered *meteredBody) releaseMemory() {
	if metered.holderCount.Add(-1) == 0 {
		metered.memory.Release(metered.reservedSize)
	}
}

// Read implements [io.Reader].
func (metered *meteredBody) Read(buffer []byte) (int, error) {
	size, err := metered.body.Read(buffer)
	if err := metered.reserveMemory(memoryPerBodyByte * size); err != nil {
		return 0, err
	}
	return size, err
}

// decodeRequest stops at the first entry beyond the limit. Unlike encoding/json, it refuses a repeated name, which would silently drop entries.
func (metered *meteredBody) decodeRequest(posted *document.EntriesRequest) error {
	countEntry := json.UnmarshalFromFunc(func(*jsontext.Decoder, *document.PostedEntry) error {
		if metered.entryCount++; metered.entryCount > document.MaxEntryCount {
			return errTooManyEntries
		} else if err := metered.reserveMemory(memoryPerEntry); err != nil {
			return err
		}
		return errors.ErrUnsupported // It selects the default decoding.
	})
	return json.UnmarshalRead(metered, posted, json.RejectUnknownMembers(true), json.WithUnmarshalers(countEntry))
}
