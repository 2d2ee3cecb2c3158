package api

import (
	"cmp"
	"context"
	"net"
	"net/http"
	"runtime"
	"sync"
	"syscall"
	"time"

	"laketon.example/laketon/internal/fairshare"
)

// Fixed limits of the server.
const (
	maxWait        = time.Minute
	maxHeaderBytes = 8 << 10
	// maxStreamCount limits the concurrent requests of one HTTP/2 connection.
	maxStreamCount = 4096
	readTimeout    = 10 * time.Second
	idleTimeout    = 2 * time.Minute
	// shutdownTimeout is how long Serve lets responses finish after its context ends.
	shutdownTimeout = time.Second
)

// Limits bounds the resources that clients can hold together. Package
// fairshare divides each among the clients' addresses. A zero field has its default.
type Limits struct {
	// MaxConnections limits the open connections of Serve; a further one is
	// closed at once. The default is 3/4 of the process's open file limit, which
	// leaves descriptors for peer links and the disk, and at most 32,768.
	MaxConnections int64
	// MaxSubscribers limits the open event streams. The default is 3/4 of MaxConnections.
	MaxSubscribers int64
	// MaxWaitingRequests limits the requests that are blocked by ?wait=. The default is 1/8 of MaxConnections.
	MaxWaitingRequests int64
	// MaxStampRequests limits the time and stamp requests that wait for a header.
	// The default is 1/2 of MaxConnections, and at most 8,192.
	MaxStampRequests int64
	// MaxStampRate limits the time and stamp requests per second. Half as many may arrive at once.
	// The default is 5,000 for each thread, and at most 20,000, which leaves time to refuse the rest.
	MaxStampRate int64
	// WriteTimeout is how long a client may take to accept one response or event. The default is 10 s.
	WriteTimeout time.Duration
}

func (limits Limits) applyDefaults() Limits {
	var fileLimit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &fileLimit) // It fails only for invalid arguments.
	maxConnections := cmp.Or(limits.MaxConnections, int64(min(fileLimit.Cur/4*3, 32768)))
	return Limits{
		MaxConnections:     maxConnections,
		MaxSubscribers:     cmp.Or(limits.MaxSubscribers, maxConnections*3/4),
		MaxWaitingRequests: cmp.Or(limits.MaxWaitingRequests, maxConnections/8),
		MaxStampRequests:   cmp.Or(limits.MaxStampRequests, min(maxConnections/2, 8192)),
		MaxStampRate:       cmp.Or(limits.MaxStampRate, 5000*int64(min(runtime.GOMAXPROCS(0), 4))),
		WriteTimeout:       cmp.Or(limits.WriteTimeout, 10*time.Second),
	}
}

// errRevoked answers a waiting request whose lease was revoked.
var errRevoked = newRefusal("a limit on waiting requests is reached, and this address holds more of it than other callers")

// requestLimit limits what the requests in progress hold together.
type requestLimit struct {
	*fairshare.Semaphore
	refusal error
}

func newRequestLimit(limit int64, unitName string) requestLimit {
	return requestLimit{fairshare.NewSemaphore(limit), newRefusal("the limit of %d %s is reached", limit, unitName)}
}

// acquireLease returns a lease for the caller of request. The request must end once the lease's context does.
func (limit requestLimit) acquireLease(ctx context.Context, request *http.Request, unitCount int) (*fairshare.Lease, error) {
	if lease := limit.TryAcquire(ctx, fairshare.ParseCaller(request.RemoteAddr), int64(unitCount)); lease != nil {
		return lease, nil
	}
	return nil, limit.refusal
}

// newConnectionLimit returns an http.Server.ConnState function that keeps at most limit connections open.
func newConnectionLimit(limit int64) func(net.Conn, http.ConnState) {
	semaphore := fairshare.NewSemaphore(limit)
	var leases sync.Map
	return func(connection net.Conn, state http.ConnState) {
		switch state {
		case http.StateClosed:
			if lease, isHeld := leases.LoadAndDelete(connection); isHeld {
				lease.(*fairshare.Lease).Release()
			}
		case http.StateNew:
			lease := semaphore.TryAcquire(context.Background(), fairshare.ParseCaller(connection.RemoteAddr().String()), 1)
			if lease == nil {
				_ = connection.Close()
				return
			}
			leases.Store(connection, lease)
			context.AfterFunc(lease.Context, func() { _ = connection.Close() })
		}
	}
}
