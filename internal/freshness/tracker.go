package freshness

import (
	"context"
	"crypto/rand"
	"sync"
	"sync/atomic"
	"time"

	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/feed"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/stamp"
)

const (
	// requestLifetime is how long nonces are stamped after a call of RequestProvedAge.
	requestLifetime = time.Minute
	// nonceTimeoutFactor times the stamp timeout passes before a nonce that no header covers is replaced.
	nonceTimeoutFactor = 4
	// A certified nonce confirms the wall clock for confirmationLifetime, in which 500 ppm are 0.45 s. Its renewal begins after confirmationInterval.
	confirmationInterval, confirmationLifetime = time.Minute, 15 * time.Minute
)

// Config holds the dependencies of a Tracker.
type Config struct {
	Trust *protocol.TrustStore
	// Feed supplies the latest batch and the clocks.
	Feed *feed.Feed
	// Exactly one of Stamps and RequestTime is set. RequestTime returns a verified header that covers a nonce drawn during the call, or nil.
	Stamps      *stamp.Pool
	RequestTime func(context.Context) *protocol.Header
	// IsClockSuspect reports that the wall clock may be slow. It is called concurrently and must not block.
	// If it is nil, the wall clock is trusted only while a certified nonce confirms it.
	IsClockSuspect func(now protocol.Instant) bool
	// IsClockSlow, if set, reports likewise that the peers' clocks show it to be slow. Their later replies may be forged, so only a certified nonce revokes that.
	IsClockSlow func(now protocol.Instant) bool
}

// Tracker measures the ages of a node's latest batch. It is safe for concurrent use.
type Tracker struct {
	config Config
	// provedAt is when the latest nonce that a served header covers was drawn, or nil.
	// That header and its descendants did not exist then.
	provedAt atomic.Pointer[protocol.Instant]
	// calibration is the most precise recent one, or nil.
	calibration atomic.Pointer[calibration]
	// wasClockSlow is set from a report of IsClockSlow until a certified nonce confirms the wall clock.
	wasClockSlow atomic.Bool
	// confirmation is the latest calibration that has confirmed the wall clock, or nil.
	confirmation atomic.Pointer[calibration]
	// proofMutex serializes the writers of provedAt, calibration and confirmation.
	proofMutex sync.Mutex
	// requestedUntil is the monotonic time until which a caller needs a proved age.
	requestedUntil atomic.Int64
	// lastTimelyBatch is the latest batch with which the node was current or idle.
	lastTimelyBatch atomic.Uint64
	wakeProofs      chan struct{}
}

// NewTracker starts no goroutine.
func NewTracker(config Config) *Tracker {
	tracker := &Tracker{config: config, wakeProofs: make(chan struct{}, 1)}
	if config.Stamps != nil {
		tracker.config.RequestTime = tracker.requestTimeFromPool
	}
	return tracker
}

func (tracker *Tracker) getParameters() protocol.Parameters {
	return tracker.config.Trust.GetLatestVerifier().MemberSet.Parameters
}

// GetState applies the rule now, so its result is right directly after a pause. It takes no lock.
func (tracker *Tracker) GetState() State {
	snapshot, now := tracker.config.Feed.GetSnapshot(), tracker.config.Feed.ReadClock()
	ages := Ages{Learned: now.Monotonic - snapshot.AdvancedAt, Certified: UnknownAge, Proved: tracker.measureProvedAge(now)}
	if tracker.isClockTrusted(now) && snapshot.Latest != nil {
		ages.Certified = time.Unix(0, now.UnixNanos).Sub(time.UnixMilli(snapshot.Latest.Header.TimeUnixMillis))
	}
	if held := tracker.calibration.Load(); snapshot.Latest != nil && held.isValid(now, tracker.getParameters()) {
		ages.Proved = min(ages.Proved, held.computeBatchAge(now, snapshot.Latest.Header.TimeUnixMillis, ages.Learned, ComputeClockAllowance(tracker.getParameters())))
	}
	state := ComputeState(tracker.getParameters(), ages)
	isRenewalDue := !state.IsIdle && tracker.config.IsClockSuspect == nil && !tracker.isClockConfirmed(tracker.confirmation.Load(), now, confirmationInterval)
	state.NeedsProof = (state.NeedsProof || isRenewalDue) && snapshot.Latest != nil
	state.Batch = tracker.config.Feed.GetSnapshotBatch(snapshot)
	return state
}

func (tracker *Tracker) isClockTrusted(now protocol.Instant) bool {
	if isSlow := tracker.config.IsClockSlow; isSlow != nil && isSlow(now) {
		tracker.wasClockSlow.Store(true)
		return false
	}
	if tracker.wasClockSlow.Load() {
		return false
	}
	if isSuspect := tracker.config.IsClockSuspect; isSuspect != nil {
		return !isSuspect(now)
	}
	return tracker.isClockConfirmed(tracker.confirmation.Load(), now, confirmationLifetime)
}

// isClockConfirmed reports whether proof, which may be nil, is younger than maxAge and shows the wall clock of now to be slow by at most half the stale timeout.
func (tracker *Tracker) isClockConfirmed(proof *calibration, now protocol.Instant, maxAge time.Duration) bool {
	return proof != nil && measureElapsed(proof.drawnAt, now) < maxAge && proof.measureSince(now, now.GetUnixMillis()) <= ComputeStaleTimeout(tracker.getParameters())/2
}

