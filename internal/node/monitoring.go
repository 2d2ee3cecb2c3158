package node

import "laketon.example/laketon/internal/node/trace"

func (n *node) createTracer() {
	config := trace.Config{
		Self: n.identity.ID, Logger: n.logger, Trust: n.trust, DataDirectory: n.config.DataDirectory, ReadClock: n.clock.ReadInstant,
		IsLinked: n.links.IsLinked, IsVoteMissing: n.services.turnout.IsVoteMissing, SendMessage: n.links.SendMessage,
	}
	if latest, err := n.feed.GetLatestRecord(); err == nil && latest != nil {
		config.Head = latest.Certificate
	}
	n.services.tracer = trace.NewTracer(config)
	n.server.AddTraceRoutes(n.services.tracer)
}
