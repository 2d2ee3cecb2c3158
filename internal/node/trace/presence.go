package trace

import (
	"cmp"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"laketon.example/laketon/internal/explain"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

// All nodes stall together, so these limits keep their requests from prolonging the stall.
const (
	maxRequestsPerTick   = 64
	maxRequestsPerSecond = 4
	maxRequestBurst      = 384
	// longStallDuration exempts a stall from the last two limits, which earlier short stalls can exhaust.
	longStallDuration = 3 * time.Second
	// minAnswerTimeout is extended by the member set's longest round trip.
	minAnswerTimeout = 300 * time.Millisecond
)

// presence learns which members are missing from the open batch. Only a coordinator or collector
// sees other members' messages, so during a stall each node asks every peer once.
type presence struct {
	config  Config
	limiter *rate.Limiter

	mutex sync.Mutex
	// anchoredAt holds the monotonic time of each member's latest anchor.
	anchoredAt map[protocol.MemberID]time.Duration
	polledAt   time.Duration
	// stalledAt is the monotonic time of the first poll for the open batch, or 0.
	stalledAt time.Duration
	// answerDeadlines holds a monotonic time for each member that was asked, or 0 once it has answered.
	answerDeadlines map[protocol.MemberID]time.Duration
	// causes holds the first cause that was found for each missing member.
	causes map[protocol.MemberID]explain.Cause
}

func newPresence(config Config) *presence {
	return &presence{
		config: config, limiter: rate.NewLimiter(maxRequestsPerSecond, maxRequestBurst), anchoredAt: make(map[protocol.MemberID]time.Duration),
		answerDeadlines: make(map[protocol.MemberID]time.Duration), causes: make(map[protocol.MemberID]explain.Cause),
	}
}

func (p *presence) markMissingLocked(id protocol.MemberID, cause explain.Cause) {
	if p.causes[id] == "" && id != p.config.Self {
		p.causes[id] = cause
	}
}

func (p *presence) checkDeadlineLocked(now time.Duration, id protocol.MemberID) {
	if deadline := p.answerDeadlines[id]; deadline != 0 && now > deadline {
		p.markMissingLocked(id, explain.CauseUnresponsive)
	}
}

func (p *presence) observeMessage(from protocol.MemberID, message *wire.Message) {
	switch message.Body.(type) {
	case *wire.Anchor, *wire.AnchorBundle, *wire.HealthReport:
	default:
		return
	}
	now := p.config.ReadClock().Monotonic
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch body := message.Body.(type) {
	case *wire.Anchor:
		p.anchoredAt[from] = now
	case *wire.AnchorBundle:
		nextMemberID := p.config.Trust.GetLatestVerifier().MemberSet.NextMemberID
		for _, run := range body.Runs {
			for index := range run.Entries {
				p.anchoredAt[min(run.Entries[index].Member, nextMemberID)] = now
			}
		}
	case *wire.HealthReport:
		if p.answerDeadlines[from] != 0 {
			if p.checkDeadlineLocked(now, from); !body.CanVote {
				p.markMissingLocked(from, explain.CauseImpaired)
			}
			p.answerDeadlines[from] = 0
		}
	}
}

// pollMembers runs during a stall.
func (p *presence) pollMembers(now protocol.Instant, set *protocol.MemberSet) {
	var recipients []protocol.MemberID
	p.mutex.Lock()
	mayAsk := now.Monotonic >= p.polledAt+tickInterval && !p.config.DefersPolls(now.Monotonic, len(set.Members))
	for index := range set.Members {
		id := set.Members[index].ID
		switch _, isAsked := p.answerDeadlines[id]; {
		case !p.config.IsLinked(id):
			p.markMissingLocked(id, explain.CauseUnlinked)
		case isAsked:
			p.checkDeadlineLocked(now.Monotonic, id)
		case mayAsk && len(recipients) < maxRequestsPerTick && p.takeRequestTokenLocked(now.Monotonic):
			p.answerDeadlines[id] = now.Monotonic + minAnswerTimeout + set.Parameters.GetMaxRoundTrip()
			p.polledAt, recipients = now.Monotonic, append(recipients, id)
		}
	}
	p.mutex.Unlock()
	if len(recipients) > 0 {
		p.config.SendMessage(&wire.Message{Body: new(wire.HealthRequest)}, recipients...)
	}
}

func (p *presence) takeRequestTokenLocked(now time.Duration) bool {
	p.stalledAt = cmp.Or(p.stalledAt, now)
	return p.limiter.AllowN(time.Unix(0, int64(now)), 1) || now-p.stalledAt >= longStallDuration
}

// checkAnchors runs at the coordinator of a batch that opened after the monotonic time openedAt.
func (p *presence) checkAnchors(openedAt time.Duration, set *protocol.MemberSet) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for index := range set.Members {
		if id := set.Members[index].ID; p.anchoredAt[id] < openedAt && p.config.IsLinked(id) {
			p.markMissingLocked(id, explain.CauseNoAnchor)
		}
	}
}

func (p *presence) listMissing(set *protocol.MemberSet) map[explain.Cause][]protocol.MemberID {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	missing := make(map[explain.Cause][]protocol.MemberID)
	for index := range set.Members {
		id := set.Members[index].ID
		if !p.config.IsLinked(id) {
			p.markMissingLocked(id, explain.CauseUnlinked)
		} else if p.config.IsVoteMissing(id) {
			p.markMissingLocked(id, explain.CauseNotVoting)
		}
		if cause := p.causes[id]; cause != "" {
			missing[cause] = append(missing[cause], id)
		}
	}
	return missing
}

func (p *presence) restoreMissing(missing map[explain.Cause][]protocol.MemberID) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for cause, ids := range missing {
		for _, id := range ids {
			p.markMissingLocked(id, cause)
		}
	}
}

func (p *presence) forgetBatch() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	clear(p.answerDeadlines)
	clear(p.causes)
	p.stalledAt = 0
}
