package measure

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"laketon.example/laketon/internal/client"
	"laketon.example/laketon/internal/devnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/sse"
)

// connectTimeout is how long a member may take to accept a subscription.
const connectTimeout = 5 * time.Second

// Recorder subscribes to members' event streams and records when each certificate arrives.
// It verifies each distinct document once, and charges that duration to every delivery of it.
type Recorder struct {
	trust   *protocol.TrustStore
	client  *http.Client
	cancel  context.CancelFunc
	group   sync.WaitGroup
	streams []*stream

	mutex sync.Mutex
	// verifications maps the bytes of a document to their result. It grows by about one entry per batch.
	verifications map[string]*verification
}

// verification is computed by the stream that receives its document first.
type verification struct {
	certificate *document.Certificate
	duration    time.Duration
	err         error
	// done is closed once the other fields are set.
	done chan struct{}
}

type arrival struct {
	*verification
	receivedAt time.Time
}

type stream struct {
	member   devnet.Member
	arrivals []arrival
	// disconnectedAt is zero while the stream is connected.
	disconnectedAt time.Time
	// latest is the last of arrivals, for other goroutines.
	latest      atomic.Pointer[verification]
	isConnected atomic.Bool
}

// StartRecorder subscribes to each of members, and returns once each has accepted or failed.
// It leaves out those that failed, and resumes a stream that ends later.
func StartRecorder(ctx context.Context, trust *protocol.TrustStore, members []devnet.Member) *Recorder {
	ctx, cancel := context.WithCancel(ctx)
	transport := &http.Transport{
		DialContext:           (&net.Dialer{Timeout: connectTimeout}).DialContext,
		ResponseHeaderTimeout: connectTimeout,
		DisableKeepAlives:     true,
	}
	recorder := &Recorder{trust: trust, client: &http.Client{Transport: transport}, cancel: cancel, verifications: make(map[string]*verification)}
	streams := make([]*stream, len(members))
	var connecting sync.WaitGroup
	for index, member := range members {
		connecting.Go(func() {
			candidate := &stream{member: member}
			if body := recorder.connectStream(ctx, candidate); body != nil {
				streams[index] = candidate
				recorder.group.Go(func() { recorder.recordStream(ctx, candidate, body) })
			}
		})
	}
	connecting.Wait()
	recorder.streams = slices.DeleteFunc(streams, func(stream *stream) bool { return stream == nil })
	return recorder
}

// ListMembers returns the members that accepted the subscription.
func (recorder *Recorder) ListMembers() []devnet.Member {
	members := make([]devnet.Member, len(recorder.streams))
	for index, stream := range recorder.streams {
		members[index] = stream.member
	}
	return members
}

// getLatestCertificate returns the last certificate that stream delivered, or nil if there is none or it is invalid.
func (stream *stream) getLatestCertificate() *document.Certificate {
	latest := stream.latest.Load()
	if latest == nil {
		return nil
	}
	<-latest.done
	return latest.certificate
}

// connectStream subscribes after the latest certificate of stream. It returns nil if the member does not accept.
func (recorder *Recorder) connectStream(ctx context.Context, stream *stream) io.ReadCloser {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, stream.member.APIURL+"/v1/events", nil)
	if err != nil {
		return nil
	}
	request.Header.Set("Prefer", document.PreferOmitSeals) // As client.Watch does.
	if latest := stream.getLatestCertificate(); latest != nil {
		request.Header.Set("Last-Event-ID", strconv.FormatUint(latest.Batch, 10))
	}
	response, err := recorder.client.Do(request)
	if err != nil {
		return nil
	}
	if response.StatusCode != http.StatusOK {
		_ = response.Body.Close()
		return nil
	}
	stream.disconnectedAt = time.Time{}
	stream.isConnected.Store(true)
	return response.Body
}

func (recorder *Recorder) recordStream(ctx context.Context, stream *stream, body io.ReadCloser) {
	for {
		// The cause of a stream's end does not matter: its missing deliveries show in the waits.
		_ = sse.ReadEvents(body, func(name string, data []byte) error {
			if name == document.EventCertificate {
				receivedAt := time.Now()
				result := recorder.verifyOnce(ctx, stream.member.APIURL, data)
				stream.arrivals = append(stream.arrivals, arrival{result, receivedAt})
				stream.latest.Store(result)
			}
			return nil
		})
		_ = body.Close()
		if ctx.Err() != nil {
			return
		}
		stream.disconnectedAt = time.Now()
		stream.isConnected.Store(false)
		if devnet.PollUntil(ctx, func() bool { body = recorder.connectStream(ctx, stream); return body != nil }) != nil {
			return
		}
	}
}

// verifyOnce verifies data unless another stream has begun to, in which case it does not wait.
func (recorder *Recorder) verifyOnce(ctx context.Context, nodeURL string, data []byte) *verification {
	recorder.mutex.Lock()
	result, isKnown := recorder.verifications[string(data)]
	if !isKnown {
		result = &verification{done: make(chan struct{})}
		recorder.verifications[string(data)] = result
	}
	recorder.mutex.Unlock()
	if !isKnown {
		startedAt := time.Now()
		var nodeClient *client.Client
		if nodeClient, result.err = client.New(recorder.trust, nodeURL); result.err == nil {
			// The end of the recording must not fail a fetch of handovers.
			result.certificate, result.err = nodeClient.VerifyCertificate(context.WithoutCancel(ctx), data)
		}
		result.duration = time.Since(startedAt)
		close(result.done)
	}
	return result
}

// HasReached reports whether each connected member has delivered a certified time of instant or later.
func (recorder *Recorder) HasReached(instant time.Time) bool {
	return !slices.ContainsFunc(recorder.streams, func(stream *stream) bool {
		latest := stream.getLatestCertificate()
		return stream.isConnected.Load() && (latest == nil || latest.TimeUnixMillis < instant.UnixMilli())
	})
}

// FinishRecording closes the streams, and returns each member's history and the number of members that had
// disconnected permanently. It returns an [ErrViolation] if a member delivered an invalid certificate.
func (recorder *Recorder) FinishRecording() (histories []History, lostCount int, err error) {
	finishedAt := time.Now()
	recorder.cancel()
	recorder.group.Wait()
	for _, stream := range recorder.streams {
		history := History{Member: stream.member.ID, ObservedUntil: finishedAt}
		if !stream.disconnectedAt.IsZero() {
			history.ObservedUntil = stream.disconnectedAt
			lostCount++
		}
		for _, arrival := range stream.arrivals {
			if arrival.err != nil {
				return nil, 0, fmt.Errorf("%w: member=%d delivered an invalid certificate: %w", ErrViolation, history.Member, arrival.err)
			}
			history.Deliveries = append(history.Deliveries, Delivery{
				Batch:         arrival.certificate.Batch,
				HeaderHash:    arrival.certificate.HeaderHash,
				ParentHash:    arrival.certificate.GetDecoded().Header.ParentHash,
				CertifiedTime: time.UnixMilli(arrival.certificate.TimeUnixMillis),
				HeldAt:        arrival.receivedAt.Add(arrival.duration),
			})
		}
		histories = append(histories, history)
	}
	return histories, lostCount, nil
}
