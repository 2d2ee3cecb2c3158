package trace

import (
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"laketon.example/laketon/internal/explain"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/storage/statefile"
	"laketon.example/laketon/internal/storage/tracelog"
)

const (
	// recentTraceCount batches keep their trace in memory, late or not.
	recentTraceCount = 256
	// listedTraceCount is the length of the list of late batches.
	listedTraceCount = 32
)

// store holds the finished traces. It is safe for concurrent use.
type store struct {
	config            Config
	lateLog, errorLog rate.Sometimes
	// writeDuration is the time that writePending has taken since takeWriteDuration, and isWriting is set during it.
	writeDuration atomic.Int64
	isWriting     atomic.Bool

	// fileMutex guards the result of getLog.
	fileMutex sync.Mutex
	getLog    func() *tracelog.Log
	watches   []*statefile.File

	mutex  sync.Mutex
	recent [recentTraceCount]*explain.Trace
	// pending holds at most recentTraceCount late traces that await their write. Further ones are dropped.
	pending []*explain.Trace
	// lateBatches is ordered from the oldest write.
	lateBatches []uint64
}

func newStore(config Config) *store {
	s := &store{config: config, lateLog: rate.Sometimes{First: 10, Interval: 5 * time.Second}, errorLog: rate.Sometimes{Interval: time.Hour}}
	s.getLog = sync.OnceValue(func() *tracelog.Log {
		return tracelog.Open(config.DataDirectory, tracelog.DefaultFileSize, s.listBatch)
	})
	for _, name := range tracelog.FileNames {
		path := filepath.Join(config.DataDirectory, name)
		// Lost traces are only reported. The file must exist again, or its loss would be reported at every check.
		s.watches = append(s.watches, config.StateFiles.WatchFile(path, &s.fileMutex, func() error {
			file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
			if err != nil {
				return err
			}
			return file.Close()
		}))
	}
	return s
}

func (s *store) appendTrace(trace *explain.Trace) error {
	s.fileMutex.Lock()
	defer s.fileMutex.Unlock()
	for _, watch := range s.watches {
		_ = watch.RestoreIfLost() // It logs its error.
		defer watch.RecordState()
	}
	return s.getLog().AppendLine(trace.Batch, document.Encode(trace))
}

func (s *store) listBatch(batch uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !slices.Contains(s.lateBatches, batch) {
		s.lateBatches = append(s.lateBatches[max(0, len(s.lateBatches)+1-listedTraceCount):], batch)
	}
}

func (s *store) addTrace(trace *explain.Trace) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.recent[trace.Batch%recentTraceCount] = trace
	if trace.IsLate(s.config.Trust.GetLatestVerifier().MemberSet.Parameters) && len(s.pending) < recentTraceCount {
		s.pending = append(s.pending, trace)
	}
}

// takeWriteDuration lets the caller tell a slow disk from a pause of the process. During a write, it exceeds any pause.
func (s *store) takeWriteDuration() time.Duration {
	if s.isWriting.Load() {
		return 1 << 62
	}
	return time.Duration(s.writeDuration.Swap(0))
}

func (s *store) writePending() {
	s.mutex.Lock()
	pending := s.pending
	s.pending = nil
	s.mutex.Unlock()
	startedAt := s.config.ReadClock().Monotonic
	s.isWriting.Store(true)
	defer s.isWriting.Store(false)
	for _, trace := range pending {
		err := s.appendTrace(trace)
		if s.listBatch(trace.Batch); err != nil {
			s.errorLog.Do(func() {
				s.config.Logger.Warn("cannot store the trace of a late batch", "batch", trace.Batch, "error", err)
			})
		}
		// Batch 1 waits for the members to start.
		if late := s.summarizeTrace(trace).LateStep; trace.IsDelivered && trace.Batch > 1 && late != nil {
			s.lateLog.Do(func() {
				s.config.Logger.Info("batch was late; see 'laketon explain'",
					"batch", trace.Batch, "wait_ms", trace.WaitMillis, "round_count", len(trace.Rounds), "late_step", late.Step, "coordinator", late.Coordinator)
			})
		}
	}
	s.writeDuration.Add(int64(s.config.ReadClock().Monotonic - startedAt))
}

func (s *store) summarizeTrace(trace *explain.Trace) explain.Summary {
	return explain.Summary{
		Batch: trace.Batch, DueUnixMillis: trace.DueUnixMillis, WaitMillis: trace.WaitMillis, IsDelivered: trace.IsDelivered,
		LateStep: trace.FindLateStep(s.config.Trust.GetLatestVerifier().MemberSet.Parameters),
	}
}

func (s *store) findTrace(batch uint64) *explain.Trace {
	s.mutex.Lock()
	trace := s.recent[batch%recentTraceCount]
	s.mutex.Unlock()
	if trace == nil || trace.Batch != batch {
		s.fileMutex.Lock()
		defer s.fileMutex.Unlock()
		trace, _ = explain.ParseTrace(s.getLog().ReadLine(batch), batch) // A missing or damaged line gives nil.
	}
	return trace
}

// FindTrace implements api.TraceSource.
func (tracer *Tracer) FindTrace(batch uint64) *explain.Trace {
	if stalled := tracer.updateTraces(false); stalled != nil && stalled.Batch == batch {
		return stalled
	}
	return tracer.store.findTrace(batch)
}

// ListLateBatches implements api.TraceSource.
func (tracer *Tracer) ListLateBatches() []explain.Summary {
	s := tracer.store
	s.mutex.Lock()
	batches := slices.Clone(s.lateBatches)
	s.mutex.Unlock()
	summaries, stalled := []explain.Summary{}, tracer.updateTraces(false)
	for _, batch := range slices.Backward(batches) {
		if stalled != nil && stalled.Batch == batch {
			summaries = append(summaries, s.summarizeTrace(stalled))
		} else if trace := s.findTrace(batch); trace != nil && batch > 1 {
			summaries = append(summaries, s.summarizeTrace(trace))
		}
	}
	return summaries
}
