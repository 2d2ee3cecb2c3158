package api

import (
	"net/http"
	"net/url"
	"strconv"
	"time"

	"laketon.example/laketon/internal/literal"
	"laketon.example/laketon/internal/protocol/document"
)

// nodeView is the status on which one answer is based, with what the request accepts.
type nodeView struct {
	NodeStatus
	allowsStale bool
	// exceedsMaxAge means that the node has proved no age within the request's max_age.
	exceedsMaxAge bool
	// trailsHandover means that the node serves a handover whose batch is after its latest.
	trailsHandover bool
}

func (server *Server) getView() nodeView {
	return nodeView{NodeStatus: server.config.GetStatus(), trailsHandover: server.config.Trust.GetLastRetiredBatch() > server.config.Feed.GetLatestBatch()}
}

// IsCurrent is the value of document.CurrentHeader.
func (status NodeStatus) IsCurrent() bool { return !status.IsCatchingUp && !status.IsStale }

// mayAnswer reports whether the node may call a batch the latest, or say that something does not exist.
func (view nodeView) mayAnswer() bool {
	return (view.IsCurrent() || view.allowsStale && !view.MayLackDeliveredBatch) && !view.exceedsMaxAge && !view.trailsHandover
}

// explainUnavailable returns the problem for a subject that another node may hold.
func (view nodeView) explainUnavailable(subject string) error {
	switch {
	case view.exceedsMaxAge:
		return newProblem(document.ProblemCatchingUp, "%s is not available: the node cannot prove an age within max_age after batch %d; ask another node", subject, view.Batch)
	case view.allowsStale && view.MayLackDeliveredBatch:
		return newProblem(document.ProblemCatchingUp, "%s is not available: the node has not caught up since its start, and may have delivered batches after %d before it; ask another node", subject, view.Batch)
	case view.IsStale:
		return newProblem(document.ProblemCatchingUp, "%s is not available: the node is stale, with state=%s reason=%q peerCount=%d after batch %d; ask another node",
			subject, view.State, view.Reason, view.PeerCount, view.Batch)
	}
	return newProblem(document.ProblemCatchingUp, "%s is not available: the node is fetching it from its peers", subject)
}

func setCurrentHeader(response http.ResponseWriter, status NodeStatus) {
	response.Header().Set(document.CurrentHeader, strconv.FormatBool(status.IsCurrent()))
}

// freshnessQuery holds the parameters allow_stale and max_age. maxAge is 0 if that is absent.
type freshnessQuery struct {
	allowsStale bool
	maxAge      time.Duration
}

// parseFreshnessQuery is parseQuery for a request about the present. It admits max_age only if otherNames has it.
func parseFreshnessQuery(request *http.Request, otherNames ...string) (query url.Values, freshness freshnessQuery, err error) {
	if query, err = parseQuery(request, append(otherNames, "allow_stale")...); err != nil {
		return nil, freshness, err
	}
	if query.Has("max_age") {
		freshness.maxAge, err = literal.ParseDuration(query.Get("max_age"))
		if err != nil || freshness.maxAge <= 0 {
			return nil, freshness, newProblem(document.ProblemInvalidParameter, "max_age=%.80q, expected a positive duration, such as 2s", query.Get("max_age"))
		}
	}
	freshness.allowsStale, err = parseBool(query, "allow_stale", false)
	return query, freshness, err
}

// applyFreshness adds freshness to view, and sets the headers that describe the result. The caller reads the feed afterwards.
func (server *Server) applyFreshness(response http.ResponseWriter, view nodeView, freshness freshnessQuery) nodeView {
	setCurrentHeader(response, view.NodeStatus)
	view.allowsStale = freshness.allowsStale
	if freshness.maxAge > 0 {
		age, isProved := server.config.RequestProvedAge()
		view.exceedsMaxAge = !isProved || age > freshness.maxAge
		if isProved {
			response.Header().Set(document.AgeHeader, strconv.FormatInt((age+time.Millisecond-1).Milliseconds(), 10))
		}
	}
	return view
}
