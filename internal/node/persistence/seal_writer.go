package persistence

import (
	"context"
	"log/slog"

	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/storage/seallog"
)

// sealQueueLength bounds the seals that wait for a slow disk. Further ones stay only in memory.
const sealQueueLength = 256

// sealWriter stores the seals that the engine has verified, on a goroutine of its own.
type sealWriter struct {
	logger    *slog.Logger
	log       *seallog.Log
	queue     chan consensus.VerifiedSeal
	isFailing bool
}

func openSealWriter(config *Config) (*sealWriter, error) {
	log, err := seallog.Open(config.DataDirectory, config.Trust)
	if err != nil {
		return nil, err
	}
	log.WatchFile(config.StateFiles)
	return &sealWriter{logger: config.Logger, log: log, queue: make(chan consensus.VerifiedSeal, sealQueueLength)}, nil
}

// followActions runs on the voting loop.
func (writer *sealWriter) followActions(actions *consensus.Actions) {
	for _, seal := range actions.Seals {
		channels.TrySend(writer.queue, seal)
	}
}

func (writer *sealWriter) runWrites(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case seal := <-writer.queue:
			writer.writeSeal(seal)
		}
	}
}

func (writer *sealWriter) writeSeal(seal consensus.VerifiedSeal) {
	err := writer.log.PutSeal(seallog.Seal(seal))
	if err != nil && !writer.isFailing {
		writer.logger.Error("seal write failed; this node keeps the seal in memory", "error", err)
	}
	writer.isFailing = err != nil
}

// writeRemainder runs after all goroutines have ended.
func (writer *sealWriter) writeRemainder() error {
	for len(writer.queue) > 0 {
		writer.writeSeal(<-writer.queue)
	}
	return writer.log.Close()
}
