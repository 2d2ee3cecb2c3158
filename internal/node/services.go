package node

import (
	"context"

	"github.com/prometheus/client_golang/prometheus"

	"laketon.example/laketon/internal/admission"
	"laketon.example/laketon/internal/evidence"
	"laketon.example/laketon/internal/freshness"

	"laketon.example/laketon/internal/api"
	"laketon.example/laketon/internal/hosttuning"
	"laketon.example/laketon/internal/node/failover"
	"laketon.example/laketon/internal/node/health"
	"laketon.example/laketon/internal/node/lottery"
	"laketon.example/laketon/internal/node/members"
	"laketon.example/laketon/internal/node/metrics"
	"laketon.example/laketon/internal/node/observing"
	"laketon.example/laketon/internal/node/persistence"
	"laketon.example/laketon/internal/node/proofs"
	"laketon.example/laketon/internal/node/signing"
	"laketon.example/laketon/internal/node/stamps"
	"laketon.example/laketon/internal/node/trace"
	"laketon.example/laketon/internal/node/turnout"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/replica"
	"laketon.example/laketon/internal/storage/overflowlog"
)

// services holds what runs beside the engine. The router passes them messages, and the voting loop the engine's actions.
type services struct {
	turnout      *turnout.Tracker
	tracer       *trace.Tracer
	observing    *observing.Service
	metrics      *metrics.Collector
	clockMonitor *health.ClockMonitor
	freshness    *freshness.Tracker
	survey       *health.Survey
	seals        *signing.Seals
	signing      signing.Backend
	persistence  *persistence.Service
	overflow     *overflowlog.Log
	history      *replica.HistoryServer
	backfill     *replica.Backfill
	membership   *members.Service
	evidence     *proofs.Service
	stamps       *stamps.Service
	lottery      *lottery.Setting
	threads      *hosttuning.ThreadScaler
	garbage      *hosttuning.GarbageScheduler

	// overflowCertificates holds those that overflow had at the start.
	overflowCertificates []*protocol.LeaderCertificate
	// failover is nil without a remote signer.
	failover *failover.Service
}

