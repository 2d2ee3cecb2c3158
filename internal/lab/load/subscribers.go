package load

import (
	"context"
	"fmt"
	"io"
	"net"
	"sync"
	"time"

	"laketon.example/laketon/internal/devnet"
	"laketon.example/laketon/internal/lab/history"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/sse"
)

// A slow subscriber reads slowReadSize bytes per slowReadInterval, which is less than a stream produces.
const (
	slowReadSize     = 256
	slowReadInterval = time.Second
)

// minBacklogSize is the fewest certificates that are verified as a batch.
const minBacklogSize = 4

// streamKeepAlive finds a connection whose machine lost power and so never closed it.
var streamKeepAlive = net.KeepAliveConfig{Enable: true, Idle: time.Second, Interval: time.Second, Count: 5}

// verification has a nil certificate if the document is invalid. The checker reports that.
type verification struct {
	certificate *document.Certificate
	duration    time.Duration
}

// verifyDocument returns the outcome for data, which m delivered.
func (g *generator) verifyDocument(ctx context.Context, m *member, data []byte) verification {
	startedAt := time.Now()
	var certificate *document.Certificate
	_ = g.verifyAcrossHandovers(ctx, m, func() (err error) {
		certificate, err = document.VerifyCertificate(g.trust, data)
		return err
	})
	return verification{certificate, time.Since(startedAt)}
}

// verifyCertificate verifies each distinct document once. Every delivery of it is charged that duration.
func (g *generator) verifyCertificate(ctx context.Context, m *member, id history.DocumentID, data []byte) verification {
	verify, isKnown := g.verifications.Load(id)
	if !isKnown {
		verify, _ = g.verifications.LoadOrStore(id, sync.OnceValue(func() verification { return g.verifyDocument(ctx, m, data) }))
	}
	result := verify.(func() verification)()
	if result.certificate == nil {
		// The member that delivered it first may have failed to supply a handover.
		g.verifications.Delete(id)
	}
	return result
}

// verifyBacklog verifies the new certificates among events as one batch, as the client package does.
// Their deliveries are recorded afterwards, so the waits include its duration.
func (g *generator) verifyBacklog(events []sse.Event) {
	var ids []history.DocumentID
	var documents [][]byte
	for _, event := range events {
		if event.Name == document.EventCertificate {
			ids, documents = append(ids, g.writer.StoreDocument(event.Data)), append(documents, event.Data)
		}
	}
	if len(ids) < minBacklogSize {
		return
	}
	// Streams with the same backlog wait for the first one.
	g.backlogMutex.Lock()
	defer g.backlogMutex.Unlock()
	newCount := 0
	for index, id := range ids {
		if _, isKnown := g.verifications.Load(id); !isKnown {
			ids[newCount], documents[newCount] = id, documents[index]
			newCount++
		}
	}
	startedAt := time.Now()
	certificates := document.VerifyCertificatePrefix(g.trust, documents[:newCount])
	duration := time.Since(startedAt) / time.Duration(max(1, len(certificates)))
	for index, certificate := range certificates {
		g.verifications.LoadOrStore(ids[index], func() verification { return verification{certificate, duration} })
	}
}

// recordEvents records every event of m, and resumes after the latest certificate whenever the stream ends.
func (g *generator) recordEvents(ctx context.Context, m *member) {
	recordEvent := func(name string, data []byte) {
		receivedAt := history.ReadClock()
		event := &history.Event{Member: m.ID, Name: name, Document: g.writer.StoreDocument(data)}
		if name == document.EventCertificate {
			result := g.verifyCertificate(ctx, m, event.Document, data)
			event.Name, event.VerifyMicros = "", result.duration.Microseconds()
			if result.certificate != nil {
				m.latest.Store(result.certificate)
				g.handleSeals(ctx, m, result.certificate)
			}
		}
		g.writer.BufferRecord(history.Record{At: receivedAt, Event: event})
	}
	handleEvents := func(events []sse.Event) error {
		if len(events) >= minBacklogSize {
			g.verifyBacklog(events)
		}
		for _, event := range events {
			recordEvent(event.Name, event.Data)
		}
		return nil
	}
	for {
		var headers string
		if latest := m.latest.Load(); latest != nil {
			headers = fmt.Sprintf("Last-Event-ID: %d\r\n", latest.Batch)
		}
		// The cause of a stream's end does not matter: its missing deliveries show in the waits.
		m.openStream(ctx, "/v1/events", headers, streamKeepAlive, func(body io.Reader) { _ = sse.ReadEventGroups(body, handleEvents) })
		if devnet.SleepFor(ctx, reconnectInterval) != nil {
			return
		}
	}
}

// slowReader reads slowReadSize bytes per slowReadInterval until ctx ends.
type slowReader struct {
	io.Reader
	ctx context.Context
}

func (reader slowReader) Read(buffer []byte) (int, error) {
	if err := devnet.SleepFor(reader.ctx, slowReadInterval); err != nil {
		return 0, err
	}
	return reader.Reader.Read(buffer[:min(len(buffer), slowReadSize)])
}

// checkStream tallies the certificates of an additional subscription, and records the first that is invalid or out of order.
func (g *generator) checkStream(ctx context.Context, m *member, body io.Reader, isSlow bool) {
	if isSlow {
		body = slowReader{body, ctx}
	}
	var previous *document.Certificate
	// A node may end a stream at any time.
	_ = sse.ReadEvents(body, func(name string, data []byte) (err error) {
		if name != document.EventCertificate {
			return nil
		}
		id := g.writer.StoreDocument(data)
		answer := &history.Answer{Kind: history.RequestDelivery, Member: m.ID, Start: history.ReadClock(), Outcome: history.OutcomeOK, Document: id}
		switch certificate := g.verifyCertificate(ctx, m, id, data).certificate; {
		case certificate == nil: // The checker tells an invalid one from one whose handover m did not supply.
		case previous != nil && certificate.Batch != previous.Batch+1:
			answer.Outcome, answer.Detail = history.OutcomeInvalid, fmt.Sprintf("batch=%d, expected %d", certificate.Batch, previous.Batch+1)
		default:
			if previous != nil && !isSlow {
				g.totals.addRequest(answer.Kind, answer.Outcome, history.NewInstant(time.UnixMilli(certificate.SlotStartUnixMillis)), answer.Start)
			}
			if _, isRecorded := g.recordedReads.LoadOrStore(readKey{answer.Kind, 0, id}, nil); !isRecorded {
				g.writer.BufferRecord(history.Record{Answer: answer})
			}
			previous = certificate
			return nil
		}
		g.writer.BufferRecord(history.Record{Answer: answer})
		return io.EOF
	})
}

// runSubscriber holds one additional subscription to m until ctx ends.
func (g *generator) runSubscriber(ctx context.Context, m *member, isSlow bool) {
	path := "/v1/events"
	if isSlow {
		path += "?from_batch=1"
	}
	for {
		start := history.ReadClock()
		countAttempt := func(outcome string) {
			g.totals.addRequest(history.RequestSubscribe, outcome, start, history.ReadClock())
		}
		outcome := m.openStream(ctx, path, "", net.KeepAliveConfig{}, func(body io.Reader) {
			countAttempt(history.OutcomeOK)
			g.checkStream(ctx, m, body, isSlow)
		})
		if outcome != history.OutcomeOK && ctx.Err() == nil {
			countAttempt(outcome)
		}
		if devnet.SleepFor(ctx, time.Second) != nil {
			return
		}
	}
}
