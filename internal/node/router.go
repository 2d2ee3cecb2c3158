package node

import (
	"log/slog"

	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/node/core"
	"laketon.example/laketon/internal/node/route"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/transport"
	"laketon.example/laketon/internal/wire"
)

// router is the node's [transport.Handler]. It passes each frame to its service, on the goroutine that read it.
type router struct {
	logger   *slog.Logger
	links    *core.Links
	engine   *core.EngineHandle
	services *services
}

// HandleFrame implements [transport.Handler].
func (r *router) HandleFrame(peer transport.PeerID, lane transport.Lane, frame []byte) {
	from := protocol.MemberID(peer)
	if lane == transport.LaneEvidence {
		r.services.evidence.HandleFrame(from, frame)
		return
	}
	message, err := wire.Decode(frame)
	if err != nil {
		r.logger.Debug("dropped a malformed message", "from", from, "error", err)
		return
	}
	r.services.evidence.ObserveMessage(from, message, len(frame))
	r.services.membership.ObserveProgress(from, message.Progress)
	r.services.membership.ObserveChain(from, message)
	r.services.turnout.ObserveMessage(from, message)
	r.services.tracer.ObserveMessage(from, message)
	switch route.ClassifyMessage(message.Body) {
	case route.ServiceEngine:
		r.engine.Inbox.PushMessage(from, message, len(frame))
	case route.ServiceMembership:
		r.services.membership.HandleMessage(from, message, len(frame))
	case route.ServiceHistory:
		r.services.history.HandleMessage(from, message.Body)
		r.services.backfill.HandleMessage(from, message.Body)
	case route.ServiceMonitoring:
		r.services.clockMonitor.HandleMessage(from, message.Body)
		r.services.survey.HandleMessage(from, message)
		r.services.observing.HandleMessage(from, message.Body)
		if r.services.failover != nil {
			r.services.failover.HandleMessage(from, message.Body)
		}
	case route.ServiceStamps:
		r.services.stamps.HandleMessage(from, message.Body)
	}
}

// HandleLinkPath implements [transport.Handler].
func (r *router) HandleLinkPath(peer transport.PeerID, path wire.Path) {
	r.links.SetPath(protocol.MemberID(peer), path)
	r.engine.SubmitCall(func(engine *consensus.Engine, now consensus.Instant) {
		engine.HandleLinkPath(now, protocol.MemberID(peer), path)
	})
}

// HandleLinkState implements [transport.Handler].
func (r *router) HandleLinkState(peer transport.PeerID, processCount int) {
	id, isLinked := protocol.MemberID(peer), processCount > 0
	r.links.SetLinked(id, isLinked)
	r.services.survey.HandleLinkState(id, isLinked)
	r.services.membership.HandleLinkState(id, isLinked)
	r.services.evidence.HandleLinkState(id, isLinked)
	r.engine.SubmitCall(func(engine *consensus.Engine, now consensus.Instant) { engine.HandleLinkState(now, id, processCount) })
}
