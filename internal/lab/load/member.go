package load

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/semaphore"

	"laketon.example/laketon/internal/client"
	"laketon.example/laketon/internal/descriptors"
	"laketon.example/laketon/internal/devnet"
	"laketon.example/laketon/internal/lab/history"
	"laketon.example/laketon/internal/protocol/document"
)

const (
	// requestTimeout exceeds the 3 s within which a node answers or refuses.
	requestTimeout = 5 * time.Second
	// reconnectInterval is the pause after a stream has ended or was refused.
	reconnectInterval = 100 * time.Millisecond
	// reservedFileCount descriptors are left for the rest of the process.
	reservedFileCount = 2048
	// localPortCount limits the connections of all workers to one member. Linux has
	// 28,232 ports by default, and a connect that finds none scans them all.
	localPortCount = 26000
	problemPrefix  = "urn:laketon:problem:"
)

var errConnectionLimit = errors.New("the generator's connection limit is reached")

// getMaxConnectionCount returns how many connections one process may hold.
func getMaxConnectionCount() int {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // It fails only for invalid arguments.
	fileCount := int(min(limit.Cur, 1<<16))
	return max(fileCount-reservedFileCount, fileCount/2)
}

func newConnectionLimit() *semaphore.Weighted {
	return semaphore.NewWeighted(int64(getMaxConnectionCount()))
}

// member is an HTTP/1.1 client of one node. Unlike http.Transport, it has no goroutines or channels per connection.
type member struct {
	devnet.Member
	host  string
	limit *semaphore.Weighted
	// maxConnectionCount is this process's share of localPortCount.
	maxConnectionCount int64
	connectionCount    atomic.Int64
	// latest is the last valid certificate of the member's event stream.
	latest atomic.Pointer[document.Certificate]

	mutex sync.Mutex
	idle  []*connection
	// open is nil after closeConnections.
	open map[*connection]struct{}
}

type connection struct {
	net.Conn
	reader *bufio.Reader
}

func newMember(entry devnet.Member, limit *semaphore.Weighted) (*member, error) {
	parsed, err := url.Parse(entry.APIURL)
	if err != nil || parsed.Scheme != "http" || parsed.Port() == "" {
		return nil, fmt.Errorf("member=%d has api_url=%q, expected http://HOST:PORT", entry.ID, entry.APIURL)
	}
	return &member{Member: entry, host: parsed.Host, limit: limit, maxConnectionCount: localPortCount, open: make(map[*connection]struct{})}, nil
}

func (m *member) openConnection(ctx context.Context, keepAlive net.KeepAliveConfig) (*connection, error) {
	if m.connectionCount.Add(1) > m.maxConnectionCount || !m.limit.TryAcquire(1) {
		m.connectionCount.Add(-1)
		return nil, errConnectionLimit
	}
	socket, err := (&net.Dialer{Timeout: requestTimeout, KeepAlive: -1, KeepAliveConfig: keepAlive, Control: enableOddLocalPorts}).DialContext(ctx, "tcp", m.host)
	if err != nil {
		m.releaseLimits()
		return nil, err
	}
	socket = descriptors.NewRawConnection(socket.(*net.TCPConn))
	c := &connection{Conn: socket, reader: bufio.NewReader(socket)}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.open == nil {
		_ = c.Close()
	} else {
		m.open[c] = struct{}{}
	}
	return c, nil
}

func (m *member) releaseLimits() {
	m.connectionCount.Add(-1)
	m.limit.Release(1)
}

func (m *member) closeConnection(c *connection) {
	_ = c.Close()
	m.releaseLimits()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	delete(m.open, c)
}

// closeConnections makes every present and future request fail.
func (m *member) closeConnections() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for c := range m.open {
		_ = c.Close()
	}
	m.open = nil
}

func (m *member) takeIdleConnection() (c *connection) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if count := len(m.idle); count > 0 {
		c, m.idle = m.idle[count-1], m.idle[:count-1]
	}
	return c
}

// buildRequest returns the bytes of a request. headers is empty or ends in CRLF.
func (m *member) buildRequest(method, path, headers string, body []byte) []byte {
	if body != nil {
		headers += fmt.Sprintf("Content-Type: application/json\r\nContent-Length: %d\r\n", len(body))
	}
	return append([]byte(method+" "+path+" HTTP/1.1\r\nHost: "+m.host+"\r\n"+headers+"\r\n"), body...)
}

// reply is the result of one request. Its body is set if Outcome is history.OutcomeOK.
type reply struct {
	history.Answer
	end  history.Instant
	body []byte
	// buffer holds body.
	buffer *bytes.Buffer
}

var bodyBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// releaseBody lets another reply use the memory of the body. Calling it is optional.
func (r *reply) releaseBody() {
	if r.buffer != nil {
		r.buffer.Reset()
		bodyBuffers.Put(r.buffer)
	}
	r.body, r.buffer = nil, nil
}

func (r *reply) markInvalid(err error) { r.Outcome, r.Detail = history.OutcomeInvalid, err.Error() }

func (m *member) sendGet(ctx context.Context, kind history.RequestKind, path string) *reply {
	return m.sendRequest(ctx, kind, m.buildRequest(http.MethodGet, path, "", nil))
}

// sendRequest repeats request, which must be idempotent, if an idle connection turns out to be closed.
func (m *member) sendRequest(ctx context.Context, kind history.RequestKind, request []byte) *reply {
	r := &reply{Answer: history.Answer{Kind: kind, Member: m.ID, Start: history.ReadClock()}}
	var err error
	for isReused := true; isReused && !errors.Is(err, os.ErrDeadlineExceeded); {
		c := m.takeIdleConnection()
		if isReused = c != nil; !isReused {
			if c, err = m.openConnection(ctx, net.KeepAliveConfig{}); err != nil {
				break
			}
		}
		if err = m.exchangeMessages(c, request, r); err == nil {
			break
		}
	}
	if err != nil {
		r.Outcome = classifyError(err)
	}
	r.end = history.ReadClock()
	return r
}

func classifyError(err error) string {
	if errors.Is(err, errConnectionLimit) {
		return history.OutcomeNotSent
	}
	return history.OutcomeNoAnswer
}

// exchangeMessages fills r, and closes c or makes it idle.
func (m *member) exchangeMessages(c *connection, request []byte, r *reply) error {
	response, err := c.sendRequest(request, r.Start.GetTime().Add(requestTimeout)) //nolint:bodyclose // The connection is closed instead.
	if err == nil {
		err = r.readResponse(response)
	}
	if err != nil || response.Close || r.Outcome == history.OutcomeInvalid {
		m.closeConnection(c)
		return err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.idle = append(m.idle, c)
	return nil
}

func (c *connection) sendRequest(request []byte, deadline time.Time) (*http.Response, error) {
	_ = c.SetReadDeadline(deadline) // It fails only if Write does.
	if _, err := c.Write(request); err != nil {
		return nil, err
	}
	return http.ReadResponse(c.reader, nil)
}

func (r *reply) readResponse(response *http.Response) error {
	body, _ := bodyBuffers.Get().(*bytes.Buffer)
	r.buffer = body
	body.Grow(int(min(max(response.ContentLength, 2048), client.MaxResponseSize)) + bytes.MinRead)
	if _, err := body.ReadFrom(io.LimitReader(response.Body, document.MaxSize+1)); err != nil {
		return err
	}
	var problem document.Problem
	switch {
	case body.Len() > document.MaxSize:
		r.markInvalid(fmt.Errorf("response exceeds the limit of %d bytes", document.MaxSize))
	case response.StatusCode == http.StatusOK:
		r.Outcome, r.body = history.OutcomeOK, bytes.TrimSpace(body.Bytes())
	case json.Unmarshal(body.Bytes(), &problem) == nil && len(problem.Type) > len(problemPrefix) && strings.HasPrefix(string(problem.Type), problemPrefix):
		r.Outcome = string(problem.Type[len(problemPrefix):])
	default:
		r.markInvalid(fmt.Errorf("status=%d body=%.200q, expected a problem document with a cause", response.StatusCode, body))
	}
	return nil
}

// openStream subscribes to path and, if the node accepts, calls readStream with the body. It returns the request's outcome.
func (m *member) openStream(ctx context.Context, path, headers string, keepAlive net.KeepAliveConfig, readStream func(io.Reader)) string {
	c, err := m.openConnection(ctx, keepAlive)
	if err != nil {
		return classifyError(err)
	}
	defer m.closeConnection(c)
	// A stream has no deadline: a paused node continues it.
	response, err := c.sendRequest(m.buildRequest(http.MethodGet, path, headers, nil), time.Time{}) //nolint:bodyclose // The connection is closed instead.
	if err != nil {
		return history.OutcomeNoAnswer
	}
	if response.StatusCode == http.StatusOK {
		readStream(response.Body)
		return history.OutcomeOK
	}
	r := reply{Answer: history.Answer{Outcome: history.OutcomeNoAnswer}}
	_ = r.readResponse(response) // An error leaves the outcome unchanged.
	return r.Outcome
}
