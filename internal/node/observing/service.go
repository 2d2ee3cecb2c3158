// Package observing samples the members for the service report. After each interval it signs, stamps and stores one observation.
package observing

import (
	"context"
	"debug/buildinfo"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"laketon.example/laketon/internal/atomicfile"
	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/observation"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/stamp"
	"laketon.example/laketon/internal/storage/statefile"
	"laketon.example/laketon/internal/version"
	"laketon.example/laketon/internal/wire"
)

// DirectoryName names the directory of the observations in the data directory.
const DirectoryName = "observations"

const (
	retention       = 400 * 24 * time.Hour
	maxTickInterval = 10 * time.Second
	minTickCount    = 10
	stampTimeout    = time.Minute
	// maxPendingCount finished intervals can await their stamp during an outage. Further ones are dropped.
	maxPendingCount = 24
	fileNameLayout  = "20060102T150405Z.observation"
)

// Config holds the dependencies of a [Service]. Its functions are called concurrently.
type Config struct {
	Self          protocol.MemberID
	Logger        *slog.Logger
	Trust         *protocol.TrustStore
	Stamps        *stamp.Pool
	DataDirectory string
	StateFiles    *statefile.Monitor
	// Interval is a whole number of seconds that divides an hour.
	Interval    time.Duration
	ReadClock   func() protocol.Instant
	IsLinked    func(protocol.MemberID) bool
	SendMessage func(message *wire.Message, recipients ...protocol.MemberID)
	// SignHash signs protocol.BuildUploadMessage with the member's current identity key.
	SignHash func(protocol.Hash) (protocol.Signature, error)
}

// Service is safe for concurrent use. The voting loop never calls it.
type Service struct {
	config    Config
	directory string
	// hasPending signals an addition to pending.
	hasPending chan struct{}
	// fileMutex orders the writes of the samples file.
	fileMutex sync.Mutex
	// releases holds the running and the staged release.
	releases atomic.Pointer[[2]observation.Release]

	mutex sync.Mutex
	// current is being sampled, and pending holds the finished intervals that await their stamp.
	current      *intervalSamples
	pending      []*intervalSamples
	requests     map[protocol.MemberID]request
	requestCount int
}

// New returns a service. The caller runs [Service.RunSamples] and [Service.RunStamps].
func New(config Config) *Service {
	service := &Service{
		config: config, directory: filepath.Join(config.DataDirectory, DirectoryName), hasPending: make(chan struct{}, 1),
		requests: make(map[protocol.MemberID]request),
	}
	service.loadSamples()
	service.advanceInterval()
	service.readReleases()
	return service
}

// readReleases reads the version of the program laketon-staged beside this one, without running it.
func (service *Service) readReleases() {
	releases := [2]observation.Release{observation.Release(version.ReadBuild().Version), observation.NoRelease}
	if executable, err := os.Executable(); err == nil {
		if staged, err := buildinfo.ReadFile(filepath.Join(filepath.Dir(executable), "laketon-staged")); err == nil {
			releases[1] = observation.Release(staged.Main.Version)
		}
	}
	for index, release := range releases {
		releases[index] = release[:min(len(release), wire.MaxReleaseLength)]
	}
	service.releases.Store(&releases)
}

func (service *Service) getTickInterval() time.Duration {
	return min(service.config.Interval/minTickCount, maxTickInterval)
}

func (service *Service) readWallClock() time.Time {
	return time.Unix(0, service.config.ReadClock().UnixNanos)
}

func (service *Service) getTickCount() int {
	return int(service.config.Interval / service.getTickInterval())
}

// advanceInterval makes the present interval the current one. The previous yields no observation unless the node has sampled at least half of it.
func (service *Service) advanceInterval() (isAdvanced bool) {
	duration := service.config.Interval
	present := observation.Interval{StartUnixMillis: service.readWallClock().Truncate(duration).UnixMilli(), DurationMillis: uint32(duration.Milliseconds())}
	service.mutex.Lock()
	defer service.mutex.Unlock()
	previous := service.current
	if previous != nil && previous.Interval == present {
		return false
	}
	service.current = &intervalSamples{present, make(map[protocol.MemberID]memberSamples)}
	if previous != nil && 2*int(previous.Members[service.config.Self].Counts[observation.ColumnLinkedShare]) >= service.getTickCount() && len(service.pending) < maxPendingCount {
		service.pending = append(service.pending, previous)
		channels.TrySend(service.hasPending, struct{}{})
	}
	return true
}

