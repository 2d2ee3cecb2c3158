package node

import (
	"context"

	"laketon.example/laketon/internal/api"
	"laketon.example/laketon/internal/hosttuning"
	"laketon.example/laketon/internal/node/proofs"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/replica"
	"laketon.example/laketon/internal/storage/overflowlog"
	"laketon.example/laketon/internal/transport"
)

// services holds what runs beside the engine. The router passes them messages, and the voting loop the engine's actions.
type services struct {
	metrics      *nodeMetrics
	clockMonitor *clockMonitor
	survey       *healthSurvey
	sealWriter   *sealWriter
	seals        *sealService
	signing      signingBackend
	archive      *archiveWriter
	overflow     *overflowlog.Log
	history      *replica.HistoryServer
	backfill     *replica.Backfill
	membership   *membershipService
	evidence     *proofs.Service
	stamps       *stampService
	lottery      *lotterySetting
	threads      *hosttuning.ThreadScaler
	garbage      *hosttuning.GarbageScheduler

	monitorTicker *hosttuning.PassTicker
	// overflowCertificates holds those that overflow had at the start.
	overflowCertificates []*protocol.LeaderCertificate
	// shared is nil without a remote signer.
	shared *sharedState
}

// createServices starts no goroutine.
func (n *node) createServices() (err error) {
	s := &n.services
	s.metrics = n.newMetrics()
	s.clockMonitor = newClockMonitor(n.trust, n.clock, n.links)
	s.survey = n.newHealthSurvey()
	replicaConfig := replica.Config{
		Trust: n.trust, Archive: n.archive, Peers: n.links, HasSpareCapacity: n.feed.IsOnPace,
		IsAccused: n.accused.IsAccused, ReportFork: n.engine.ReportFork, NotifyArchiveChanged: n.feed.NotifyArchiveChanged,
		NotifyRefetched: func(newestBatch uint64) { s.evidence.HandleRefetch(newestBatch) },
	}
	s.history, s.backfill = replica.NewHistoryServer(replicaConfig), replica.NewBackfill(replicaConfig)
	s.archive = n.newArchiveWriter(replicaConfig)
	n.closers = append(n.closers, func() error { return s.archive.writeRemainder(n.engine.Engine) })
	if s.sealWriter, err = n.openSealWriter(); err != nil {
		return err
	}
	if s.membership, err = n.startMembership(); err != nil {
		return err
	}
	if s.evidence, err = n.newEvidenceService(); err != nil {
		return err
	}
	if n.signerClient != nil {
		s.shared = n.newSharedState()
	}
	if s.lottery, err = n.loadLotterySetting(); err != nil {
		return err
	}
	s.stamps = n.newStampService()
	if n.signerClient != nil {
		s.signing = n.newLeaseService()
	} else {
		s.signing = n.newSigningService()
	}
	if s.threads, err = hosttuning.NewThreadScaler(n.engine.Inbox.Wake); err != nil {
		return err
	}
	s.garbage = hosttuning.NewGarbageScheduler()
	s.monitorTicker = hosttuning.NewPassTicker(transport.MonitorInterval)
	n.server.SetOverloadHandler(s.threads.ReportOverload)
	n.server.AddPageRoutes(api.OverviewSource{IsLinked: n.links.IsLinked, ListNonvoters: s.survey.listNonvoters, ReadWallClock: n.environment.ReadWallClock})
	return nil
}

// listTasks returns the functions that each run on a goroutine of their own until their context ends.
func (s *services) listTasks() []func(context.Context) {
	return []func(context.Context){
		s.signing.runSigner,
		s.archive.commits.runWrites,
		s.archive.commits.runSyncs,
		s.archive.runWrites,
		s.archive.runScrubs,
		s.sealWriter.runWrites,
		s.history.ServeRequests,
		s.backfill.RepairGaps,
		s.membership.runManager,
		s.evidence.RunTasks,
		s.stamps.runReceipts,
		s.stamps.runProofs,
		s.garbage.RunCollections,
	}
}
