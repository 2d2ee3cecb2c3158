package api

import (
	"cmp"
	"context"
	"net/http"
	"runtime"
	"time"

	"laketon.example/laketon/internal/api/budget"
	"laketon.example/laketon/internal/descriptors"
	"laketon.example/laketon/internal/fairshare"
)

// Fixed limits of the server.
const (
	readTimeout = 10 * time.Second
	idleTimeout = 2 * time.Minute
	// maxHeadSize limits the request line and headers.
	maxHeadSize = 12 << 10
	// These limit each listener beside the public one.
	maxPrivateConnectionCount  = 256
	maxPrivateHeapSize         = 32 << 20
	maxPrivateSocketBufferSize = 4 << 20
	// shutdownTimeout is how long Serve lets responses finish after its context ends.
	shutdownTimeout = time.Second
)

// Limits bounds the resources that clients can hold together. Package
// fairshare divides each among the clients' addresses, and each listener has those on requests separately.
// A zero field has its default.
type Limits struct {
	// MaxHeapSize limits the live bytes of the connections, requests and responses of Serve.
	// Garbage adds up to a quarter. The default is 208 MiB, which the default counts fit.
	MaxHeapSize int64
	// MaxSocketBufferSize limits what the kernel holds for Serve beyond 12 KiB for each connection. The default is 28 MiB.
	MaxSocketBufferSize int64
	// MaxConnections limits the open connections of Serve; a further one is
	// closed at once. The default is 8,192.
	MaxConnections int64
	// MaxSubscribers limits the open event streams. The default is 5/8 of MaxConnections.
	MaxSubscribers int64
	// MaxWaitingRequests limits the requests that are blocked by ?wait=. The default is 1/2 of MaxConnections.
	MaxWaitingRequests int64
	// MaxStampRequests limits the time and stamp requests that wait for a header.
	// The default is 5/8 of MaxConnections, which leaves connections on which to refuse.
	MaxStampRequests int64
	// MaxStampRate limits the time and stamp requests per second. Half as many may arrive at once.
	// The default is 5,000 for each thread, and at most 20,000, which leaves time to refuse the rest.
	MaxStampRate int64
	// WriteTimeout is how long a client may take to accept one response or event. The default is 10 s.
	WriteTimeout time.Duration
}

func (limits Limits) applyDefaults() Limits {
	maxConnections := cmp.Or(limits.MaxConnections, descriptors.MaxClientCount)
	return Limits{
		MaxHeapSize:         cmp.Or(limits.MaxHeapSize, 208<<20),
		MaxSocketBufferSize: cmp.Or(limits.MaxSocketBufferSize, 28<<20),
		MaxConnections:      maxConnections,
		MaxSubscribers:      cmp.Or(limits.MaxSubscribers, maxConnections*5/8),
		MaxWaitingRequests:  cmp.Or(limits.MaxWaitingRequests, maxConnections/2),
		MaxStampRequests:    cmp.Or(limits.MaxStampRequests, maxConnections*5/8),
		MaxStampRate:        cmp.Or(limits.MaxStampRate, 5000*int64(min(runtime.GOMAXPROCS(0), 4))),
		WriteTimeout:        cmp.Or(limits.WriteTimeout, 10*time.Second),
	}
}

// errRevoked answers a waiting request whose lease was revoked.
var errRevoked = newRefusal("a limit on waiting requests is reached, and this address holds more of it than other callers")

var errMemoryExhausted = newRefusal("the memory budget of HTTP clients is used up")

var errConnectionsExhausted = newRefusal("the connection limit is nearly reached")

// requestLimit limits what the requests in progress on one listener hold together.
type requestLimit struct {
	perListener[*fairshare.Semaphore]
	refusal *refusalError
}

func newRequestLimit(limit int64, unitName string) requestLimit {
	return requestLimit{newPerListener(func() *fairshare.Semaphore { return fairshare.NewSemaphore(limit) }), newRefusal("the limit of %d %s is reached", limit, unitName)}
}

// acquireLease returns a lease for the caller of request. The request must end once the lease's context does.
func (limit requestLimit) acquireLease(ctx context.Context, request *http.Request, unitCount int) (*fairshare.Lease, error) {
	if !budget.GetConnection(ctx).HasHeadroom(0) {
		return nil, errMemoryExhausted
	}
	if lease := limit.getValue(ctx).TryAcquire(ctx, fairshare.ParseCaller(request.RemoteAddr), int64(unitCount)); lease != nil {
		return lease, nil
	}
	return nil, limit.refusal
}
