package client

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"laketon.example/laketon/internal/backoff"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/sse"
)

// Errors of [Client.Watch].
var (
	// ErrInconsistentHistory reports consecutive certificates that both verify
	// but do not form a chain, which requires a third of the members to be faulty.
	ErrInconsistentHistory = errors.New("certificates do not form a chain")
	// ErrStalled reports a stream that fell behind by WatchOptions.StallTimeout.
	ErrStalled = errors.New("no timely certificate")
)

// The mean delay after every node has failed once doubles between these limits.
const (
	minRetryDelay = 50 * time.Millisecond
	maxRetryDelay = time.Second
)

// Event is one item of a watch. It is about one document, except that the seals accompany Certificate.
type Event struct {
	// Certificate is verified and extends the previous one.
	Certificate *document.Certificate
	// Seal is the final outcome of the earlier batch that Certificate records.
	// It comes from that header, so a node cannot omit it.
	Seal *document.Seal
	// EarlySeal, if not nil, is the final seal of the batch after that of Seal. Apply it
	// after Seal. The next certificate's Seal repeats that outcome.
	EarlySeal *document.Seal
	// EarlySeals are the final seals of later batches than that of Seal, each in the first event at which all earlier batches
	// are final too. Apply them in order after Seal, instead of EarlySeal, which is later with a seal lag above 2.
	EarlySeals []*document.Seal
	// Leaderless is either final, and then precedes the event of the certificate
	// that proves it, or one node's claim that a round has no quorum so far.
	Leaderless *document.Round
	// Evidence is verified, and accuses a member that the watch has not yet reported.
	Evidence *document.Evidence
	// ReceivedAt is when the event was read from the stream, before verification.
	ReceivedAt time.Time
}

// eventDecoder verifies the data of one event. It returns nil for an event that
// the watch has already delivered, as after a reconnection.
type eventDecoder func(trust *protocol.TrustStore, data []byte) (*Event, error)

// eventKinds creates, for each watch, a decoder for each kind of event that
// belongs to no batch. The file of each kind fills it during initialization.
var eventKinds = map[string]func() eventDecoder{}

// WatchOptions configures [Client.Watch]. The zero value is valid.
type WatchOptions struct {
	// FromBatch is the first batch. If it is 0, it is that of the first certificate that no other node shows to be outdated.
	FromBatch uint64
	// StallTimeout is how far a stream may fall behind the rate of certified
	// time before the next node is tried. That covers a silent node and one that
	// delivers slowly. It also limits the total wait for batches that other answers have
	// shown to exist. The default is four periods of the current member set, and at least 2 s.
	StallTimeout time.Duration
	// OnRetry, if set, receives the cause of each reconnection.
	OnRetry func(error)
	// OnStatus, if set, is called when the watched node reports that it is stale, and when the watch is current again.
	OnStatus func(document.StreamStatus)
}

// Watch calls handleEvent for every batch from options.FromBatch on, in order,
// exactly once and without gaps. When a stream fails it resumes on the next node.
// It then also reads the first node's stream, takes each certificate from the earlier of the two, and
// closes the other stream once the first node's is timely again. It keeps the stream of a stale node until another node has a later batch.
//
// Watch never returns nil. It returns the error of ctx or of handleEvent,
// ErrInconsistentHistory, or the errors of all nodes once each in succession has failed
// permanently: with ErrInvalidAnswer, or with a *document.Problem such as a pruned batch.
func (client *Client) Watch(ctx context.Context, options WatchOptions, handleEvent func(Event) error) error {
	state := &watchState{
		client:       client,
		handleEvent:  handleEvent,
		onStatus:     options.OnStatus,
		stallTimeout: timeoutRule{options.StallTimeout, computeStallTimeout},
		nextBatch:    options.FromBatch,
		decoders:     map[string]eventDecoder{},
	}
	state.sharedNextBatch.Store(options.FromBatch)
	for name, newDecoder := range eventKinds {
		state.decoders[name] = newDecoder()
	}
	nodeCount := len(client.nodeURLs)
	retryDelay, failureCount := minRetryDelay, 0
	var permanentFailures []error
	// hasFailed marks the nodes whose streams have ended since the last delivery.
	hasFailed := make([]bool, nodeCount)
	for index := int(client.preferredIndex.Load()); ; index = (index + 1) % nodeCount {
		previousBatch := state.nextBatch
		err := client.wrapNodeError(index, state.readStream(ctx, client.nodeURLs[index]))
		if fatalErr := cmp.Or(state.fatalErr, ctx.Err()); fatalErr != nil {
			return fatalErr
		}
		if state.nextBatch != previousBatch {
			retryDelay, failureCount, permanentFailures = minRetryDelay, 0, nil
			clear(hasFailed)
		}
		hasFailed[index] = true
		if !isPermanent(err) {
			permanentFailures = nil
		} else if permanentFailures = append(permanentFailures, err); len(permanentFailures) == nodeCount {
			return errors.Join(permanentFailures...)
		}
		if options.OnRetry != nil {
			options.OnRetry(err)
		}
		if later, isLater := errors.AsType[*laterBatchError](err); isLater {
			client.closeIdleConnections() // Behind a load balancer, they may lead to the stale node.
			// A node can present a batch and withhold its stream. Another jump to it would skip the nodes in between without end.
			if !hasFailed[later.nodeIndex] {
				index = later.nodeIndex - 1
			}
		}
		if errors.Is(err, errFailback) {
			client.preferredIndex.Store(0)
			index = -1
		} else if failureCount++; failureCount%nodeCount == 0 {
			if err := sleepUntil(ctx, time.Now().Add(retryDelay/2+rand.N(retryDelay))); err != nil {
				return err
			}
			retryDelay = backoff.DoubleDelay(retryDelay, minRetryDelay, maxRetryDelay)
		}
	}
}

