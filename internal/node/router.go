package node

import (
	"log/slog"
	"time"

	"laketon.example/laketon/internal/api"
	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/node/route"
	"laketon.example/laketon/internal/transport"
	"laketon.example/laketon/internal/wire"
	"laketon.example/laketon/protocol"
)

// router is the node's [transport.Handler]. It passes each frame to its service, on the goroutine that read it.
type router struct {
	logger   *slog.Logger
	trust    *protocol.TrustStore
	status   *statusBoard
	server   *api.Server
	links    *peerLinks
	engine   *engineHandle
	services *services
}

// HandleFrame implements [transport.Handler].
func (r *router) HandleFrame(peer transport.PeerID, lane transport.Lane, frame []byte) {
	from := protocol.MemberID(peer)
	if lane == transport.LaneEvidence {
		r.services.evidence.handleFrame(from, frame)
		if r.server.IsAccused(from) {
			r.pauseLink()
		}
		return
	}
	message, err := wire.Decode(frame)
	if err != nil {
		r.logger.Debug("dropped a malformed message", "from", from, "error", err)
		r.pauseLink()
		return
	}
	if vote, isVote := message.Body.(*wire.Vote); isVote && vote.Statement.Type != protocol.TypeSkip && !r.status.getSnapshot().IsCoordinating && r.server.IsAccused(from) {
		r.pauseLink()
		return
	}
	r.services.evidence.observeMessage(from, message)
	r.services.membership.observeProgress(from, message.Progress)
	switch route.ClassifyMessage(message.Body) {
	case route.ServiceEngine:
		r.engine.inbox.pushMessage(from, message, len(frame))
	case route.ServiceMembership:
		r.services.membership.handleMessage(from, message, len(frame))
	case route.ServiceHistory:
		r.services.history.HandleMessage(from, message.Body)
		r.services.backfill.HandleMessage(from, message.Body)
	case route.ServiceClock:
		r.services.clockMonitor.handleMessage(from, message.Body)
	case route.ServiceStamps:
		r.services.stamps.handleMessage(from, message.Body)
	}
}

// linkPauseDivisor gives the share of a period for which pauseLink blocks.
const linkPauseDivisor = 8

// pauseLink delays the next read from a faulty peer whose frame was of no use to the round. A
// flood that stays within the transport's budgets then costs a round one or two reads of each link.
func (r *router) pauseLink() {
	if status := r.status.getSnapshot(); status.IsRoundActive || status.State == consensus.StateStalled {
		time.Sleep(min(getPeriod(r.trust), time.Second) / linkPauseDivisor)
	}
}

// HandleLinkState implements [transport.Handler].
func (r *router) HandleLinkState(peer transport.PeerID, processCount int) {
	id, isLinked := protocol.MemberID(peer), processCount > 0
	r.links.setLinked(id, isLinked)
	r.services.membership.handleLinkState(id, isLinked)
	r.services.evidence.handleLinkState(id, isLinked)
	r.engine.submitCall(func(engine *consensus.Engine, now consensus.Instant) { engine.HandleLinkState(now, id, processCount) })
}
