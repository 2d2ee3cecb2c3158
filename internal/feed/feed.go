// Package feed joins the certificates that a replica has just learned with its
// archive, and wakes the readers that wait for them. It holds no key.
//
// The publisher only stores a pointer. Encoding and archive reads happen on the readers' goroutines.
package feed

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/sse"
)

const (
	// recentRecordCount is the number of published certificates kept in memory.
	recentRecordCount = 256
	// maxClaimCount is the number of undecided leaderless rounds kept in memory.
	maxClaimCount = 64
)

// Claim is this node's report that a round has no quorum so far.
type Claim struct {
	// Sequence grows with each claim.
	Sequence uint64
	Round    uint64
	Reason   string
}

// Snapshot is an immutable state of a [Feed].
type Snapshot struct {
	// Latest is the last published record. It is nil until one has reached the stored head.
	Latest *Record
	// AdvancedAt is the monotonic time at which Latest was published, or else the feed was created.
	AdvancedAt time.Duration
	// Claims is in ascending order of Sequence and has only rounds after that of the latest batch.
	Claims       []Claim
	LastSequence uint64
	// RetainedEvents encodes the events of PublishRetainedEvent. It only grows.
	RetainedEvents []func() []byte
	// Changed is closed once a newer snapshot exists. A reader takes the
	// snapshot before it looks anything up, so it misses no wake-up.
	Changed chan struct{}
}

// Feed is safe for concurrent use. Its Publish methods never block, and its readers take no lock.
type Feed struct {
	trust *protocol.TrustStore
	// archive lags behind recent and may have gaps.
	archive        Archive
	archiveReaders chan struct{}
	// storedHead is the argument of SetStoredHead, or nil.
	storedHead *protocol.Header

	readClock func() protocol.Instant

	current atomic.Pointer[Snapshot]
	// recent is indexed by batch modulo recentRecordCount.
	recent [recentRecordCount]atomic.Pointer[Record]
	// announcedBatch is certified, but may not be published yet.
	announcedBatch atomic.Uint64
	// writerMutex serializes updateSnapshot.
	writerMutex sync.Mutex
}

// New returns a feed that answers from archive until a certificate is published.
func New(trust *protocol.TrustStore, archive Archive) *Feed {
	f := &Feed{trust: trust, archive: archive, archiveReaders: make(chan struct{}, maxArchiveReaders)}
	createdAt := time.Now()
	f.SetClock(func() protocol.Instant {
		now := time.Now()
		return protocol.Instant{Monotonic: now.Sub(createdAt), UnixNanos: now.UnixNano()}
	})
	return f
}

// SetClock replaces the clocks of package time. The call precedes every other use of the feed.
func (f *Feed) SetClock(readClock func() protocol.Instant) {
	f.readClock = readClock
	f.current.Store(&Snapshot{AdvancedAt: readClock().Monotonic, Changed: make(chan struct{})})
}

// ReadClock returns the present on the clock of Snapshot.AdvancedAt.
func (f *Feed) ReadClock() protocol.Instant { return f.readClock() }

// SetStoredHead makes header the latest batch until PublishCertificate reaches it, whatever the archive gains meanwhile.
// header is the archive's highest, or zero if that is empty. The call precedes every other use of the feed.
func (f *Feed) SetStoredHead(header protocol.Header) { f.storedHead = &header }

// GetSnapshot returns the current state.
func (f *Feed) GetSnapshot() *Snapshot { return f.current.Load() }

func (f *Feed) updateSnapshot(update func(*Snapshot)) {
	f.writerMutex.Lock()
	defer f.writerMutex.Unlock()
	previous := f.current.Load()
	next := *previous
	next.Changed = make(chan struct{})
	update(&next)
	f.current.Store(&next)
	// Closing a channel takes time in proportion to its waiters.
	go close(previous.Changed)
}

