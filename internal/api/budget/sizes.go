package budget

import (
	"bytes"
	"crypto/x509"
	"net/http"
)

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
	// tableEntrySize is that of one of the maxTableEntryCount entries of an HPACK dynamic table.
	tableEntrySize, maxTableEntryCount = 256, 128
	// certificateFactor covers what crypto/x509 builds from one byte, except for URIs, each of which adds certificateURISize.
	certificateFactor, certificateURISize = 24, 176
	// unparsedCertificateFactor assumes that every two bytes are a URI.
	unparsedCertificateFactor = certificateFactor + certificateURISize/2
	// helloFactor covers the lists that crypto/tls builds from one byte of a ClientHello, except for
	// protocol names, key shares and pre-shared keys of at most maxShortEntrySize bytes, each of which adds shortEntrySize.
	helloFactor, maxShortEntrySize, shortEntrySize = 2, 15, 32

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
	// MaxParsedHeaderSize is for http.Server.MaxHeaderBytes. Beyond it, net/http may close an HTTP/2 connection without a response.
	MaxParsedHeaderSize = 32 << 10
	// MaxFrameSize limits a received HTTP/2 frame, and one call of a response's Write.
	MaxFrameSize = 16 << 10
	// MaxStreamCount limits the concurrent requests of one HTTP/2 connection.
	MaxStreamCount = 4096
)

func roundSize(size int64) int64 { return (size + leaseUnitSize - 1) / leaseUnitSize * leaseUnitSize }

// computeParsedSize bounds what net/http and a handler build from HTTP/1 input, in which each line may be a header field.
// If hasTrailer is set, each comma may also end the name of a trailer field.
func computeParsedSize(input []byte, hasTrailer bool) int64 {
	fieldCount := bytes.Count(input, []byte{'\n'})
	if hasTrailer {
		fieldCount += bytes.Count(input, []byte{','})
	}
	return int64(inputFactor*len(input) + headerLineSize*fieldCount)
}

// trailerDetector searches the input of an HTTP/1 connection for a Trailer header.
type trailerDetector struct{ matchedSize int }

// scanInput reports whether input or any earlier input has that header.
func (detector *trailerDetector) scanInput(input []byte) bool {
	const prefix, lowerCaseBit = "\ntrailer:", 0x20
	for ; len(input) > 0 && detector.matchedSize < len(prefix); input = input[1:] {
		switch {
		case input[0] == '\n':
			detector.matchedSize = 1
		case input[0]|lowerCaseBit == prefix[detector.matchedSize]:
			detector.matchedSize++
		default:
			detector.matchedSize = 0
		}
	}
	return detector.matchedSize == len(prefix)
}

// MeasureHead returns the size of the request line and headers of request in HTTP/1.1, and the number of headers and trailer names.
func MeasureHead(request *http.Request) (textSize, fieldCount int) {
	textSize = len(request.Method) + len(request.RequestURI) + len(request.Host) + len("  HTTP/1.1\r\nHost: "+headEnd)
	for name, values := range request.Header {
		for _, value := range values {
			textSize, fieldCount = textSize+len(name)+len(value)+len(": \r\n"), fieldCount+1
		}
	}
	for name := range request.Trailer {
		textSize, fieldCount = textSize+len(name)+len(","), fieldCount+1
	}
	return textSize, fieldCount
}

// computeParsedHelloSize assumes that each byte of input may be the length of a list entry, which is never 0.
func computeParsedHelloSize(input []byte) int64 {
	size := int64(helloFactor * len(input))
	for _, value := range input {
		if value != 0 && value <= maxShortEntrySize {
			size += shortEntrySize
		}
	}
	return size
}

func computeChainSize(chain []*x509.Certificate) (size int64) {
	for _, certificate := range chain {
		size += int64(certificateFactor*len(certificate.Raw) + certificateURISize*len(certificate.URIs))
	}
	return size
}
