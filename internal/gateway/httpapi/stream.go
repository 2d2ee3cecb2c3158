package httpapi

import (
	"cmp"
	"errors"
	"net/http"
	"strconv"
	"time"

	"laketon.example/laketon/internal/api"
	"laketon.example/laketon/internal/gateway/entry"
	"laketon.example/laketon/internal/gateway/store"
	"laketon.example/laketon/internal/protocol/document"
)

const (
	// streamChunkSize is the size in bytes from which buffered lines are written.
	streamChunkSize = 64 << 10
	// latestBatchCount is the number of last batches that streams get beyond maxStreamMemory, each for as many periods.
	latestBatchCount = 6
)

var errTooManyReads = api.NewProblem(document.ProblemOverloaded, "this route has reached its limit of %d concurrent requests", maxReadCount)

// checkStreamStarted returns nil once the gateway knows its first batch.
func (server *Server) checkStreamStarted() error {
	if err := server.checkStarted(); err != nil || server.Batches.GetFirstBatch() > 0 {
		return err
	}
	return api.NewProblem(document.ProblemCatchingUp, "gateway has no state yet")
}

// parseStreamStart returns from_batch, which defaults to the next batch, and from_index.
func (server *Server) parseStreamStart(request *http.Request) (number, index uint64, err error) {
	query, err := api.ParseQuery(request, "from_batch", "from_index")
	if err := cmp.Or(err, server.checkStreamStarted()); err != nil {
		return 0, 0, err
	} else if len(query) == 0 {
		return server.Batches.GetAppliedBatch() + 1, 0, nil
	}
	number, err = api.ParseNumber("from_batch", query.Get("from_batch"), 1)
	if err == nil && query.Has("from_index") {
		index, err = api.ParseNumber("from_index", query.Get("from_index"), 0)
	}
	return number, index, cmp.Or(err, server.Batches.CheckRetained(number))
}

// streamEntries holds only a position, so a slow subscriber delays nobody. After a failure it
// aborts the response, and the subscriber learns the cause when it reconnects at that position.
func (server *Server) streamEntries(response http.ResponseWriter, request *http.Request) error {
	number, index, err := server.parseStreamStart(request)
	if err != nil {
		return err
	} else if !server.streams.TryAcquire(1) {
		return errTooManyReads
	}
	defer server.streams.Release(1)
	writer := &lineWriter{response: response}
	if number > server.Batches.GetAppliedBatch() {
		err = writer.flushLines()
	}
	for ; err == nil && server.Batches.WaitForBatch(request.Context(), number) == nil; number, index = number+1, 0 {
		err = server.streamBatch(writer, number, index)
	}
	if err != nil && !writer.hasStarted {
		return err
	}
	panic(http.ErrAbortHandler)
}

// streamBatch writes an applied batch from the entry at fromIndex on.
func (server *Server) streamBatch(writer *lineWriter, number, fromIndex uint64) error {
	outcome, err := server.Batches.ReadOutcome(number)
	if err := cmp.Or(server.Batches.CheckRetained(number), err); err != nil {
		return err
	}
	isLatest := number+latestBatchCount > server.Batches.GetAppliedBatch()
	shared, err := server.streamMemory.acquireBatch(outcome, isLatest, func() (*store.Batch, error) { return server.Batches.ReadBatch(number) })
	if err != nil {
		return err
	}
	defer server.streamMemory.releaseBatch(number)
	batch, err := shared.readBatch()
	if err != nil {
		return err
	}
	if writer.deadline = (time.Time{}); shared.isExcess {
		writer.deadline = time.Now().Add(latestBatchCount * server.Chain.GetLatest().Parameters.GetPeriod())
	}
	return writer.writeBatch(batch, fromIndex)
}

type lineWriter struct {
	response http.ResponseWriter
	lines    []byte
	// deadline, unless it is zero, replaces the timeout of each write.
	deadline   time.Time
	hasStarted bool
}

func (writer *lineWriter) writeBatch(batch *store.Batch, fromIndex uint64) error {
	for index := fromIndex; index < uint64(len(batch.Deliveries)); index++ {
		if writer.lines = appendEntryLine(writer.lines, batch.Batch, index, &batch.Deliveries[index]); len(writer.lines) < streamChunkSize {
			continue
		}
		if err := writer.flushLines(); err != nil {
			return err
		}
	}
	writer.lines = append(append(writer.lines, document.Encode(&document.StreamBatch{
		Type: document.TypeStreamBatch, Batch: batch.Batch, Time: document.FormatTime(batch.Link.TimeUnixMillis),
		Status: batch.GetStatus(), EntryCount: batch.Link.EntryCount, StreamHash: batch.StreamHash,
	})...), '\n')
	return writer.flushLines()
}

func (writer *lineWriter) flushLines() error {
	if !writer.hasStarted {
		writer.hasStarted = true
		api.SetStreamHeaders(writer.response, "application/x-ndjson")
	}
	controller := http.NewResponseController(writer.response)
	_ = controller.SetWriteDeadline(cmp.Or(writer.deadline, time.Now().Add(ioTimeout)))
	_, err := writer.response.Write(writer.lines)
	writer.lines = writer.lines[:0]
	return errors.Join(err, controller.Flush(), controller.SetWriteDeadline(time.Time{}))
}

// appendEntryLine appends the JSON of a document.StreamEntry. Every subscriber receives every entry, so it avoids reflection.
func appendEntryLine(line []byte, batch, index uint64, delivery *entry.Delivery) []byte {
	line = strconv.AppendUint(append(line, `{"type":"entry","batch":`...), batch, 10)
	line = strconv.AppendUint(append(line, `,"index":`...), index, 10)
	line = strconv.AppendUint(append(line, `,"member":`...), uint64(delivery.Member), 10)
	line = strconv.AppendUint(append(line, `,"sequence":`...), delivery.Sequence, 10)
	line = append(line, `,"key":"`...)
	for _, character := range delivery.Entry.GetKey() {
		if character == '"' || character == '\\' {
			line = append(line, '\\')
		}
		line = append(line, character)
	}
	return append(appendHex(append(line, `","data":"`...), delivery.Entry.GetData()), "\"}\n"...)
}
