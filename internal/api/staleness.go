package api

import (
	"time"

	"laketon.example/laketon/internal/protocol/document"
)

// stalePeriodCount periods without a certificate tell a node that has lost the cluster from one that is reconnecting.
const stalePeriodCount = 4

// nodeView is the status on which one answer is based.
type nodeView struct {
	NodeStatus
	// staleAt is when the node becomes stale unless it gets a certificate. It is zero while the node would learn of every new batch.
	staleAt time.Time
	// isStale means that the cluster may have gone on without this node, so clients should ask another.
	isStale bool
}

func (server *Server) getView() nodeView {
	view := nodeView{NodeStatus: server.config.GetStatus()}
	if view.IsIsolated || view.IsCatchingUp || view.State == document.StateHalted {
		view.staleAt = server.config.Feed.GetSnapshot().AdvancedAt.Add(stalePeriodCount * server.getParameters().GetPeriod())
		view.isStale = !time.Now().Before(view.staleAt)
	}
	return view
}

// isCurrent reports whether the node may call a batch the latest, or say that something does not exist.
func (view nodeView) isCurrent() bool { return !view.IsCatchingUp && !view.isStale }

// explainUnavailable returns the problem for a subject that another node may hold.
func (view nodeView) explainUnavailable(subject string) error {
	if view.isStale {
		return newProblem(document.ProblemCatchingUp, "%s is not available: the node may be behind the cluster, with state=%s reason=%q peerCount=%d after batch %d; ask another node",
			subject, view.State, view.Reason, view.PeerCount, view.Batch)
	}
	return newProblem(document.ProblemCatchingUp, "%s is not available: the node is fetching it from its peers", subject)
}

// watchStaleness returns a channel that receives at staleAt, or nil if that is zero or past.
func (view nodeView) watchStaleness() <-chan time.Time {
	if view.staleAt.IsZero() || view.isStale {
		return nil
	}
	return time.After(time.Until(view.staleAt))
}
