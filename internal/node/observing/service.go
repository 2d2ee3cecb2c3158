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
	"laketon.example/laketon/internal/version"
	"laketon.example/laketon/internal/wire"
)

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
	finished  chan *intervalSamples
	// releases holds the running and the staged release.
	releases atomic.Pointer[[2]observation.Release]

	mutex        sync.Mutex
	members      map[protocol.MemberID]memberSamples
	requests     map[protocol.MemberID]request
	requestCount int
}

// New returns a service. The caller runs [Service.RunSamples] and [Service.RunStamps].
func New(config Config) *Service {
	service := &Service{
		config: config, directory: filepath.Join(config.DataDirectory, "observations"), finished: make(chan *intervalSamples, maxPendingCount),
		members: make(map[protocol.MemberID]memberSamples), requests: make(map[protocol.MemberID]request),
	}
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

// RunSamples samples until ctx ends. An interval yields no observation unless the node has sampled at least half of it.
func (service *Service) RunSamples(ctx context.Context) {
	interval := service.config.Interval
	tickCount := int(interval / service.getTickInterval())
	for start := service.readWallClock().Truncate(interval); channels.WaitForDelay(ctx, service.getTickInterval()); {
		if next := service.readWallClock().Truncate(interval); !next.Equal(start) {
			service.mutex.Lock()
			samples := &intervalSamples{observation.Interval{StartUnixMillis: start.UnixMilli(), DurationMillis: uint32(interval.Milliseconds())}, service.members}
			service.members, start = make(map[protocol.MemberID]memberSamples), next
			service.mutex.Unlock()
			if 2*int(samples.members[service.config.Self].counts[observation.ColumnLinkedShare]) >= tickCount && len(service.finished) < maxPendingCount {
				service.finished <- samples
			}
		}
		service.readReleases()
		service.sampleMembers(tickCount)
	}
}

// RunStamps signs, stamps and stores each finished interval until ctx ends.
func (service *Service) RunStamps(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case samples := <-service.finished:
			for attempt := 1; service.readWallClock().Sub(samples.interval.GetEnd()) < observation.MaxStampDelay; attempt++ {
				err := service.storeObservation(ctx, samples)
				if err == nil || !channels.WaitForDelay(ctx, service.getTickInterval()) {
					break
				}
				// A handover makes one attempt fail.
				if attempt == 3 {
					service.config.Logger.Warn("cannot store an observation for the service report; the node keeps trying", "error", err)
				}
			}
			// A stamp has confirmed this time, if the file exists, so a wrong clock deletes nothing.
			if start := time.UnixMilli(samples.interval.StartUnixMillis); len(service.listFiles(start, samples.interval.GetEnd())) > 0 {
				for _, path := range service.listFiles(time.Time{}, start.Add(-retention)) {
					_ = os.Remove(path) // The next interval tries again.
				}
			}
		}
	}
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
	path := filepath.Join(service.directory, time.UnixMilli(samples.interval.StartUnixMillis).UTC().Format(fileNameLayout))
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