// watchState is the part of a watch that outlives a connection.
type watchState struct {
	client       *Client
	handleEvent  func(Event) error
	onStatus     func(document.StreamStatus)
	stallTimeout timeoutRule
	decoders     map[string]eventDecoder

	// nextBatch is 0 while any batch is acceptable.
	nextBatch uint64
	// sharedNextBatch is nextBatch for the goroutines that poll.
	sharedNextBatch atomic.Uint64
	// parent is the last certificate delivered, or nil.
	parent *document.Certificate
	// backlog holds the results for the next certificate events of the current group, as far as they are verified.
	backlog []*document.Certificate
	// lastClaim is the last leaderless round delivered that was not final.
	lastClaim document.Round
	// isReportedStale is the last status that onStatus received.
	isReportedStale bool
	failback        failbackCounter
	paceMeter       paceMeter
	// fatalErr ends the watch.
	fatalErr error
}

// verifyBacklog verifies the certificates among events as one batch, if there are several. It pauses timer meanwhile.
func (state *watchState) verifyBacklog(events []sse.Event, timer *lagTimer) {
	var documents [][]byte
	for _, event := range events {
		if event.Name == document.EventCertificate {
			documents = append(documents, event.Data)
		}
	}
	if state.backlog = nil; len(documents) > 1 {
		timer.pauseTimer()
		defer timer.resumeTimer()
		state.backlog = document.VerifyCertificatePrefix(state.client.trust, documents)
	}
}

// verifyNextCertificate is [document.VerifyCertificate] for data, the next certificate event.
func (state *watchState) verifyNextCertificate(trust *protocol.TrustStore, data []byte) (*document.Certificate, error) {
	if len(state.backlog) == 0 {
		return document.VerifyCertificate(trust, data)
	}
	certificate := state.backlog[0]
	state.backlog = state.backlog[1:]
	// A handover that was fetched since verifyBacklog may have retired the member set.
	_, err := trust.CheckHeader(&certificate.GetDecoded().Header)
	return certificate, err
}

// deliverCertificate verifies the next certificate and delivers it after the
// leaderless rounds that it proves. Those come from its header, so a node cannot omit them.
func (state *watchState) deliverCertificate(ctx context.Context, nodeURL string, data []byte, receivedAt time.Time) error {
	certificate, err := verifyEvent(ctx, state, nodeURL, data, state.verifyNextCertificate)
	if err != nil {
		return err
	}
	if state.nextBatch == 0 {
		if err := state.client.checkFirstCertificate(ctx, nodeURL, certificate); err != nil {
			return err
		}
	} else if certificate.Batch != state.nextBatch {
		return fmt.Errorf("%w: batch=%d, expected %d", ErrInvalidAnswer, certificate.Batch, state.nextBatch)
	}
	if state.fatalErr = checkChain(state.parent, certificate); state.fatalErr != nil {
		return state.fatalErr
	}
	state.parent, state.nextBatch = certificate, certificate.Batch+1
	state.sharedNextBatch.Store(state.nextBatch)
	state.client.recordPace(state.paceMeter.measurePace(certificate))
	for _, round := range document.ListLeaderlessRounds(certificate) {
		if err := state.deliverEvent(Event{Leaderless: round, ReceivedAt: receivedAt}); err != nil {
			return err
		}
	}
	return state.deliverEvent(Event{
		Certificate: certificate, Seal: document.NewDueSeal(certificate), ReceivedAt: receivedAt,
		EarlySeal: document.NewNextDueSeal(certificate), EarlySeals: document.ListEarlySeals(certificate),
	})
}

func checkChain(parent, child *document.Certificate) error {
	if parent == nil {
		return nil
	}
	if parentHash := child.GetDecoded().Header.ParentHash; parentHash != parent.HeaderHash {
		return fmt.Errorf("%w: batch=%d has parentHash=%s, expected %s", ErrInconsistentHistory, child.Batch, parentHash, parent.HeaderHash)
	}
	if child.TimeUnixMillis <= parent.TimeUnixMillis {
		return fmt.Errorf("%w: batch=%d has time=%s, expected later than %s", ErrInconsistentHistory, child.Batch, child.Time, parent.Time)
	}
	if err := child.GetDecoded().Header.CheckRepeatedSeals(&parent.GetDecoded().Header); err != nil {
		return fmt.Errorf("%w: %w", ErrInconsistentHistory, err)
	}
	return nil
}

// deliverClaim delivers a leaderless round that is not final, unless it is
// repeated or already decided. A final one costs no signature check here,
// because deliverCertificate derives it.
func (state *watchState) deliverClaim(data []byte, receivedAt time.Time) error {
	var unverified document.Round
	if json.Unmarshal(data, &unverified) == nil && unverified.IsFinal {
		return nil
	}
	claim, err := document.ParseRound(state.client.trust, data)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidAnswer, err)
	}
	isDecided := state.parent != nil && claim.Round <= state.parent.Round
	if claim.Status != document.RoundLeaderless || isDecided || *claim == state.lastClaim {
		return nil
	}
	state.lastClaim = *claim
	return state.deliverEvent(Event{Leaderless: claim, ReceivedAt: receivedAt})
}

func (state *watchState) deliverDecoded(ctx context.Context, nodeURL string, decode eventDecoder, data []byte, receivedAt time.Time) error {
	event, err := verifyEvent(ctx, state, nodeURL, data, decode)
	if event == nil {
		return err
	}
	event.ReceivedAt = receivedAt
	return state.deliverEvent(*event)
}

func (state *watchState) deliverEvent(event Event) error {
	state.fatalErr = state.handleEvent(event)
	return state.fatalErr
}