// createServices starts no goroutine.
func (n *node) createServices() (err error) {
	s := &n.services
	registry := prometheus.NewRegistry()
	s.metrics = metrics.New(registry, metrics.Sources{
		Self: n.identity.ID, Config: n.config, Trust: n.trust, Clock: n.clock, Links: n.links, Status: n.status, Feed: n.feed, Archive: n.archive,
	})
	registry.MustRegister(n.stateFiles.ListMetrics()...)
	n.credentials.registerChecks(registry, n.identity, n.signerClient)
	n.server.AddMetricsRoute(registry)
	n.createObservingService()
	s.turnout = turnout.NewTracker(turnout.Config{RecordVote: s.observing.RecordVote, Self: n.identity.ID, GetVerifier: n.trust.GetLatestVerifier, SendMessage: n.links.SendMessage})
	s.survey = health.NewSurvey(n.status, n.trust, n.links, n.archive, s.turnout.IsVoteMissing)
	n.createTracer()
	replicaConfig := replica.Config{
		Trust: n.trust, Archive: n.archive, Peers: n.links, HasSpareCapacity: n.feed.IsOnPace,
		IsAccused: n.accused.IsAccused, ReportFork: n.engine.ReportFork, NotifyArchiveChanged: n.feed.NotifyArchiveChanged,
		NotifyRefetched: func(newestBatch uint64) { s.evidence.HandleRefetch(newestBatch) },
		NotifyUnstored: func(from protocol.MemberID, certificates []protocol.LeaderCertificate, isRequested bool) {
			s.evidence.HandleUnstored(from, certificates, isRequested)
		},
	}
	s.history, s.backfill = replica.NewHistoryServer(replicaConfig), replica.NewBackfill(replicaConfig)
	s.persistence, err = persistence.New(persistence.Config{
		StateFiles: n.stateFiles,
		Logger:     n.logger, Trust: n.trust, Engine: n.engine, Status: n.status, SyncTimer: s.metrics.ArchiveSync, DataDirectory: n.config.DataDirectory,
		Archive: n.archive, Handovers: n.handovers, Overflow: s.overflow, OverflowCertificates: s.overflowCertificates, Signer: n.signer,
		DeliveredBatch: n.feed.GetLatestBatch(), StoreCertificate: replicaConfig.StoreCertificate, CheckGaps: s.backfill.CheckGaps,
	})
	if err != nil {
		return err
	}
	n.closers = append(n.closers, s.persistence.Close)
	if s.membership, err = n.startMembership(); err != nil {
		return err
	}
	if s.evidence, err = n.newEvidenceService(); err != nil {
		return err
	}
	settingConfig := lottery.Config{Logger: n.logger, Clock: n.clock, Engine: n.engine, DataDirectory: n.config.DataDirectory, StateFiles: n.stateFiles}
	if n.signerClient != nil {
		settingConfig.PublishState = func(state lottery.State) { s.failover.PublishLottery(state) }
	}
	if s.lottery, err = lottery.LoadSetting(settingConfig); err != nil {
		return err
	}
	n.server.AddLotteryRoute(s.lottery)
	s.stamps = stamps.New(n.trust, n.stamps, n.links, n.feed, n.accused)
	n.createSigningBackend()
	n.server.AddGatewayRoute(signing.NewGateway(n.engine, s.signing).SignStatement)
	s.threads = hosttuning.NewThreadScaler(n.environment.Host.CollectorProcs, n.engine.Inbox.Wake)
	s.metrics.GetCertificateAge, s.metrics.SurveyMembers, s.metrics.Evidence = s.survey.GetCertificateAge, s.survey.SurveyMembers, s.evidence
	s.metrics.IsStandingOut, s.metrics.IsArchiveFailing = s.lottery.IsStandingOut, s.persistence.IsFailing
	if s.failover != nil {
		s.metrics.SurveyMembers = s.failover.SurveyMembers
	}
	s.garbage = hosttuning.NewGarbageScheduler()
	n.server.SetOverloadHandler(s.threads.ReportOverload)
	n.server.AddPageRoutes(api.OverviewSource{IsLinked: n.links.IsLinked, ListNonvoters: s.survey.ListNonvoters, ReadWallClock: n.environment.ReadWallClock})
	return nil
}

// listTasks returns the functions that each run on a goroutine of their own until their context ends.
func (s *services) listTasks() []func(context.Context) {
	return []func(context.Context){
		s.signing.RunSigner,
		s.persistence.RunTasks,
		s.history.ServeRequests,
		s.backfill.RepairGaps,
		s.membership.RunManager,
		s.evidence.RunTasks,
		s.freshness.RunTasks,
		s.stamps.RunReceipts,
		s.stamps.RunProofs,
		s.garbage.RunCollections,
		s.turnout.RunSamples,
		s.tracer.RunUpdates,
		s.observing.RunSamples,
		s.observing.RunStamps,
	}
}

func (n *node) buildMembersConfig(offenders *admission.Offenders, canVote func() bool) members.Config {
	return members.Config{
		StateFiles: n.stateFiles,
		Logger:     n.logger, Trust: n.trust, Clock: n.clock, Identity: n.identity, Links: n.links, Engine: n.engine, Handovers: n.handovers,
		GenesisAddresses: n.genesis.ListAddresses(), Offenders: offenders, CanVote: canVote, AddSignerHandovers: n.addSignerHandovers,
		HandleSuspectedFork: func(fork *evidence.Fork) { n.services.evidence.HandleSuspectedFork(fork) },
	}
}

func (n *node) startMembership() (*members.Service, error) {
	membersConfig := n.buildMembersConfig(&n.admission.Offenders, n.status.CanVote)
	membersConfig.IsHistoryDisputed = &n.status.IsHistoryDisputed
	service, err := members.New(membersConfig)
	if err != nil {
		return nil, err
	}
	n.server.AddMembershipRoutes(service)
	n.closers = append(n.closers, n.handovers.Sync)
	return service, nil
}
