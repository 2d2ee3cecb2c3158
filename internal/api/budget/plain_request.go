package budget

import (
	"bytes"
	"slices"
	"strconv"
	"strings"
)

const headEnd = "\r\n\r\n"

// maxSkippedLineEndCount is the number of CR and LF bytes that net/http skips after a POST. It refuses any other before a request.
const maxSkippedLineEndCount = 4

func countLeadingLineEnds(input []byte) int { return len(input) - len(bytes.TrimLeft(input, "\r\n")) }

// requestBoundary tells whether the next input of an HTTP/1 connection begins a request.
type requestBoundary struct {
	// isLost is set permanently by pipelining, a chunked body or an empty line before a request.
	isLost bool
	// lastBytes holds the end of the current request's head so far.
	lastBytes                 uint32
	isStarted, isHeadComplete bool
	// bodySize counts the input after that head, and skippedSize is the rest of a body whose handler has returned.
	bodySize, skippedSize int64
}

func (boundary *requestBoundary) isNext() bool { return *boundary == requestBoundary{} }

func (boundary *requestBoundary) addInput(input []byte) {
	skippedSize := min(boundary.skippedSize, int64(len(input)))
	boundary.skippedSize, input = boundary.skippedSize-skippedSize, input[skippedSize:]
	for ; len(input) > 0 && !boundary.isHeadComplete; input = input[1:] {
		boundary.isLost = boundary.isLost || !boundary.isStarted && countLeadingLineEnds(input) > 0
		boundary.isStarted, boundary.lastBytes = true, boundary.lastBytes<<8|uint32(input[0])
		// Like net/http, this accepts a line end without a carriage return.
		boundary.isHeadComplete = boundary.lastBytes&0xffffff == '\n'<<16|'\r'<<8|'\n' || boundary.lastBytes&0xffff == '\n'<<8|'\n'
	}
	boundary.bodySize += int64(len(input))
}

// endRequest takes the contentLength that net/http has parsed, which is negative if unknown.
func (boundary *requestBoundary) endRequest(contentLength int64) {
	if boundary.isLost || !boundary.isHeadComplete || contentLength < boundary.bodySize {
		*boundary = requestBoundary{isLost: true}
	} else {
		*boundary = requestBoundary{skippedSize: contentLength - boundary.bodySize}
	}
}

// PlainRequest is an HTTP/1.1 request without credentials, and without a header that changes its framing or its
// connection. Its slices are valid until the call of Config.ServePlainRequest returns.
type PlainRequest struct {
	// Route is the method and the undecoded path, such as "GET /v1/time".
	Route, Query, Body []byte
	// IsLast means that the connection is part of the reserve for refusals, and is closed after the response.
	IsLast bool
}

// parsePlainRequest reports whether input is exactly one plain request. The caller validates Route.
func parsePlainRequest(input []byte) (request PlainRequest, isPlain bool) {
	head, body, isComplete := bytes.Cut(input, []byte(headEnd))
	requestLine, fields, _ := bytes.Cut(head, []byte("\r\n"))
	target, isHTTP11 := bytes.CutSuffix(requestLine, []byte(" HTTP/1.1"))
	route, query, _ := bytes.Cut(target, []byte("?"))
	if !isComplete || !isHTTP11 || !isAlphanumericOr(query, "=") {
		return request, false
	}
	hostCount, isBodyDeclared := 0, len(body) == 0
	for field := range bytes.SplitSeq(fields, []byte("\r\n")) {
		name, value, hasColon := bytes.Cut(field, []byte(":"))
		isNamed := func(expected string) bool { return bytes.EqualFold(name, []byte(expected)) }
		isPlain = hasColon && len(name) > 0 && isAlphanumericOr(name, "-") && !slices.ContainsFunc(value, func(b byte) bool { return b < ' ' || b > '~' })
		switch value = bytes.TrimLeft(value, " "); {
		case !isPlain || isNamed("Transfer-Encoding") || isNamed("Expect") || isNamed("Authorization"):
			isPlain = false
		case isNamed("Connection"):
			isPlain = bytes.EqualFold(value, []byte("keep-alive"))
		case isNamed("Content-Length"):
			isPlain, isBodyDeclared = string(value) == strconv.Itoa(len(body)), true
		case isNamed("Host"):
			isPlain, hostCount = isAlphanumericOr(value, ".:-_[]"), hostCount+1
		}
		if !isPlain {
			return request, false
		}
	}
	return PlainRequest{Route: route, Query: query, Body: body}, isBodyDeclared && hostCount == 1
}

// isAlphanumericOr reports whether each byte of text is an ASCII letter, a digit or part of punctuation.
func isAlphanumericOr(text []byte, punctuation string) bool {
	for _, b := range text {
		isAlphanumeric := 'a' <= b && b <= 'z' || '0' <= b && b <= '9' || 'A' <= b && b <= 'Z'
		if !isAlphanumeric && strings.IndexByte(punctuation, b) < 0 {
			return false
		}
	}
	return true
}
