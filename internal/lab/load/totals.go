package load

import (
	"sync"
	"time"

	"laketon.example/laketon/internal/lab/history"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

// totals aggregates the answers that are too many to record singly. It is safe for concurrent use.
type totals struct {
	writer *history.Writer

	mutex    sync.Mutex
	tallies  map[tallyKey]history.Histogram
	receipts map[*document.Certificate]*history.Receipts
	// refusals holds each member's unfinished run of refusals.
	refusals map[protocol.MemberID]*history.Record
}

type tallyKey struct {
	second  history.Instant
	kind    history.RequestKind
	outcome string
}

func newTotals(writer *history.Writer) *totals {
	return &totals{
		writer:   writer,
		tallies:  make(map[tallyKey]history.Histogram),
		receipts: make(map[*document.Certificate]*history.Receipts),
		refusals: make(map[protocol.MemberID]*history.Record),
	}
}

func (t *totals) addRequest(kind history.RequestKind, outcome string, due, end history.Instant) {
	key := tallyKey{history.NewInstant(due.GetTime().Truncate(time.Second)), kind, outcome}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.tallies[key] == nil {
		t.tallies[key] = history.Histogram{}
	}
	t.tallies[key].AddLatency(end.Sub(due))
}

// addReceipt adds the answer to a time or stamp request. receipt is nil unless r is a valid receipt.
func (t *totals) addReceipt(r *reply, receipt *document.Receipt) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	run := t.refusals[r.Member]
	switch r.Outcome {
	case history.OutcomeOK:
		if run != nil {
			t.writer.BufferRecord(*run)
			delete(t.refusals, r.Member)
		}
		total := t.receipts[receipt.GetCertificate()]
		if total == nil {
			total = &history.Receipts{EarliestEnd: r.end}
			t.receipts[receipt.GetCertificate()] = total
		}
		total.Count++
		total.LatestStart, total.EarliestEnd = max(total.LatestStart, r.Start), min(total.EarliestEnd, r.end)
	case history.OutcomeOverloaded, history.OutcomeNotSent, history.OutcomeInvalid:
	default:
		if run == nil {
			run = &history.Record{Refusals: &history.Refusals{Member: r.Member, Start: r.Start, Outcome: r.Outcome}}
			t.refusals[r.Member] = run
		}
		run.Refusals.Count++
		run.At = max(run.At, r.end)
	}
}

// writeTotals writes and resets the totals. Runs of refusals continue unless isLast is set.
func (t *totals) writeTotals(isLast bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for key, latency := range t.tallies {
		t.writer.BufferRecord(history.Record{At: key.second, Tally: &history.Tally{Kind: key.kind, Outcome: key.outcome, Latency: latency}})
	}
	for certificate, total := range t.receipts {
		total.Certificate = t.writer.StoreDocument(document.Encode(certificate))
		t.writer.BufferRecord(history.Record{At: total.EarliestEnd, Receipts: total})
	}
	clear(t.tallies)
	clear(t.receipts)
	if isLast {
		for _, run := range t.refusals {
			t.writer.BufferRecord(*run)
		}
	}
}
