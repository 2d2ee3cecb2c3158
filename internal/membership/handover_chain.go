package membership

import (
	"time"

	"laketon.example/laketon/internal/wire"
)

const (
	// chainQueryInterval is the number of periods before each group of chainQueryCount queries. A linked peer usually answers sooner.
	chainQueryInterval = 2
	chainQueryCount    = 4
)

// ChainQuery is a request for the peer port of a member of the previous member set.
type ChainQuery struct {
	Address string
	Request *wire.HandoverChainRequest
}

// chainRequester fetches the certificates and the frontier before the latest handover. The members
// that certified it may be the only ones that hold them, and may all have left and lost their links.
type chainRequester struct {
	*sharedState
	addresses *addressBook
	// nextQueryAt is 0 while the head has reached the latest handover.
	nextQueryAt time.Duration
}

func (r *chainRequester) advanceQueries() {
	start := r.config.Trust.GetTerm(r.verifier).Start
	if start == nil || r.head.Header.Batch >= start.Certificate.Header.Batch || r.verifier.MemberSet.FindMember(r.config.Self) == nil {
		r.nextQueryAt = 0
		return
	}
	if r.nextQueryAt == 0 {
		r.nextQueryAt = r.scheduleAfter(chainQueryInterval)
	}
	if !r.hasReached(r.nextQueryAt) {
		return
	}
	r.nextQueryAt = r.scheduleAfter(chainQueryInterval)
	for _, id := range drawSample(r.config.Random, r.listUnlinked(r.previous), chainQueryCount) {
		if address := r.addresses.getAddress(id); address != "" {
			r.actions.ChainQueries = append(r.actions.ChainQueries, ChainQuery{address, &wire.HandoverChainRequest{Batch: start.Certificate.Header.Batch}})
		}
	}
}
