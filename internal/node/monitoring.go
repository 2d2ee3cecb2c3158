package node

import (
	"cmp"

	"laketon.example/laketon/internal/node/observing"
	"laketon.example/laketon/internal/node/trace"
	"laketon.example/laketon/internal/observation"
)

func (n *node) createObservingService() {
	n.services.observing = observing.New(observing.Config{
		Self: n.identity.ID, Logger: n.logger, Trust: n.trust, Stamps: n.stamps, DataDirectory: n.config.DataDirectory, StateFiles: n.stateFiles, SignHash: n.identity.SignUpload,
		Interval: cmp.Or(n.environment.ObservationInterval, observation.DefaultInterval), ReadClock: n.clock.ReadInstant, IsLinked: n.links.IsLinked, SendMessage: n.links.SendMessage,
	})
	n.server.AddObservationRoute(n.services.observing.WriteObservations)
}

func (n *node) createTracer() {
	config := trace.Config{
		Self: n.identity.ID, Logger: n.logger, Trust: n.trust, DataDirectory: n.config.DataDirectory, StateFiles: n.stateFiles, ReadClock: n.clock.ReadInstant, DefersPolls: n.clock.Pressure.DefersPolls,
		IsLinked: n.links.IsLinked, IsVoteMissing: n.services.turnout.IsVoteMissing, HandleTrace: n.services.observing.RecordTrace, SendMessage: n.links.SendMessage,
	}
	if latest, err := n.feed.GetLatestRecord(); err == nil && latest != nil {
		config.Head = latest.Certificate
	}
	n.services.tracer = trace.NewTracer(config)
	n.server.AddTraceRoutes(n.services.tracer)
}