// GetLastTimelyBatch returns the latest batch with which the node was current or idle. Later ones arrived steadily, but late.
func (tracker *Tracker) GetLastTimelyBatch() uint64 { return tracker.lastTimelyBatch.Load() }

func (tracker *Tracker) measureProvedAge(now protocol.Instant) time.Duration {
	provedAt := tracker.provedAt.Load()
	if provedAt == nil {
		return UnknownAge
	}
	return measureElapsed(*provedAt, now)
}

// RequestProvedAge returns a bound on how long a batch after the feed's latest has been certified, and has
// the bound renewed for the next minute. The caller reads the feed afterwards. It never blocks.
func (tracker *Tracker) RequestProvedAge() (age time.Duration, isProved bool) {
	now := tracker.config.Feed.ReadClock()
	tracker.requestedUntil.Store(int64(now.Monotonic + requestLifetime))
	channels.SendSignal(tracker.wakeProofs)
	age = tracker.measureProvedAge(now)
	return age, age != UnknownAge
}

// RunTasks stamps the nonces, and wakes the feed's readers at each change of the state, until ctx ends.
func (tracker *Tracker) RunTasks(ctx context.Context) {
	var tasks sync.WaitGroup
	tasks.Go(func() { tracker.runProofs(ctx) })
	tracker.runNotifications(ctx)
	tasks.Wait()
}

func (tracker *Tracker) runNotifications(ctx context.Context) {
	source, timer := tracker.config.Feed, time.NewTimer(time.Hour)
	defer timer.Stop()
	for previous := tracker.GetState(); ctx.Err() == nil; {
		snapshot, state := source.GetSnapshot(), tracker.GetState()
		if !state.IsStale || state.IsIdle {
			tracker.lastTimelyBatch.Store(state.Batch)
		}
		if state.NeedsProof {
			channels.SendSignal(tracker.wakeProofs)
		}
		if state.IsStale != previous.IsStale || state.IsIdle != previous.IsIdle {
			source.NotifyArchiveChanged()
		}
		previous = state
		if !state.IsIdle {
			timer.Reset(state.ValidFor)
		}
		select {
		case <-snapshot.Changed:
		case <-timer.C:
		case <-ctx.Done():
		}
	}
}

func (tracker *Tracker) isProofNeeded() bool {
	return tracker.config.Feed.ReadClock().Monotonic < time.Duration(tracker.requestedUntil.Load()) || tracker.GetState().NeedsProof
}

// runProofs draws a nonce in each period, also while earlier ones are pending, so the proved age peaks at one period plus a nonce's latency.
func (tracker *Tracker) runProofs(ctx context.Context) {
	var pending sync.WaitGroup
	defer pending.Wait()
	for channels.WaitForSignal(ctx, tracker.wakeProofs) {
		for ctx.Err() == nil && tracker.isProofNeeded() {
			pending.Go(func() { tracker.stampNonce(ctx) })
			// The phase shifts, so one nonce in eight closely precedes its header, and calibrates precisely.
			channels.WaitForDelay(ctx, tracker.getParameters().GetPeriod()*7/8)
		}
	}
}

// stampNonce advances provedAt if the feed serves a header that covers a new nonce before the timeout.
func (tracker *Tracker) stampNonce(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, nonceTimeoutFactor*tracker.getParameters().GetStampTimeout())
	defer cancel()
	source := tracker.config.Feed
	drawnAt := source.ReadClock()
	if header := tracker.config.RequestTime(ctx); header != nil && source.WaitForBatch(ctx, header.Batch) {
		tracker.recordProof(drawnAt, header.TimeUnixMillis)
		source.NotifyArchiveChanged()
	}
}

// requestTimeFromPool implements Config.RequestTime with Config.Stamps.
func (tracker *Tracker) requestTimeFromPool(ctx context.Context) *protocol.Header {
	request, err := tracker.config.Stamps.AddLeaves(protocol.NewNonceLeaf([]byte(rand.Text())))
	if err != nil {
		return nil
	}
	if !channels.WaitForSignal(ctx, request.GetPublished()) {
		tracker.config.Stamps.CancelRequest(request)
		return nil
	}
	return &request.GetInclusion().Certificate.Header
}

// recordProof keeps the later instant, because one header can cover several nonces.
func (tracker *Tracker) recordProof(drawnAt protocol.Instant, certifiedUnixMillis int64) {
	tracker.proofMutex.Lock()
	defer tracker.proofMutex.Unlock()
	if previous := tracker.provedAt.Load(); previous == nil || previous.Monotonic < drawnAt.Monotonic {
		tracker.provedAt.Store(&drawnAt)
	}
	// Certified time was at most certifiedUnixMillis at drawnAt, so the difference bounds how slow the wall clock is now.
	if proof := (&calibration{drawnAt, certifiedUnixMillis}); tracker.isClockConfirmed(proof, tracker.config.Feed.ReadClock(), confirmationLifetime) {
		tracker.confirmation.Store(proof)
		tracker.wasClockSlow.Store(false)
	}
	// The replacement at half the lifetime leaves the other half for a run of late nonces.
	held := tracker.calibration.Load()
	if held == nil || measureElapsed(held.drawnAt, drawnAt) >= computeCalibrationLifetime(tracker.getParameters())/2 || held.measureSince(drawnAt, certifiedUnixMillis) >= 0 {
		tracker.calibration.Store(&calibration{drawnAt, certifiedUnixMillis})
	}
}
