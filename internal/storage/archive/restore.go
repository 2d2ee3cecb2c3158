package archive

import (
	"errors"
	"slices"

	"laketon.example/laketon/internal/protocol"
)

// ReadLatestRun returns, in ascending order, at most maxCount consecutive certificates that
// end at the highest readable batch up to maxBatch. It verifies no signature.
func (a *Archive) ReadLatestRun(maxBatch uint64, maxCount int) (run []protocol.LeaderCertificate, err error) {
	for batch := a.FindStoredBatch(min(maxBatch, MaxBatch)); batch > 0 && len(run) < maxCount; {
		certificate, err := a.ReadUnverified(batch)
		switch {
		case err == nil:
			run, batch = slices.Insert(run, 0, *certificate), batch-1
		case !errors.Is(err, ErrNotFound):
			return nil, err
		case len(run) > 0:
			return run, nil
		default:
			batch = a.FindStoredBatch(batch - 1)
		}
	}
	return run, nil
}

// FindRunEnd returns the last batch of the consecutive stored ones after batch, or batch if there is none.
func (a *Archive) FindRunEnd(batch uint64) uint64 { return batch + a.countStored(batch+1) }
