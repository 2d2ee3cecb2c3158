package budget

import (
	"bufio"
	"io"
	"sync"
	"time"
)

// net/http sends the headers and the body of an HTTP/2 response with a system call each. So a
// connection with at least minCoalescingStreamCount open streams holds its output for coalescingDelay.
const (
	minCoalescingStreamCount = 16
	coalescingDelay          = 4 * time.Millisecond
)

var outputBuffers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, outputBufferSize) }}

// coalescingWriter joins writes to destination. It holds a buffer only while it holds output.
type coalescingWriter struct {
	destination io.Writer
	// closeDestination is called if a delayed write fails or lasts writeTimeout.
	closeDestination func()
	writeTimeout     time.Duration

	// mutex is held throughout each write to destination.
	mutex  sync.Mutex
	buffer *bufio.Writer
}

// writeOutput sends output after all earlier output: within coalescingDelay if mayDelay is set, and otherwise before it returns.
func (writer *coalescingWriter) writeOutput(output []byte, mayDelay bool) (int, error) {
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	if writer.buffer == nil {
		if !mayDelay {
			return writer.destination.Write(output)
		}
		writer.buffer = outputBuffers.Get().(*bufio.Writer)
		writer.buffer.Reset(writer.destination)
		time.AfterFunc(coalescingDelay, writer.flushOutput)
	}
	count, err := writer.buffer.Write(output)
	if !mayDelay {
		err = writer.buffer.Flush() // It repeats an error of Write.
	}
	return count, err
}

func (writer *coalescingWriter) flushOutput() {
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	if writer.buffer == nil {
		return
	}
	// net/http clears the socket's write deadline after each of its writes.
	timeout := time.AfterFunc(writer.writeTimeout, writer.closeDestination)
	defer timeout.Stop()
	if writer.buffer.Flush() != nil {
		writer.closeDestination()
	}
	writer.buffer.Reset(nil)
	outputBuffers.Put(writer.buffer)
	writer.buffer = nil
}
