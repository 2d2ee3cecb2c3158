package api

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"time"

	"laketon.example/laketon/internal/fairshare"
	"laketon.example/laketon/internal/feed"
	"laketon.example/laketon/internal/literal"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/storage/archive"
)

// maxSyncWait bounds the wait of a request for a certificate that the node has not synced.
const maxSyncWait = time.Second

// answer is a response body, or the error to send instead.
type answer struct {
	body []byte
	err  error
	// isProvisional means that a later lookup may give a different answer.
	isProvisional bool
}

// parseBatch returns the batch in the path of request.
func parseBatch(request *http.Request) (uint64, error) {
	batch, err := parseNumber("batch", request.PathValue("batch"), 0)
	if err == nil && batch == 0 {
		return 0, newProblem(document.ProblemBatchNotFound, "batch=0 does not exist: the first batch is 1")
	}
	return batch, err
}

func (server *Server) handleBatch(response http.ResponseWriter, request *http.Request) error {
	batch, err := parseBatch(request)
	if err != nil {
		return err
	}
	return server.serveLookup(response, request, nil, func(status nodeView, _ url.Values) answer {
		r, err := server.config.Feed.GetRecord(batch)
		return server.buildCertificateAnswer(r, err, status, fmt.Sprintf("batch=%d", batch))
	})
}

func (server *Server) handleLatestBatch(response http.ResponseWriter, request *http.Request) error {
	return server.serveLookup(response, request, nil, func(status nodeView, _ url.Values) answer {
		r, err := server.config.Feed.GetLatestRecord()
		if !status.mayAnswer() {
			err = feed.ErrNotFetched
		}
		return server.buildCertificateAnswer(r, err, status, "batch=latest")
	})
}

func parseInstant(query url.Values) (timeUnixMillis int64, err error) {
	instant, err := literal.ParseQueryTime(query.Get("at"))
	if err != nil {
		return 0, newProblem(document.ProblemInvalidParameter, "at=%.80q, %v", query.Get("at"), err)
	}
	return instant.UnixMilli(), nil
}

func (server *Server) handleBatchAt(response http.ResponseWriter, request *http.Request) error {
	return server.serveLookup(response, request, []string{"at"}, func(status nodeView, query url.Values) answer {
		timeUnixMillis, err := parseInstant(query)
		if err != nil {
			return answer{err: err}
		}
		r, err := server.config.Feed.FindByTime(timeUnixMillis)
		return server.buildCertificateAnswer(r, err, status, "at="+document.FormatTime(timeUnixMillis))
	})
}

func (server *Server) handleRound(response http.ResponseWriter, request *http.Request) error {
	round, err := parseNumber("round", request.PathValue("round"), 1)
	if err != nil {
		return err
	}
	return server.serveLookup(response, request, nil, func(status nodeView, _ url.Values) answer {
		claims := server.config.Feed.GetSnapshot().Claims
		r, err := server.config.Feed.FindByRound(round)
		isLeaderless := status.LeaderlessReason != "" && round <= status.Round && !status.exceedsMaxAge
		if errors.Is(err, feed.ErrNotCertified) && (status.mayAnswer() || isLeaderless) {
			return answer{body: encodeLine(buildOpenRound(round, status, claims)), isProvisional: true}
		}
		if err != nil {
			return server.buildErrorAnswer(err, status, fmt.Sprintf("round=%d", round))
		}
		certificate, err := r.GetDocument()
		if err != nil {
			return answer{err: err}
		}
		final, err := document.NewFinalRound(round, certificate)
		return answer{body: encodeLine(final), err: err}
	})
}

// buildOpenRound describes a round that no certificate decides yet.
func buildOpenRound(round uint64, status nodeView, claims []feed.Claim) *document.Round {
	if round == status.Round && status.LeaderlessReason != "" {
		return document.NewOpenRound(round, document.RoundLeaderless, status.LeaderlessReason)
	}
	for _, c := range slices.Backward(claims) {
		if c.Round == round {
			return document.NewOpenRound(round, document.RoundLeaderless, c.Reason)
		}
	}
	hasLaterRoundFailed := round < status.Round && status.LeaderlessReason != "" || len(claims) > 0 && round < claims[len(claims)-1].Round
	if hasLaterRoundFailed {
		return document.NewOpenRound(round, document.RoundLeaderless, reasonNoQuorum)
	}
	return document.NewOpenRound(round, document.RoundPending, "")
}

