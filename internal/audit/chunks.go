package audit

import (
	"context"
	"iter"
	"sync"

	"laketon.example/laketon/internal/protocol"
)

const (
	// maxChunkRecordCount is also the size of a signature batch. It amortizes the
	// cost per member of a batch; see journal/decisions/audit-batch-verification.md.
	maxChunkRecordCount = 1024
	maxChunkByteCount   = 2 << 20
	// readAheadChunkCount bounds the chunks that are decoded concurrently.
	readAheadChunkCount = 8
)

// chunk is a run of consecutive records, with its certificates decoded and hashed.
type chunk struct {
	records []record
	// certificates and headerHashes have an element for each record of type recordCertificate.
	certificates []protocol.LeaderCertificate
	headerHashes []protocol.Hash
	// err, if not nil, is the failure of the record after records, which is at failed.
	err     error
	failed  record
	decoded chan struct{}
}

// readChunk returns the next records, and whether the bundle may have more.
func readChunk(reader *recordReader) (c *chunk, hasMore bool) {
	c = &chunk{records: make([]record, 0, maxChunkRecordCount), decoded: make(chan struct{})}
	for end := reader.next.offset + maxChunkByteCount; len(c.records) < maxChunkRecordCount && reader.next.offset < end; {
		current, err := reader.readRecord()
		if err != nil {
			c.failed, c.err = current, err
			return c, false
		}
		if c.records = append(c.records, current); current.kind == recordEnd {
			return c, false
		}
	}
	return c, true
}

func (c *chunk) decodeCertificates() {
	defer close(c.decoded)
	c.certificates, c.headerHashes = make([]protocol.LeaderCertificate, len(c.records)), make([]protocol.Hash, 0, len(c.records))
	for position, current := range c.records {
		if current.kind != recordCertificate {
			continue
		}
		headerHash, err := protocol.DecodeCertificate(current.payload, &c.certificates[len(c.headerHashes)])
		if err != nil {
			c.records, c.failed, c.err = c.records[:position], current, markInvalid(err)
			return
		}
		c.headerHashes = append(c.headerHashes, headerHash)
	}
}

// iterateChunks yields the chunks of reader in order, until the end record, an
// error or the end of ctx. It decodes later chunks meanwhile.
func iterateChunks(ctx context.Context, reader *recordReader) iter.Seq[*chunk] {
	return func(yield func(*chunk) bool) {
		var workers sync.WaitGroup
		defer workers.Wait()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		chunks := make(chan *chunk, readAheadChunkCount)
		workers.Go(func() {
			defer close(chunks)
			for ctx.Err() == nil {
				c, hasMore := readChunk(reader)
				workers.Go(c.decodeCertificates)
				select {
				case chunks <- c:
				case <-ctx.Done():
				}
				if !hasMore {
					return
				}
			}
		})
		for c := range chunks {
			if <-c.decoded; !yield(c) {
				return
			}
		}
	}
}