// PublishCertificate makes certificate available. The caller passes verified
// certificates in ascending batch order, possibly with gaps, does not modify them
// afterwards, and stores each in the archive before 256 more are published.
func (f *Feed) PublishCertificate(certificate *protocol.LeaderCertificate) {
	r := newRecord(f.trust, certificate)
	f.updateSnapshot(func(next *Snapshot) {
		if next.Latest != nil && r.Header.Batch <= next.Latest.Header.Batch {
			return
		}
		f.recent[r.Header.Batch%recentRecordCount].Store(r)
		if next.Latest == nil && f.storedHead != nil && r.Header.Batch < f.storedHead.Batch && f.trust.MayBeAuthentic(f.storedHead) {
			return
		}
		next.Latest, next.AdvancedAt = r, f.readClock().Monotonic
		next.Claims = slices.DeleteFunc(slices.Clone(next.Claims), func(c Claim) bool { return c.Round <= r.Header.Round })
	})
}

// AnnounceBatch reports that batch is certified, and is published once it is durable.
func (f *Feed) AnnounceBatch(batch uint64) { f.announcedBatch.Store(batch) }

// GetAnnouncedBatch returns the argument of the latest AnnounceBatch, or 0.
func (f *Feed) GetAnnouncedBatch() uint64 { return f.announcedBatch.Load() }

// WaitForBatch returns false if ctx ends before the latest batch is at least batch.
func (f *Feed) WaitForBatch(ctx context.Context, batch uint64) bool {
	for changed := f.GetSnapshot().Changed; f.GetLatestBatch() < batch; changed = f.GetSnapshot().Changed {
		if !channels.WaitForSignal(ctx, changed) {
			return false
		}
	}
	return true
}

// PublishLeaderless reports that round has no quorum so far. reason is a snake_case code of at most 64 bytes.
func (f *Feed) PublishLeaderless(round uint64, reason string) {
	f.updateSnapshot(func(next *Snapshot) {
		isDecided := next.Latest != nil && round <= next.Latest.Header.Round || next.Latest == nil && f.storedHead != nil && round <= f.storedHead.Round
		isRepeated := slices.ContainsFunc(next.Claims, func(c Claim) bool { return c.Round == round && c.Reason == reason })
		if isDecided || isRepeated {
			return
		}
		next.LastSequence++
		retained := next.Claims[max(0, len(next.Claims)-maxClaimCount+1):]
		next.Claims = append(slices.Clip(retained), Claim{Sequence: next.LastSequence, Round: round, Reason: reason})
	})
}

// PublishRetainedEvent adds an event that belongs to no batch. The event stays in memory, so
// the caller bounds their number. buildDocument is called at most once, on a reader's goroutine.
func (f *Feed) PublishRetainedEvent(name string, buildDocument func() any) {
	getEvent := sync.OnceValue(func() []byte { return sse.AppendEvent(nil, name, document.Encode(buildDocument())) })
	f.updateSnapshot(func(next *Snapshot) { next.RetainedEvents = append(next.RetainedEvents, getEvent) })
}

// PublishSeal adds claim, the leader's verified signature, to the open seal of batch, unless that has one.
func (f *Feed) PublishSeal(batch uint64, claim protocol.SealClaim) {
	if r := f.GetRecentRecord(batch); r != nil {
		r.sealClaim.CompareAndSwap(nil, &claim)
	}
}

// NotifyArchiveChanged wakes the readers that wait for an older batch. The
// caller also uses it after a change of its status. It never blocks.
func (f *Feed) NotifyArchiveChanged() { f.updateSnapshot(func(*Snapshot) {}) }

// GetRecentRecord returns the record of batch if it is in memory, and otherwise nil.
func (f *Feed) GetRecentRecord(batch uint64) *Record {
	if r := f.recent[batch%recentRecordCount].Load(); r != nil && r.Header.Batch == batch {
		return r
	}
	return nil
}

// findLastRecord returns the record in memory with the highest batch whose header matches, or nil.
func (f *Feed) findLastRecord(isMatch func(*protocol.Header) bool) (last *Record) {
	for index := range f.recent {
		if r := f.recent[index].Load(); r != nil && isMatch(r.Header) && (last == nil || r.Header.Batch > last.Header.Batch) {
			last = r
		}
	}
	return last
}
