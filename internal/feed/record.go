package feed

import (
	"bytes"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/sse"
)

// Record is a certificate with its encodings. The first reader that needs an
// encoding computes it, and all others share it.
type Record struct {
	Certificate *protocol.LeaderCertificate
	Header      *protocol.Header
	GetDocument func() (*document.Certificate, error)
	// GetJSON returns the document on one line, with its line end.
	GetJSON func() ([]byte, error)
	// GetEvents returns the events of the leaderless rounds and the seals that the certificate proves, then its own.
	GetEvents            func() ([]byte, error)
	GetEventsWithoutSeal func() ([]byte, error)
	// sealClaim is the leader's signature of the batch's digest, once the node knows one.
	sealClaim atomic.Pointer[protocol.SealClaim]
	// wait is nil unless the node followed the batch as it was certified.
	wait atomic.Pointer[BatchWait]
}

func newRecord(trust *protocol.TrustStore, certificate *protocol.LeaderCertificate) *Record {
	r := &Record{Certificate: certificate, Header: &certificate.Header}
	r.GetDocument = sync.OnceValues(func() (*document.Certificate, error) { return document.NewCertificate(trust, certificate) })
	r.GetJSON = sync.OnceValues(func() ([]byte, error) {
		certificateDocument, err := r.GetDocument()
		if err != nil {
			return nil, err
		}
		return append(document.Encode(certificateDocument), '\n'), nil
	})
	r.GetEvents = sync.OnceValues(func() ([]byte, error) { return r.encodeEvents(true) })
	r.GetEventsWithoutSeal = sync.OnceValues(func() ([]byte, error) { return r.encodeEvents(false) })
	return r
}

// encodeEvents gives only the certificate an id, so a stream that is resumed
// from Last-Event-ID repeats the events before it rather than losing them.
func (r *Record) encodeEvents(includesSeal bool) ([]byte, error) {
	certificate, err := r.GetDocument()
	if err != nil {
		return nil, err
	}
	var events []byte
	for _, round := range document.ListLeaderlessRounds(certificate) {
		events = sse.AppendEvent(events, document.EventLeaderless, document.Encode(round))
	}
	if includesSeal {
		if seal := document.NewDueSeal(certificate); seal != nil {
			events = sse.AppendEvent(events, document.EventSeal, document.Encode(seal))
		}
		for _, seal := range document.ListEarlySeals(certificate) {
			events = sse.AppendEvent(events, document.EventEarlySeal, document.Encode(seal))
		}
	}
	line, err := r.GetJSON()
	return sse.AppendEvent(fmt.Appendf(events, "id: %d\n", certificate.Batch), document.EventCertificate, bytes.TrimSpace(line)), err
}

// BatchWait is the time from the slot start of a batch until the node held its certificate.
type BatchWait struct {
	Batch               uint64 `json:"batch"`
	SlotStartUnixMillis int64  `json:"slot_start_unix_ms"`
	WaitMillis          int64  `json:"wait_ms"`
}

// RecordWait stores the wait of batch, which is already published. It never blocks.
func (f *Feed) RecordWait(batch uint64, slotStartUnixMillis int64, wait time.Duration) {
	if r := f.GetRecentRecord(batch); r != nil {
		r.wait.Store(&BatchWait{Batch: batch, SlotStartUnixMillis: slotStartUnixMillis, WaitMillis: wait.Round(time.Millisecond).Milliseconds()})
	}
}

// IsOnPace reports whether the latest batch arrived in the first half of its slot, and the next one still can.
func (f *Feed) IsOnPace() bool {
	latest, periodMillis := f.GetSnapshot().Latest, int64(f.trust.GetLatestVerifier().MemberSet.Parameters.PeriodMillis)
	if latest == nil {
		return false
	}
	wait := latest.wait.Load()
	return wait != nil && wait.WaitMillis <= periodMillis/2 && time.Now().UnixMilli() <= wait.SlotStartUnixMillis+periodMillis*3/2
}

// ListWaits returns the recorded waits of the certificates in memory, in ascending batch order.
func (f *Feed) ListWaits() []*BatchWait {
	waits, latestBatch := []*BatchWait{}, f.GetLatestBatch()
	for batch := latestBatch - min(latestBatch, recentRecordCount) + 1; batch <= latestBatch; batch++ {
		if r := f.GetRecentRecord(batch); r != nil && r.wait.Load() != nil {
			waits = append(waits, r.wait.Load())
		}
	}
	return waits
}
