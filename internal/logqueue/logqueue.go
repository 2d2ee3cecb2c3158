// Package logqueue decouples a process from the reader of its log.
package logqueue

import (
	"bytes"
	"io"
	"log/slog"
	"sync"
	"time"

	"laketon.example/laketon/internal/channels"
)

const (
	maxQueuedByteCount = 1 << 20
	// flushTimeout bounds the delay that a blocked destination adds to an exit.
	flushTimeout = time.Second
)

// Writer queues log lines for a destination that may block or fail. While 1 MiB waits, it drops further
// lines, and later logs how many. It is safe for concurrent use.
type Writer struct {
	wake    chan struct{}
	flushed chan struct{}

	mutex            sync.Mutex
	queued           []byte
	droppedLineCount int
	isClosed         bool
}

// NewWriter starts the goroutine that writes to destination until [Writer.Close].
// direct must write to destination too. It receives the reports of dropped lines.
func NewWriter(destination io.Writer, direct slog.Handler) *Writer {
	writer := &Writer{wake: make(chan struct{}, 1), flushed: make(chan struct{})}
	go writer.forwardLines(destination, direct)
	return writer
}

// Write queues one line. It never blocks or fails.
func (writer *Writer) Write(line []byte) (int, error) {
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	if writer.isClosed || len(writer.queued) >= maxQueuedByteCount {
		writer.droppedLineCount++
		return len(line), nil
	}
	writer.queued = append(writer.queued, line...)
	channels.SendSignal(writer.wake)
	return len(line), nil
}

func (writer *Writer) forwardLines(destination io.Writer, direct slog.Handler) {
	defer close(writer.flushed)
	for range writer.wake {
		writer.mutex.Lock()
		lines, droppedLineCount := writer.queued, writer.droppedLineCount
		writer.queued, writer.droppedLineCount = nil, 0
		writer.mutex.Unlock()
		// One write for each line keeps it whole in a pipe that other processes share.
		for line := range bytes.Lines(lines) {
			_, _ = destination.Write(line) // The log is the only place to report an error.
		}
		if droppedLineCount > 0 {
			slog.New(direct).Warn("log lines were dropped because their reader was too slow", "line_count", droppedLineCount)
		}
	}
}

// Close waits at most one second for the queued lines to be written. It must be called once.
func (writer *Writer) Close() {
	writer.mutex.Lock()
	writer.isClosed = true
	close(writer.wake)
	writer.mutex.Unlock()
	select {
	case <-writer.flushed:
	case <-time.After(flushTimeout):
	}
}