// RunSamples samples until ctx ends. It saves the samples then, and at both ticks around the end of an interval.
func (service *Service) RunSamples(ctx context.Context) {
	defer service.saveSamples()
	for interval, tickInterval := service.config.Interval, service.getTickInterval(); channels.WaitForDelay(ctx, tickInterval); {
		isAdvanced := service.advanceInterval()
		service.readReleases()
		service.sampleMembers(service.getTickCount())
		if now := service.readWallClock(); isAdvanced || now.Add(tickInterval).Truncate(interval).After(now) {
			service.saveSamples()
		}
	}
}

func (service *Service) getOldestPending() *intervalSamples {
	service.mutex.Lock()
	defer service.mutex.Unlock()
	if len(service.pending) == 0 {
		return nil
	}
	return service.pending[0]
}

// RunStamps signs, stamps and stores each finished interval until ctx ends.
func (service *Service) RunStamps(ctx context.Context) {
	for {
		samples := service.getOldestPending()
		if samples == nil && channels.WaitForSignal(ctx, service.hasPending) {
			continue
		} else if samples == nil || !service.stampSamples(ctx, samples) {
			return
		}
		service.mutex.Lock()
		service.pending = service.pending[1:]
		service.mutex.Unlock()
		service.saveSamples()
	}
}

// stampSamples returns false if ctx ends before the observation of samples is stored or too old.
func (service *Service) stampSamples(ctx context.Context, samples *intervalSamples) bool {
	start, end := time.UnixMilli(samples.Interval.StartUnixMillis), samples.Interval.GetEnd()
	for attempt := 1; len(service.listFiles(start, end)) == 0; attempt++ {
		if service.readWallClock().Sub(end) >= observation.MaxStampDelay {
			return true
		}
		err := service.storeObservation(ctx, samples)
		if err != nil && !channels.WaitForDelay(ctx, service.getTickInterval()) {
			return false
		}
		// A handover makes one attempt fail.
		if err != nil && attempt == 3 {
			service.config.Logger.Warn("cannot store an observation for the service report; the node keeps trying", "error", err)
		}
	}
	// A stamp has confirmed this time, so a wrong clock deletes nothing.
	for _, path := range service.listFiles(time.Time{}, start.Add(-retention)) {
		_ = os.Remove(path) // The next interval tries again.
	}
	return true
}

func (service *Service) storeObservation(ctx context.Context, samples *intervalSamples) (err error) {
	config := &service.config
	record := &observation.Record{Observation: samples.buildObservation(config.Self, config.Trust.GetLatestVerifier())}
	hash := record.Observation.ComputeHash()
	if record.Signature, err = config.SignHash(hash); err != nil {
		return err
	}
	leaf := observation.BuildLeaf(hash, record.Signature)
	pending, err := config.Stamps.AddLeaves(leaf)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, stampTimeout)
	defer cancel()
	select {
	case <-pending.GetPublished():
	case <-ctx.Done():
		config.Stamps.CancelRequest(pending)
		return fmt.Errorf("wait for a stamp: %w", ctx.Err())
	}
	inclusion := pending.GetInclusion()
	record.Receipt = protocol.Receipt{Leaf: leaf, Paths: append(protocol.PathChain{pending.BuildPath(0)}, inclusion.Paths...), Certificate: *inclusion.Certificate}
	if err := record.CheckContent(config.Trust); err != nil {
		return err
	}
	if err := atomicfile.MakeDirectory(service.directory, 0o700); err != nil {
		return err
	}
	path := filepath.Join(service.directory, time.UnixMilli(samples.Interval.StartUnixMillis).UTC().Format(fileNameLayout))
	return atomicfile.WriteFile(path, observation.Framing.AppendRecord(nil, codec.Encode(record)), 0o600)
}

// listFiles returns the paths of the intervals that start at or after from, and before to, in order.
func (service *Service) listFiles(from, to time.Time) (paths []string) {
	entries, _ := os.ReadDir(service.directory) // It does not exist before the first observation.
	for _, entry := range entries {
		if start, err := time.Parse(fileNameLayout, entry.Name()); err == nil && !start.Before(from) && start.Before(to) {
			paths = append(paths, filepath.Join(service.directory, entry.Name()))
		}
	}
	return paths
}

// WriteObservations implements api.ObservationWriter. It omits unreadable and truncated files, which would hide the later ones.
func (service *Service) WriteObservations(output io.Writer, from, to time.Time) {
	for _, path := range service.listFiles(from, to) {
		content, _ := os.ReadFile(path)
		if _, rest, err := observation.Framing.CutRecord(content); err != nil || len(rest) > 0 {
			continue
		}
		if _, err := output.Write(content); err != nil {
			return
		}
	}
}
