package archive

import (
	"fmt"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

// AddUnwritten makes verified certificates that another file holds readable from memory, until PutCertificate writes them.
// It skips a batch that has a valid record or is older than the retained ones. It writes nothing, so it also works in a read-only
// archive and on a full disk. isDurable reports whether that file is synced. The call precedes all concurrent use of the archive.
func (a *Archive) AddUnwritten(certificates []*protocol.LeaderCertificate, isDurable bool) error {
	for _, certificate := range certificates {
		batch := certificate.Header.Batch
		if batch < a.GetOldestBatch() || batch > MaxBatch {
			continue
		}
		if run, err := a.readBatchRun(batch, 1); err != nil {
			return fmt.Errorf("read batch %d: %w", batch, err)
		} else if decodeCertificate(run, batch) == nil {
			a.unwritten.Store(batch, codec.Encode(certificate))
		}
		if latestBatch := a.GetLatestBatch(); batch > latestBatch || batch == latestBatch && isDurable {
			a.isLatestListed = isDurable
		}
		a.addStored(batch, batch)
	}
	return nil
}

// readBatchRun returns at most maxCount consecutive valid records from batch on.
func (a *Archive) readBatchRun(batch, maxCount uint64) (recordRun, error) {
	if encoded, isUnwritten := a.unwritten.Load(batch); isUnwritten {
		return recordRun{encoded.([]byte)}, nil
	}
	return a.batches.readRun(leaderSeries, batch-1, maxCount)
}
