package api

import (
	"slices"
	"sync"
	"sync/atomic"

	"laketon.example/laketon/protocol"
	"laketon.example/laketon/protocol/document"
)

const (
	// recentRecordCount is the number of published certificates kept in memory.
	recentRecordCount = 256
	// maxClaimCount is the number of undecided leaderless rounds kept in memory.
	maxClaimCount = 64
)

// record is a certificate with its encodings. The first request that needs an
// encoding computes it, and all others share it.
type record struct {
	certificate *protocol.LeaderCertificate
	header      *protocol.Header
	getDocument func() (*document.Certificate, error)
	// getEvents returns the events of the leaderless rounds and the seal that the certificate proves, then its own.
	getEvents            func() ([]byte, error)
	getEventsWithoutSeal func() ([]byte, error)
	getJSON              func() ([]byte, error)
	// sealClaim is the leader's signature of the batch's digest, once the node knows one.
	sealClaim atomic.Pointer[protocol.SealClaim]
	// wait is nil unless the node followed the batch as it was certified.
	wait atomic.Pointer[batchWait]
}

func newRecord(trust *protocol.TrustStore, certificate *protocol.LeaderCertificate) *record {
	r := &record{certificate: certificate, header: &certificate.Header}
	r.getDocument = sync.OnceValues(func() (*document.Certificate, error) { return document.NewCertificate(trust, certificate) })
	r.getJSON = sync.OnceValues(func() ([]byte, error) {
		certificateDocument, err := r.getDocument()
		if err != nil {
			return nil, err
		}
		return encodeLine(certificateDocument), nil
	})
	r.getEvents = sync.OnceValues(func() ([]byte, error) { return r.encodeEvents(true) })
	r.getEventsWithoutSeal = sync.OnceValues(func() ([]byte, error) { return r.encodeEvents(false) })
	return r
}

// claim is this node's report that a round has no quorum so far.
type claim struct {
	// sequence grows with each claim.
	sequence uint64
	round    uint64
	reason   string
}

// snapshot is an immutable state of a feed.
type snapshot struct {
	// latest is the last published record, or nil.
	latest *record
	// claims is in ascending order of sequence and has only rounds after that of latest.
	claims       []claim
	lastSequence uint64
	// retainedEvents encodes the events of PublishRetainedEvent. It only grows.
	retainedEvents []func() []byte
	// changed is closed once a newer snapshot exists. A reader takes the
	// snapshot before it looks anything up, so it misses no wake-up.
	changed chan struct{}
}

// feed holds what the voting goroutine publishes. Readers take no lock.
type feed struct {
	current atomic.Pointer[snapshot]
	// recent is indexed by batch modulo recentRecordCount.
	recent [recentRecordCount]atomic.Pointer[record]
	// writerMutex serializes updateSnapshot.
	writerMutex sync.Mutex
}

func newFeed() *feed {
	f := &feed{}
	f.current.Store(&snapshot{changed: make(chan struct{})})
	return f
}

func (f *feed) getSnapshot() *snapshot { return f.current.Load() }

func (f *feed) updateSnapshot(update func(*snapshot)) {
	f.writerMutex.Lock()
	defer f.writerMutex.Unlock()
	previous := f.current.Load()
	next := *previous
	next.changed = make(chan struct{})
	update(&next)
	f.current.Store(&next)
	// Closing a channel takes time in proportion to its waiters.
	go close(previous.changed)
}

func (f *feed) addRecord(r *record) {
	f.updateSnapshot(func(next *snapshot) {
		if next.latest != nil && r.header.Batch <= next.latest.header.Batch {
			return
		}
		f.recent[r.header.Batch%recentRecordCount].Store(r)
		next.latest = r
		next.claims = slices.DeleteFunc(slices.Clone(next.claims), func(c claim) bool { return c.round <= r.header.Round })
	})
}

func (f *feed) addClaim(round uint64, reason string) {
	f.updateSnapshot(func(next *snapshot) {
		isDecided := next.latest != nil && round <= next.latest.header.Round
		isRepeated := slices.ContainsFunc(next.claims, func(c claim) bool { return c.round == round && c.reason == reason })
		if isDecided || isRepeated {
			return
		}
		next.lastSequence++
		retained := next.claims[max(0, len(next.claims)-maxClaimCount+1):]
		next.claims = append(slices.Clip(retained), claim{sequence: next.lastSequence, round: round, reason: reason})
	})
}

// PublishRetainedEvent sends an event that belongs to no batch to every
// subscriber, and later to each one that connects with from_batch or
// Last-Event-ID. The event stays in memory, so the caller bounds their number.
// buildDocument is called at most once, on a subscriber's goroutine. It never blocks.
func (server *Server) PublishRetainedEvent(name string, buildDocument func() any) {
	getEvent := sync.OnceValue(func() []byte { return appendEvent(nil, name, encodeLine(buildDocument())) })
	server.feed.updateSnapshot(func(next *snapshot) { next.retainedEvents = append(next.retainedEvents, getEvent) })
}

// getRecord returns the record of batch if it is in memory, and otherwise nil.
func (f *feed) getRecord(batch uint64) *record {
	if r := f.recent[batch%recentRecordCount].Load(); r != nil && r.header.Batch == batch {
		return r
	}
	return nil
}

// findLastRecord returns the record in memory with the highest batch whose header matches, or nil.
func (f *feed) findLastRecord(isMatch func(*protocol.Header) bool) (last *record) {
	for index := range f.recent {
		if r := f.recent[index].Load(); r != nil && isMatch(r.header) && (last == nil || r.header.Batch > last.header.Batch) {
			last = r
		}
	}
	return last
}
