package fetch

import (
	"context"
	"errors"
	"time"

	"golang.org/x/time/rate"

	"laketon.example/laketon/internal/gateway/chain"
	"laketon.example/laketon/internal/gateway/core"
	"laketon.example/laketon/internal/gateway/peer"
	"laketon.example/laketon/internal/protocol"
)

const (
	// certificateGroupSize is the number of certificates that share one sync. After a crash, the node supplies the unsynced ones again.
	certificateGroupSize = 16
	// maxArchivedPerSecond bounds the requests to the node while certificates/ is filled.
	maxArchivedPerSecond = 200
	// archiveSkipTimeout is how long peers may fail to supply the pruned certificate of an applied batch before later ones are stored without it.
	archiveSkipTimeout = 30 * time.Second
)

// ArchiveCertificates stores each certificate from the first retained batch on, until ctx ends.
func (fetcher *Fetcher) ArchiveCertificates(ctx context.Context) {
	if fetcher.Batches.WaitForBatch(ctx, 1) != nil {
		return
	}
	limiter := rate.NewLimiter(maxArchivedPerSecond, certificateGroupSize)
	var unsynced []*protocol.LeaderCertificate
	for number := fetcher.Certificates.GetLastBatch() + 1; limiter.Wait(ctx) == nil; {
		batch := fetcher.waitForAvailableBatch(ctx, number)
		if batch == nil {
			return
		}
		// A handover can be the last certificate that the node receives.
		if number, unsynced = batch.Number+1, append(unsynced, batch.Certificate); len(unsynced) == certificateGroupSize || batch.Verifier.IsHandover(batch.Header) {
			fetcher.ReportFailure(core.OperationDisk, fetcher.Certificates.PruneCertificates(fetcher.Batches.GetFirstBatch()))
			fetcher.RetryOperation(ctx, core.OperationDisk, func() error { return fetcher.Certificates.AppendCertificates(unsynced) })
			unsynced = nil
		}
	}
}

// waitForAvailableBatch returns the first retained batch from number on whose certificate the node or a peer supplies, or nil once ctx ends.
func (fetcher *Fetcher) waitForAvailableBatch(ctx context.Context, number uint64) (batch *chain.Batch) {
	// The reader needs the later batches' certificates too, so only those up to appliedBatch are ever given up.
	startTime, appliedBatch := time.Now(), fetcher.Batches.GetAppliedBatch()
	fetcher.RetryOperation(ctx, core.OperationNode, func() (err error) {
		number = max(number, fetcher.Batches.GetFirstBatch())
		if batch, err = fetcher.Chain.WaitForBatch(ctx, number); err == nil {
			return nil
		} else if pruned, isPruned := errors.AsType[*peer.PrunedError](err); isPruned {
			number = pruned.FirstBatch
		} else if number <= appliedBatch && time.Since(startTime) >= archiveSkipTimeout {
			if _, nodeErr := fetcher.Chain.Node.GetCertificate(ctx, number); chain.IsPruned(nodeErr) {
				if firstBatch, _, nodeErr := fetcher.findFirstAtNode(ctx, number, appliedBatch+1); nodeErr == nil {
					number = firstBatch
				}
			}
		}
		return err
	})
	return batch
}