func (server *Server) buildCertificateAnswer(r *feed.Record, lookupErr error, status nodeView, subject string) answer {
	if lookupErr != nil {
		return server.buildErrorAnswer(lookupErr, status, subject)
	}
	body, err := r.GetJSON()
	return answer{body: body, err: err}
}

// buildErrorAnswer translates the error of a history lookup for subject. A node
// that is not current never says that a batch does not exist.
func (server *Server) buildErrorAnswer(err error, status nodeView, subject string) answer {
	switch isNotCertified := errors.Is(err, feed.ErrNotCertified); {
	case isNotCertified && status.mayAnswer():
		err = newProblem(document.ProblemBatchNotFound, "%s is not certified yet: the latest batch is %d", subject, server.config.Feed.GetLatestBatch())
	case isNotCertified || errors.Is(err, feed.ErrNotFetched):
		err = status.explainUnavailable(subject)
	case errors.Is(err, feed.ErrBeforeFirstBatch):
		return answer{err: newProblem(document.ProblemBatchNotFound, "%s: %v", subject, err)}
	case errors.Is(err, archive.ErrPruned):
		return answer{err: newProblem(document.ProblemBatchPruned, "%v; ask a member that keeps the whole history", err)}
	default:
		return answer{err: fmt.Errorf("look up %s: %w", subject, err)}
	}
	return answer{err: err, isProvisional: true}
}

// getKnownBatch returns the highest batch that the node knows to be certified, which may await its sync.
func (server *Server) getKnownBatch() uint64 {
	return max(server.config.Feed.GetAnnouncedBatch(), server.config.Trust.GetLastRetiredBatch())
}

// awaitView is getView once the batches that await their sync are delivered, so that no answer denies
// a certificate that the node holds. If that times out, the view is not current.
func (server *Server) awaitView(ctx context.Context) nodeView {
	if view := server.getView(); view.IsCatchingUp {
		return view
	}
	ctx, cancel := context.WithTimeout(ctx, maxSyncWait)
	defer cancel()
	isDelivered := server.config.Feed.WaitForBatch(ctx, server.getKnownBatch())
	view := server.getView()
	if !isDelivered {
		view.IsCatchingUp, view.LeaderlessReason = true, ""
	}
	return view
}

// serveLookup sends the answer of lookUp. While that is provisional and the request's wait has not expired,
// it repeats the lookup after each change, unless the node is detached. Without wait, a request waits only for a proved age.
func (server *Server) serveLookup(response http.ResponseWriter, request *http.Request, parameterNames []string, lookUp func(nodeView, url.Values) answer) error {
	query, freshness, err := parseFreshnessQuery(request, append(parameterNames, "wait", "max_age")...)
	if err != nil {
		return err
	}
	wait, err := parseWait(query, server.getRequestTimeout())
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(request.Context(), wait)
	defer cancel()
	for isWaiting := false; ; isWaiting = true {
		changed := server.config.Feed.GetSnapshot().Changed
		status := server.applyFreshness(response, server.getView(), freshness)
		if err := checkFork(status.NodeStatus); err != nil {
			return err
		}
		isSyncPending := status.trailsHandover || server.getKnownBatch() > server.config.Feed.GetLatestBatch()
		result := lookUp(status, query)
		mayWait := ctx.Err() == nil && !status.IsDetached && (query.Has("wait") || status.exceedsMaxAge)
		if result.isProvisional && isSyncPending && !mayWait {
			result = lookUp(server.applyFreshness(response, server.awaitView(request.Context()), freshness), query)
		}
		if result.isProvisional && fairshare.IsRevoked(ctx) {
			return errRevoked
		}
		if !result.isProvisional || !mayWait {
			if result.err == nil {
				server.writeJSON(response, result.body)
			}
			return result.err
		}
		if !isWaiting {
			lease, err := server.waitingRequests.acquireLease(ctx, request, 1)
			if err != nil {
				return err
			}
			defer lease.Release()
			ctx = lease.Context
			server.extendWriteDeadline(response, wait)
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}
