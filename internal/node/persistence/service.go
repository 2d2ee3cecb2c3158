// Package persistence writes the engine's certificates, checkpoints and seals, and releases a batch to clients only once it is durable.
package persistence

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/node/core"
	"laketon.example/laketon/internal/node/health"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/storage/archive"
	"laketon.example/laketon/internal/storage/handoverlog"
	"laketon.example/laketon/internal/storage/overflowlog"
	"laketon.example/laketon/internal/storage/statefile"
)

// Config holds the dependencies of a [Service].
type Config struct {
	Logger        *slog.Logger
	Trust         *protocol.TrustStore
	Engine        *core.EngineHandle
	Status        *health.Board
	SyncTimer     *core.SyncTimer
	DataDirectory string
	StateFiles    *statefile.Monitor
	Archive       *archive.Archive
	Handovers     *handoverlog.Log
	Overflow      *overflowlog.Log
	// OverflowCertificates holds those that Overflow had at the start.
	OverflowCertificates []*protocol.LeaderCertificate
	// Signer is nil on a node with a remote signer.
	Signer *signer.Signer
	// DeliveredBatch is the latest batch that clients may see at the start.
	DeliveredBatch   uint64
	StoreCertificate func(*protocol.LeaderCertificate) error
	// CheckGaps is called when the archive may lack a batch.
	CheckGaps func()
}

// Service owns the writers and the durability gate. Its methods run on the voting loop, unless they state otherwise.
type Service struct {
	engine  *core.EngineHandle
	archive *archiveWriter
	seals   *sealWriter
	gate    *durabilityGate
}

// New opens the seal log. It starts no goroutine.
func New(config Config) (*Service, error) {
	seals, err := openSealWriter(&config)
	if err != nil {
		return nil, err
	}
	writer := newArchiveWriter(&config)
	return &Service{engine: config.Engine, archive: writer, seals: seals, gate: newDurabilityGate(&config, writer.commits)}, nil
}

// RunTasks runs the writers until ctx ends.
func (service *Service) RunTasks(ctx context.Context) {
	writer := service.archive
	core.RunTasks(ctx, writer.commits.runWrites, writer.commits.runSyncs, writer.runWrites, writer.runScrubs, service.seals.runWrites)
}

// Close writes what is still queued, after RunTasks and the voting loop have ended.
func (service *Service) Close() error {
	return errors.Join(service.seals.writeRemainder(), service.archive.writeRemainder(service.engine.Engine))
}

// ListStoredSeals precedes RunTasks.
func (service *Service) ListStoredSeals() (seals []consensus.VerifiedSeal) {
	for _, seal := range service.seals.log.ListSeals() {
		seals = append(seals, consensus.VerifiedSeal(seal))
	}
	return seals
}

// LimitVotes keeps the engine from preparing a batch too far ahead of the disk.
func (service *Service) LimitVotes() { service.gate.limitVotes(service.engine.Engine) }

// StoreCommits queues the commits and seals of a pass. It returns the actions that clients may now see, and the engine's latest batch.
func (service *Service) StoreCommits(now time.Duration, actions *consensus.Actions) (released consensus.Actions, headBatch uint64) {
	service.seals.followActions(actions)
	service.archive.commits.followActions(actions)
	released = service.gate.releaseActions(now, actions)
	return released, service.gate.headBatch
}

// StoreRoundCertificates queues the other certificates of a pass, and may lower actions.Deadline.
func (service *Service) StoreRoundCertificates(now consensus.Instant, actions *consensus.Actions) {
	service.archive.followActions(service.engine.Engine, now, actions)
}

// DescribeDelivery follows each StoreCommits.
func (service *Service) DescribeDelivery(now time.Duration, status consensus.Status) health.Delivery {
	return service.gate.describeDelivery(now, status)
}

// IsFailing reports whether a write of the archive is being retried. Any goroutine may call it.
func (service *Service) IsFailing() bool { return service.archive.hasFailure() }
