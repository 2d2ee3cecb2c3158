package budget

import "bytes"

// Upper bounds on live bytes, goroutine stacks included.
// TestLeasesCoverLiveMemory compares them with the runtime's figures.
const (
	connectionSize = 19 << 10
	// plainConnectionSize replaces it until net/http gets the connection, and includes a plain request.
	plainConnectionSize = 15 << 10
	// tlsSize and http2Size are in addition to connectionSize.
	tlsSize   = 16 << 10
	http2Size = 80 << 10
	// handlerSize is that of a request inside its handler, and streamSize that of an open HTTP/2 stream.
	handlerSize = 12 << 10
	streamSize  = 10 << 10
	// streamSlotSize is that of a stream's entries in the maps and pools of its connection, which never shrink.
	streamSlotSize = 384
	// inputFactor covers a buffer that grows by doubling, and one parsed copy.
	inputFactor = 3
	// headerFieldSize is that of one entry of an http.Header, without its text.
	headerFieldSize = 128
	// headerLineSize is that of an HTTP/1 field, whose map can be much larger. net/textproto assumes the same.
	headerLineSize = 200
	// maxHeaderBlockSize is that of the largest header list that HTTP/2 decodes.
	maxHeaderBlockSize = 48 << 10

	// leaseUnitSize spares most small changes the lock of the shared semaphore.
	leaseUnitSize = 1 << 10
	// freeOutputSize is the response that handlerSize covers.
	freeOutputSize = 2 << 10
	// readBufferSize is that of the buffer in which net/http holds HTTP/1 input.
	readBufferSize = 4 << 10
	// plainBufferSize is that of the input buffer until net/http gets the connection.
	plainBufferSize = 1 << 10
	// outputBufferSize is that of a coalescingWriter. It fills one TLS record.
	outputBufferSize = 16 << 10
)

// The sizes above hold for a server that keeps to these limits.
const (
	// MaxHeaderSize is for http.Server.MaxHeaderBytes.
	MaxHeaderSize = 8 << 10
	// MaxFrameSize limits a received HTTP/2 frame, and one call of a response's Write.
	MaxFrameSize = 16 << 10
	// MaxStreamCount limits the concurrent requests of one HTTP/2 connection.
	MaxStreamCount = 4096
)

func roundSize(size int64) int64 { return (size + leaseUnitSize - 1) / leaseUnitSize * leaseUnitSize }

// computeParsedSize bounds what net/http and a handler build from HTTP/1 input, in which each line may be a header field.
func computeParsedSize(input []byte) int64 {
	return int64(inputFactor*len(input) + headerLineSize*bytes.Count(input, []byte{'\n'}))
}
