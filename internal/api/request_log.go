package api

import (
	"cmp"
	"context"
	"log/slog"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"laketon.example/laketon/internal/protocol/document"
)

// Anyone can cause a refusal, so beyond this rate they are only counted. The log's queue then keeps room for other lines.
const refusalLinesPerSecond, refusalLineBurst = 10, 100

// requestOutcome is what a request leaves for the log and the metrics.
type requestOutcome struct {
	// problem is nil after a success.
	problem                    *document.Problem
	isPrivileged, isAuthorized bool
	clientSubject              string
	// attributes identify what a privileged call submitted.
	attributes []any
}

func addLogAttributes(response http.ResponseWriter, attributes ...any) {
	response.(*budgetedResponse).outcome.attributes = attributes
}

// refusalLog writes one kind of line at a limited rate, and each second the number of those that it has left out.
type refusalLog struct {
	logger       *slog.Logger
	level        slog.Level
	message      string
	limiter      *rate.Limiter
	omittedCount atomic.Int64
}

func newRefusalLog(logger *slog.Logger, level slog.Level, message string) *refusalLog {
	return &refusalLog{logger: logger, level: level, message: message, limiter: rate.NewLimiter(refusalLinesPerSecond, refusalLineBurst)}
}

func (log *refusalLog) writeLine(buildAttributes func() []any) {
	if log.omittedCount.Load() == 0 && log.limiter.Allow() {
		log.logger.Log(context.Background(), log.level, log.message, buildAttributes()...)
	} else if log.omittedCount.Add(1) == 1 {
		time.AfterFunc(time.Second, log.writeOmittedCount)
	}
}

func (log *refusalLog) writeOmittedCount() {
	if count := log.omittedCount.Swap(0); count > 0 {
		log.logger.Log(context.Background(), log.level, log.message, "omitted_count", count)
	}
}

// requestRecorder counts every request, and logs privileged calls and refusals.
type requestRecorder struct {
	logger                *slog.Logger
	refused, unauthorized *refusalLog
	counts                *prometheus.CounterVec
	durations             *prometheus.HistogramVec
	// routes is indexed by pattern, and constant during Serve.
	routes map[string]*routeRecorder
}

func newRequestRecorder(logger *slog.Logger) requestRecorder {
	return requestRecorder{
		routes: make(map[string]*routeRecorder),
		logger: logger, refused: newRefusalLog(logger, slog.LevelInfo, "request refused"), unauthorized: newRefusalLog(logger, slog.LevelWarn, "unauthorized call"),
		counts: prometheus.NewCounterVec(prometheus.CounterOpts{Name: "laketon_http_requests_total", Help: "Completed HTTP requests."}, []string{"route", "code"}),
		durations: prometheus.NewHistogramVec(prometheus.HistogramOpts{
			Name: "laketon_http_request_duration_seconds", Help: "Duration of successful HTTP requests, with their waits.", Buckets: []float64{.001, .005, .025, .1, .25, .5, 1, 2.5, 10},
		}, []string{"route"}),
	}
}

// routeRecorder is a requestRecorder for one pattern. A route has no series before its first request.
type routeRecorder struct {
	*requestRecorder
	pattern          string
	getSuccessSeries func() (prometheus.Counter, prometheus.Observer)
}

func (recorder *requestRecorder) addRoute(pattern string) *routeRecorder {
	recorder.routes[pattern] = &routeRecorder{recorder, pattern, sync.OnceValues(func() (prometheus.Counter, prometheus.Observer) {
		return recorder.counts.WithLabelValues(pattern, "200"), recorder.durations.WithLabelValues(pattern)
	})}
	return recorder.routes[pattern]
}

// requestSummary identifies a request in the log.
type requestSummary struct{ method, path, remoteAddress string }

func (recorder *routeRecorder) recordRequest(request requestSummary, outcome *requestOutcome, startedAt time.Time) {
	if outcome.problem == nil {
		count, duration := recorder.getSuccessSeries()
		count.Inc()
		duration.Observe(time.Since(startedAt).Seconds())
	} else {
		recorder.counts.WithLabelValues(recorder.pattern, strconv.Itoa(outcome.problem.Status)).Inc()
	}
	buildAttributes := func() []any { return outcome.buildAttributes(request.method, request.path, request.remoteAddress) }
	switch {
	case outcome.isAuthorized:
		recorder.logger.Info("privileged call", buildAttributes()...)
	case outcome.problem == nil:
	case outcome.isPrivileged || outcome.problem.Type == document.ProblemCleartextToken:
		recorder.unauthorized.writeLine(buildAttributes)
	case outcome.problem.Type != document.ProblemBatchNotFound && outcome.problem.Type != document.ProblemEvidenceNotFound && outcome.problem.Type != document.ProblemTraceNotFound:
		recorder.refused.writeLine(buildAttributes)
	}
}

func (outcome *requestOutcome) buildAttributes(method, path, remoteAddress string) []any {
	problem := cmp.Or(outcome.problem, &document.Problem{Status: http.StatusOK})
	attributes := []any{"method", method[:min(len(method), 20)], "path", path[:min(len(path), 200)], "remote_address", remoteAddress, "status", problem.Status}
	if outcome.clientSubject != "" {
		attributes = append(attributes, "client", outcome.clientSubject)
	}
	if outcome.problem != nil {
		attributes = append(attributes, "problem", string(problem.Type), "detail", problem.Detail)
	}
	return append(attributes, outcome.attributes...)
}
