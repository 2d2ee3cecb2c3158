// Package metrics exports a node's Prometheus metrics.
package metrics

import (
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/feed"
	"laketon.example/laketon/internal/node/core"
	"laketon.example/laketon/internal/node/health"
	"laketon.example/laketon/internal/node/proofs"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/storage/archive"
	"laketon.example/laketon/internal/version"
	"laketon.example/laketon/internal/wire"
)

// secondProcessWindow is how long a peer's report of a second process counts.
const secondProcessWindow = 10 * time.Minute

// Sources holds what a scrape reads.
type Sources struct {
	Self    protocol.MemberID
	Config  *config.Config
	Trust   *protocol.TrustStore
	Clock   *core.Clock
	Links   *core.Links
	Status  *health.Board
	Feed    *feed.Feed
	Archive *archive.Archive

	// These services use the timers, so the caller sets them after New and before the first scrape.
	GetCertificateAge               func() time.Duration
	SurveyMembers                   func() health.MemberHealth
	IsStandingOut, IsArchiveFailing func() bool
	Evidence                        *proofs.Service
}

// Collector holds the metrics that events update, with atomic operations. All
// others are read from the node during a scrape.
type Collector struct {
	Sources

	VoteLogSync, ArchiveSync *core.SyncTimer

	certifiedBatches, leaderlessRounds, ledBatches, voidBatches, missedSeals prometheus.Counter
	certificateWait                                                          prometheus.Histogram
	latestHeader                                                             atomic.Pointer[protocol.Header]
	// unsettled holds the batches that this member leads and whose seal is not yet recorded. It belongs to the voting loop.
	unsettled []uint64

	mutex sync.Mutex
	// secondProcessReports holds when each peer last relayed a probe of another process with this member's key.
	secondProcessReports map[protocol.MemberID]time.Duration
}

// New registers the metrics of a node with registry.
func New(registry *prometheus.Registry, sources Sources) *Collector {
	factory := promauto.With(registry)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	syncDurations := factory.NewHistogramVec(prometheus.HistogramOpts{
		Name: "laketon_sync_duration_seconds", Help: "Time to make a vote (with its signature) or an archive checkpoint durable.",
		Buckets: []float64{.0005, .001, .0025, .005, .01, .025, .05, .1, .25, .5, 1, 5},
	}, []string{"file"})
	metrics := &Collector{
		Sources: sources,

		VoteLogSync:      core.NewSyncTimer(syncDurations.WithLabelValues("vote_log")),
		ArchiveSync:      core.NewSyncTimer(syncDurations.WithLabelValues("archive")),
		certifiedBatches: newCounter("laketon_certified_batches_total", "Certificates that this process has followed, without back-filled history."),
		leaderlessRounds: newCounter("laketon_leaderless_rounds_total", "Rounds that those certificates prove leaderless."),
		ledBatches:       newCounter("laketon_led_batches_total", "Batches that this member led."),
		voidBatches:      newCounter("laketon_void_batches_total", "Batches of any leader that ended without a seal."),
		missedSeals:      newCounter("laketon_missed_seals_total", "Batches that this member led and that ended without a seal."),
		certificateWait: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "laketon_certificate_wait_seconds", Help: "Time from a batch's slot start until this node verified its certificate, by this node's clock.",
			Buckets: []float64{.01, .025, .05, .075, .1, .15, .25, .35, .5, 1, 2.5, 10},
		}),
		secondProcessReports: make(map[protocol.MemberID]time.Duration),
	}
	build := version.ReadBuild()
	factory.NewGauge(prometheus.GaugeOpts{Name: "laketon_info", Help: "Always 1. The labels identify the release, the member and its network.", ConstLabels: prometheus.Labels{
		"version": build.Version, "protocol_version": strconv.Itoa(build.ProtocolVersion),
		"member": strconv.Itoa(int(sources.Self)), "network_id": sources.Trust.GetLatestVerifier().NetworkID.String(),
	}}).Set(1)
	registry.MustRegister(metrics, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return metrics
}

func (metrics *Collector) FollowActions(now consensus.Instant, actions *consensus.Actions) {
	for _, commit := range actions.Commits {
		metrics.recordHeader(now, &commit.Certificate.Header)
	}
	for _, send := range actions.Sends {
		// The engine answers a probe only if its process id is not this process's.
		if reply, isReply := send.Message.Body.(*wire.ProbeReply); isReply && reply.Member == metrics.Self {
			metrics.mutex.Lock()
			metrics.secondProcessReports[send.To[0]] = now.Monotonic
			metrics.mutex.Unlock()
		}
	}
}

func (metrics *Collector) recordHeader(now consensus.Instant, header *protocol.Header) {
	metrics.latestHeader.Store(header)
	verifier := metrics.Trust.GetLatestVerifier()
	sealLag := metrics.Trust.GetSealLag(header.Batch)
	metrics.certifiedBatches.Inc()
	// The first rounds of a network lie below every member's horizon, and are always skipped.
	if header.Batch > 1 {
		metrics.leaderlessRounds.Add(float64(header.Round - header.ParentRound - 1))
	}
	if status := metrics.Status.GetSnapshot(); status.State != consensus.StateRecovering {
		slotStart := verifier.ComputeSlotStart(header.TimeUnixMillis)
		wait := max(0, time.Unix(0, now.UnixNanos).Sub(time.UnixMilli(slotStart)))
		metrics.certificateWait.Observe(wait.Seconds())
		metrics.Feed.RecordWait(header.Batch, slotStart, wait)
	}
	isVoid := header.SealDigest == nil && header.Batch > sealLag && !header.RaisesSealLag
	if isVoid {
		metrics.voidBatches.Inc()
	}
	for ; len(metrics.unsettled) > 0 && metrics.unsettled[0]+sealLag <= header.Batch; metrics.unsettled = metrics.unsettled[1:] {
		if isVoid && metrics.unsettled[0]+sealLag == header.Batch {
			metrics.missedSeals.Inc()
		}
	}
	if header.Leader == metrics.Self {
		metrics.ledBatches.Inc()
		metrics.unsettled = append(metrics.unsettled, header.Batch)
	}
}

func (metrics *Collector) countSecondProcessReports() (count int) {
	metrics.mutex.Lock()
	defer metrics.mutex.Unlock()
	for _, reportedAt := range metrics.secondProcessReports {
		if metrics.Clock.ReadMonotonic()-reportedAt < secondProcessWindow {
			count++
		}
	}
	return count
}
