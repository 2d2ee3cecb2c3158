package observer

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"time"

	"laketon.example/laketon/internal/audit"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/storage/archive"
)

// BundleReader passes a bundle to consume, from its start at each call.
type BundleReader func(ctx context.Context, consume func(io.Reader) error) error

// ImportBundle stores the certificates, handovers and proofs of a bundle in a stopped member's data directory.
// It stores nothing unless every signature is valid and checkpoint authenticates all reported batches.
func ImportBundle(ctx context.Context, config Config, readBundle BundleReader, checkpoint protocol.Hash) (result ImportResult, err error) {
	var failure error
	destination, err := openStore(config, func(err error) { failure = cmp.Or(failure, err) })
	if err != nil {
		return result, err
	}
	err = destination.importBundle(ctx, requireSameContent(readBundle), checkpoint)
	result = ImportResult{destination.getLatestBatch(), destination.archive.CountMissingBatches(), len(destination.findings.Proofs)}
	if err == nil && (destination.countMissing() > 0 || destination.lacksFrontier()) {
		err = fmt.Errorf("%w: the bundles are stored, but the history up to latestBatch=%d is incomplete: missingBatchCount=%d missingProofCount=%d",
			ErrIncomplete, result.LatestBatch, result.MissingBatchCount, destination.missingProofCount.Load())
	} else if err == nil {
		err = destination.archive.RemoveAllExpiredSegments(ctx)
	}
	return result, errors.Join(failure, err, destination.archive.Close())
}

func (s *store) importBundle(ctx context.Context, readBundle BundleReader, checkpoint protocol.Hash) error {
	if s.isForked.Load() {
		return ErrFork
	}
	var report *audit.Report
	audited := copyWithoutHooks(s.trust, 0)
	err := readBundle(ctx, func(bundle io.Reader) (err error) {
		report, err = audit.VerifyBundle(ctx, audited, bundle, audit.Options{Checkpoint: &checkpoint, ChecksAllSignatures: true})
		return err
	})
	if err != nil {
		return err
	} else if report.CheckpointBatch < report.LastBatch {
		return fmt.Errorf("%w: the checkpoint is of batch %d, expected at least lastBatch=%d", ErrIncomplete, report.CheckpointBatch, report.LastBatch)
	}
	lastBatch := report.CheckpointBatch
	if err := cmp.Or(s.addAuditedHandovers(audited, lastBatch), s.archive.VerifyAllRecords(ctx)); err != nil {
		return err
	}
	// The batches after the checkpoint rest on signatures. They count only if their keys are not known to be retired, and cannot have expired.
	mayBeCurrent := !s.lacksKnownHandover(audited) && !isLongerChain(s.trust, audited)
	if lastTime, err := document.ParseTime(report.LastTime); err == nil && mayBeCurrent && time.Since(time.UnixMilli(lastTime)) <= protocol.RetentionTime {
		lastBatch = report.LatestBatch
		if err := s.addAuditedHandovers(audited, lastBatch); err != nil {
			return err
		}
	}
	var proofs []*protocol.Evidence
	err = readBundle(ctx, audit.Visitor{
		VisitCertificate: func(certificate *protocol.LeaderCertificate) error {
			if certificate.Header.Batch > lastBatch {
				return nil
			}
			return cmp.Or(s.archive.PutCertificate(certificate), ctx.Err())
		},
		VisitEvidence: func(proof *protocol.Evidence) error {
			proofs = append(proofs, proof)
			return nil
		},
	}.ReadBundle)
	if errors.As(err, new(*archive.ForkError)) {
		return fmt.Errorf("%w: %w", ErrFork, err)
	}
	s.loadLatest()
	for _, proof := range proofs {
		s.addProof(proof)
	}
	// If those batches are genuine, a network that resumes without them voids final seals.
	if err == nil && mayBeCurrent && report.LatestBatch > s.getLatestBatch() {
		return fmt.Errorf("%w: the batches up to the checkpoint's, %d, are stored, but the bundle continues to batch %d; unless running peers have those batches, confirm its header hash %s with a source that you trust, and pass that as the checkpoint",
			ErrIncomplete, report.CheckpointBatch, report.LatestBatch, report.LatestHeaderHash)
	}
	return err
}

// addAuditedHandovers stores the handovers of audited up to lastBatch, unless the store contradicts them.
func (s *store) addAuditedHandovers(audited *protocol.TrustStore, lastBatch uint64) error {
	for audited.GetLastRetiredBatch() > lastBatch {
		audited = copyWithoutHooks(audited, audited.GetLatestVerifier().MemberSet.Number-1)
	}
	if handover := findConflictingHandover(s.trust, audited); handover != nil {
		return fmt.Errorf("%w: the data directory has another handover to member set %d", ErrFork, handover.Update.Number)
	}
	if !isLongerChain(audited, s.trust) {
		return nil
	}
	if err := cmp.Or(s.checkStagedHandovers(s.trust, audited.ListHandovers()[len(s.trust.ListHandovers()):]), s.checkLoadedTerm(audited)); err != nil {
		return fmt.Errorf("%w: %w", ErrFork, err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return cmp.Or(s.addStagedHandovers(audited), s.syncHandovers())
}

// requireSameContent makes each later read yield only bytes that the first one has yielded, so that it needs no second audit.
func requireSameContent(readBundle BundleReader) BundleReader {
	var digests []protocol.Hash
	return func(ctx context.Context, consume func(io.Reader) error) error {
		return readBundle(ctx, func(bundle io.Reader) error { return consume(&blockChecker{source: bundle, digests: &digests}) })
	}
}

// blockChecker compares each block of source with its digest, which it appends if it is the first to read that block.
type blockChecker struct {
	source     io.Reader
	digests    *[]protocol.Hash
	blockIndex int
	block      bytes.Buffer
}

func (checker *blockChecker) Read(buffer []byte) (int, error) {
	const blockSize = 1 << 20
	if checker.block.Len() == 0 {
		_, err := checker.block.ReadFrom(io.LimitReader(checker.source, blockSize))
		digest := protocol.Hash(sha256.Sum256(checker.block.Bytes()))
		if checker.blockIndex == len(*checker.digests) {
			*checker.digests = append(*checker.digests, digest)
		} else if digest != (*checker.digests)[checker.blockIndex] {
			err = cmp.Or(err, errors.New("a bundle changed after its audit"))
		}
		if err != nil {
			checker.block.Reset()
			return 0, err
		}
		checker.blockIndex++
	}
	return checker.block.Read(buffer)
}
