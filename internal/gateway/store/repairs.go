package store

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"

	"laketon.example/laketon/internal/atomicfile"
	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/gateway/stream"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/storage/segmentlog"
)

// maxDamagedCount bounds the batches that wait for a repair. A further one is queued by its next read.
const maxDamagedCount = 64

// ErrDamaged reports a retained batch that is unreadable, and has been queued for a repair.
var ErrDamaged = errors.New("stored batch is damaged")

// GetDamagedBatches returns the queue of the batches that need SaveRepair. It may repeat a batch.
func (batches *Batches) GetDamagedBatches() <-chan uint64 { return batches.damaged }

// BatchRange holds the batches from First to Last.
type BatchRange struct{ First, Last uint64 }

// GetLostRanges returns the queue of the ranges in whose segments PruneBatches has found a loss.
func (batches *Batches) GetLostRanges() <-chan BatchRange { return batches.lost }

func (batches *Batches) checkFiles() error {
	err := batches.log.CheckFiles()
	if loss, isLoss := errors.AsType[*segmentlog.LossError](err); isLoss {
		channels.TrySend(batches.lost, BatchRange{loss.FirstNumber / 2, loss.LastNumber / 2})
	}
	return err
}

// getRepairPath returns the file that replaces a record of the log, which is append-only.
func (batches *Batches) getRepairPath(number uint64) string {
	return filepath.Join(batches.repairDirectory, strconv.FormatUint(number, 10))
}

// readRepairable returns the record of batch with the given number, from the log or from its repair.
func (batches *Batches) readRepairable(batch, number uint64) ([]byte, error) {
	isApplied := batch <= batches.GetAppliedBatch()
	payload, err := batches.log.ReadRecord(number)
	if err == nil || !isApplied || batch+1 < batches.GetFirstBatch() {
		return payload, err
	} else if repaired, err := segmentlog.ReadRecordFile(batches.getRepairPath(number)); err == nil && repaired.Number == number {
		return repaired.Payload, nil
	}
	channels.TrySend(batches.damaged, batch)
	return nil, fmt.Errorf("%w: batch=%d: %w", ErrDamaged, batch, err)
}

// CheckRecords returns the error of reading batch from the disk, without decoding its content.
func (batches *Batches) CheckRecords(batch uint64) error {
	_, err := batches.ScrubRecords(batch)
	return err
}

// ScrubRecords is CheckRecords, and also returns the size of the batch's content in bytes.
func (batches *Batches) ScrubRecords(batch uint64) (size int, err error) {
	outcome, err := batches.readStoredOutcome(batch)
	if err != nil || outcome.Descriptor == nil {
		return 0, err
	}
	body, err := batches.ReadBody(batch)
	return len(body), err
}

// SaveRepair stores an applied batch again. content is nil if it is void.
func (batches *Batches) SaveRepair(outcome *stream.Outcome, content *stream.Content) error {
	saveRecord := func(number uint64, parts ...[]byte) error {
		record := segmentlog.Record{Number: number, FurtherParts: parts}
		return segmentlog.WriteRecordFile(batches.getRepairPath(number), record, batches.faultHook)
	}
	err := atomicfile.MakeDirectory(batches.repairDirectory, 0o700)
	if content != nil {
		err = cmp.Or(err, saveRecord(computeBodyNumber(outcome.Batch), content.EncodeRecord()...))
	}
	return cmp.Or(err, saveRecord(computeOutcomeNumber(outcome.Batch), codec.Encode(&outcomeRecord{Outcome: *outcome})))
}

// pruneRepairs deletes the repairs of the records before firstNumber.
func (batches *Batches) pruneRepairs(firstNumber uint64) error {
	files, err := os.ReadDir(batches.repairDirectory)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	for _, file := range files {
		if number, parseErr := strconv.ParseUint(file.Name(), 10, 64); parseErr == nil && number < firstNumber {
			err = errors.Join(err, os.Remove(batches.getRepairPath(number)))
		}
	}
	return err
}
