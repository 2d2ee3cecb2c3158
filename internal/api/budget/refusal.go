package budget

import (
	"bytes"
	"strconv"
	"time"
)

// An overloaded server mostly refuses, and most of the cost of an HTTP/1 refusal is net/http: its
// allocations, and a goroutine for each request. So a connection refuses by itself a request
// that arrives alone, whole and in the plainest form. Everything else goes to net/http.

const headEnd = "\r\n\r\n"

// requestBoundary tells whether the next input of an HTTP/1 connection begins a request.
type requestBoundary struct {
	// isLost is set permanently by pipelining or a chunked body.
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

// parsePlainRequest returns the method and path, such as "GET /v1/time", if input is exactly
// one HTTP/1.1 request after which the connection stays open. Otherwise it returns nil.
func parsePlainRequest(input []byte) (route []byte) {
	head, body, isComplete := bytes.Cut(input, []byte(headEnd))
	requestLine, fields, _ := bytes.Cut(head, []byte("\r\n"))
	route, isHTTP11 := bytes.CutSuffix(requestLine, []byte(" HTTP/1.1"))
	if !isComplete || !isHTTP11 || bytes.Count(head, []byte("\n")) != bytes.Count(head, []byte("\r\n")) {
		return nil
	}
	isBodyDeclared := len(body) == 0
	for field := range bytes.SplitSeq(fields, []byte("\r\n")) {
		name, value, hasColon := bytes.Cut(field, []byte(":"))
		isNamed := func(expected string) bool { return bytes.EqualFold(name, []byte(expected)) }
		switch value = bytes.TrimLeft(value, " "); {
		case !hasColon || bytes.ContainsAny(name, " \t") || isNamed("Transfer-Encoding"):
			return nil
		case isNamed("Connection") && !bytes.EqualFold(value, []byte("keep-alive")):
			return nil
		case isNamed("Content-Length"):
			if isBodyDeclared = string(value) == strconv.Itoa(len(body)); !isBodyDeclared {
				return nil
			}
		}
	}
	if !isBodyDeclared {
		return nil
	}
	route, _, _ = bytes.Cut(route, []byte("?"))
	return route
}

// readUnrefused reads until it has input that it has not answered by itself.
func (c *Connection) readUnrefused(buffer []byte) (int, error) {
	c.mutex.Lock()
	// With a smaller buffer, net/http is watching for a disconnection and may still be writing a response.
	mayRefuse := c.boundary.isNext() && len(buffer) == readBufferSize
	c.mutex.Unlock()
	for config := &c.socket.listener.config; ; {
		count, err := c.Conn.Read(buffer)
		if err != nil || !mayRefuse {
			return count, err
		}
		refusal := config.FindRefusal(c.socket.caller, parsePlainRequest(buffer[:count]))
		if refusal == nil {
			return count, nil
		}
		c.ciphertext.endRecord()
		now := time.Now()
		_, _ = c.SetReadDeadline(now.Add(config.IdleTimeout)), c.SetWriteDeadline(now.Add(config.WriteTimeout))
		if _, err := c.Conn.Write(refusal); err != nil {
			return 0, err
		}
	}
}
