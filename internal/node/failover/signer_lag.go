package failover

import (
	"time"

	"laketon.example/laketon/internal/wire"
)

// lagWatcher notices a signer that stays behind its node. In a stall, no new certificate makes the node resend the
// missing ones, and the engine does not repeat a refused vote.
type lagWatcher struct {
	reported   *wire.Progress
	reportedAt time.Time
}

// hasLagLasted reports whether the same report of a lag has been outstanding for timeout.
func (watcher *lagWatcher) hasLagLasted(reported *wire.Progress, timeout time.Duration) bool {
	if reported != watcher.reported {
		watcher.reported, watcher.reportedAt = reported, time.Now()
	}
	return reported != nil && time.Since(watcher.reportedAt) >= timeout
}
