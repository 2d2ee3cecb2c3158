package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

// Options configures [VerifyBundle].
type Options struct {
	// Checkpoint, if not nil, is a header hash that the bundle must contain. It
	// authenticates that header and all before it, so their signatures are not checked.
	Checkpoint *protocol.Hash
	// ChecksAllSignatures checks those signatures as well.
	ChecksAllSignatures bool
	// Handovers, those to member sets 1, 2, ..., supply the handover of the bundle's last certificate if the bundle lacks it.
	Handovers []*protocol.Handover
	// ReportProgress, if not nil, is called with the offset that the audit has reached.
	ReportProgress func(byteCount int64)
}

// auditor checks the records of one bundle in order.
type auditor struct {
	trust      *protocol.TrustStore
	options    Options
	signatures *signatureChecker
	*reportBuilder

	lastType recordType
	// previous is the last header, and previousHash its hash. Before the first
	// certificate it is the parent of batch 1, or nil if the bundle starts later.
	previous     *protocol.Header
	previousHash protocol.Hash
	// path links previous to the next header, if that is not its child.
	path *protocol.Path
	// lastHandoverBatch is the batch of the bundle's last handover, or 0.
	lastHandoverBatch uint64
	// omittedHandoverBatch is a reported batch that retires its member set without a handover record, or 0.
	omittedHandoverBatch uint64
	// isCoveredSet holds the hashes of the member sets before the first one of trust.
	isCoveredSet map[protocol.Hash]bool
}

// VerifyBundle checks the bundle in input against trust, and adds the bundle's
// handovers to trust. An error that wraps ErrInvalidBundle names the first
// invalid record; any other is one of I/O. After an error, trust must be discarded.
// The bundle has passed only if [Report.CheckComplete] returns nil too.
func VerifyBundle(ctx context.Context, trust *protocol.TrustStore, input io.Reader, options Options) (*Report, error) {
	return runAudit(ctx, input, options, newReportBuilder(trust, nil))
}

// ListBatches reads the bundle of report again and passes its batches from
// FirstBatch to LastBatch to visit. It fails if input has other headers.
func (report *Report) ListBatches(ctx context.Context, input io.Reader, visit func(*Batch) error) error {
	_, err := runAudit(ctx, input, Options{Checkpoint: &report.LatestHeaderHash}, newReportBuilder(report.trust, func(batch *Batch) error {
		batch.AuthenticatedBy = report.getAuthenticator(max(batch.Batch, batch.SealBatch))
		return visit(batch)
	}))
	return err
}

func runAudit(ctx context.Context, input io.Reader, options Options, builder *reportBuilder) (*Report, error) {
	reader, err := newRecordReader(input)
	if err != nil {
		return nil, err
	}
	a := &auditor{trust: builder.report.trust, options: options, signatures: newSignatureChecker(), reportBuilder: builder, isCoveredSet: map[protocol.Hash]bool{}}
	for c := range iterateChunks(ctx, reader) {
		if err = cmp.Or(a.checkChunk(c), a.visitErr, a.signatures.getFailure()); err != nil {
			break
		}
		if options.ReportProgress != nil {
			options.ReportProgress(c.records[len(c.records)-1].offset)
		}
	}
	// Every checked signature precedes the record that err is about. So a changed
	// header is named itself, rather than the child that no longer links to it.
	if err = cmp.Or(a.signatures.waitForChecks(), err, ctx.Err()); err != nil {
		return nil, err
	}
	if options.Checkpoint != nil && a.report.CheckpointBatch == 0 {
		return nil, fmt.Errorf("%w: no header up to batch %d has the checkpoint hash %s: the history is forged, or the bundle was exported without the checkpoint's batch",
			ErrInvalidBundle, a.report.LatestBatch, options.Checkpoint)
	}
	return a.finishReport()
}

func (a *auditor) checkChunk(c *chunk) error {
	// The certificates from runStart to certificateCount await a signature check by runVerifier.
	var runVerifier *protocol.Verifier
	runStart, certificateCount := 0, 0
	finishRun := func() {
		if runVerifier != nil {
			a.signatures.startCheck(runVerifier, c.certificates[runStart:certificateCount])
			a.report.VerifiedSignatureCount += uint64(certificateCount - runStart)
		}
		runStart = certificateCount
	}
	defer finishRun()
	a.addHandoverRun(c.records)
	for _, current := range c.records {
		err := a.checkOrder(current.kind)
		if err == nil && current.kind == recordCertificate {
			isCoveredByCheckpoint := a.options.Checkpoint != nil && a.report.CheckpointBatch == 0
			var verifier *protocol.Verifier
			verifier, err = a.checkCertificate(&c.certificates[certificateCount], c.headerHashes[certificateCount])
			if isCoveredByCheckpoint && !a.options.ChecksAllSignatures {
				verifier = nil
			}
			if verifier != runVerifier {
				finishRun()
				runVerifier = verifier
			}
			certificateCount++
		} else if err == nil {
			err = a.checkRecord(current)
		}
		if err != nil {
			return a.locateError(current, markInvalid(err))
		}
		a.lastType = current.kind
	}
	return a.locateError(c.failed, c.err)
}

// locateError names the record of err, and the batch that is expected there.
func (a *auditor) locateError(current record, err error) error {
	if err == nil {
		return nil
	}
	location := fmt.Sprintf("record %d at byte %d", current.index, current.offset)
	switch report := a.report; {
	case a.lastType == recordManifest || a.lastType == recordHandover:
		location += fmt.Sprintf(" (a handover or batch %d)", report.FirstBatch)
	case a.lastType == recordCertificate && report.LatestBatch < report.LastBatch:
		location += fmt.Sprintf(" (batch %d)", report.LatestBatch+1)
	case a.lastType != 0:
		location += fmt.Sprintf(" (after batch %d)", report.LatestBatch)
	}
	return fmt.Errorf("%s: %w", location, err)
}

func (a *auditor) checkOrder(kind recordType) error {
	var isAllowed bool
	switch a.lastType {
	case 0:
		isAllowed = kind == recordManifest
	case recordManifest, recordHandover:
		isAllowed = kind == recordHandover || kind == recordCertificate
	case recordCertificate:
		isAllowed = kind == recordCertificate || kind > recordCertificate && kind <= recordEnd && a.report.LatestBatch >= a.report.LastBatch
	case recordHistoryProof:
		isAllowed = kind == recordCertificate
	case recordEvidence:
		isAllowed = kind == recordEvidence || kind == recordEnd
	}
	if !isAllowed {
		return fmt.Errorf("a record is dropped or reordered: recordType=%d is not expected after recordType=%d", kind, a.lastType)
	}
	return nil
}

// checkRecord checks a record other than a certificate.
func (a *auditor) checkRecord(current record) error {
	switch current.kind {
	case recordManifest:
		return a.checkManifest(current.payload)
	case recordHandover:
		return a.checkHandover(current.payload, current.index)
	case recordHistoryProof:
		a.path = new(protocol.Path)
		return codec.Decode(current.payload, a.path)
	case recordEvidence:
		return a.checkEvidence(current.payload)
	default:
		return a.checkEnd(current.payload)
	}
}

func (a *auditor) checkManifest(payload []byte) error {
	manifest, root := &a.report.Manifest, a.trust.GetVerifier(a.trust.GetFirstSetNumber())
	if err := codec.Decode(payload, manifest); err != nil {
		return err
	}
	if manifest.NetworkID != root.NetworkID {
		return fmt.Errorf("networkID=%s, expected %s: the bundle belongs to another network's genesis", manifest.NetworkID, root.NetworkID)
	}
	if manifest.FirstBatch == 1 && root.MemberSet.Number == 0 {
		a.previous = root.BuildGenesisHeader()
		a.previousHash = a.previous.ComputeHash()
	}
	return nil
}

// addHandoverRun verifies the handovers among records together. checkHandover then finds them trusted, or names the invalid one.
func (a *auditor) addHandoverRun(records []record) {
	var handovers []*protocol.Handover
	for _, current := range records {
		if current.kind > recordHandover || a.lastType > recordHandover {
			break
		}
		if handover := new(protocol.Handover); current.kind == recordHandover && codec.Decode(current.payload, handover) == nil && !a.trust.IsCoveredByCheckpoint(handover.Update.Number) {
			handovers = append(handovers, handover)
		}
	}
	_, _ = a.trust.AddHandovers(handovers)
}

// checkHandoverNumber relies on the manifest being record 0, so that record N names member set N.
func checkHandoverNumber(handover *protocol.Handover, recordIndex uint64) error {
	if uint64(handover.Update.Number) != recordIndex {
		return fmt.Errorf("a handover is dropped or reordered: memberSetNumber=%d, expected %d", handover.Update.Number, recordIndex)
	}
	return nil
}

func (a *auditor) checkHandover(payload []byte, recordIndex uint64) error {
	handover := new(protocol.Handover)
	if err := cmp.Or(codec.Decode(payload, handover), checkHandoverNumber(handover, recordIndex)); err != nil {
		return err
	}
	header, number := &handover.Certificate.Header, handover.Update.Number
	if a.lastHandoverBatch = header.Batch; a.trust.IsCoveredByCheckpoint(number) {
		if start := a.trust.GetHandover(number); start != nil && !start.HasSameHeader(handover) {
			return fmt.Errorf("%w: the checkpoint file has another handover to member set %d", protocol.ErrConflictingHandover, number)
		}
		a.isCoveredSet[header.MemberSetHash] = true
		return nil
	}
	if _, err := a.trust.AddHandovers([]*protocol.Handover{handover}); err != nil {
		return err
	}
	a.addHandover(handover)
	return nil
}

func describeMissingHandover(batch uint64) string {
	return fmt.Sprintf("batch %d retires its member set, but the bundle lacks its handover", batch)
}

func newMissingHandoverError(batch uint64) error {
	return fmt.Errorf("%s: export from another node, or only up to batch %d", describeMissingHandover(batch), batch-1)
}

// supplyHandover takes the handover of header, which retires member set setNumber, from the options or the trust store, or reports it as missing.
func (a *auditor) supplyHandover(setNumber uint32, header *protocol.Header) error {
	a.omittedHandoverBatch = header.Batch
	if int(setNumber) < len(a.options.Handovers) {
		if _, err := a.trust.AddHandover(a.options.Handovers[setNumber]); err != nil {
			return err
		}
	}
	switch handover := a.trust.GetHandover(setNumber + 1); {
	case handover == nil:
		a.report.MissingHandoverBatch = header.Batch
	case handover.Certificate.Header.ComputeHash() != header.ComputeHash():
		return fmt.Errorf("%w: the supplied handover to member set %d has another header than batch %d", protocol.ErrConflictingHandover, setNumber+1, header.Batch)
	default:
		a.addHandover(handover)
	}
	return nil
}

// CheckComplete returns an error if report omits a member change. Observers of earlier releases wrote such
// bundles, but the same bytes result from cutting the handover out of a complete one.
func (report *Report) CheckComplete() error {
	if report.MissingHandoverBatch == 0 {
		return nil
	}
	return fmt.Errorf("incomplete bundle: %s", describeMissingHandover(report.MissingHandoverBatch))
}

// checkCertificate checks everything but the signature and ticket. It returns
// the verifier for those, or nil with an error.
func (a *auditor) checkCertificate(certificate *protocol.LeaderCertificate, headerHash protocol.Hash) (*protocol.Verifier, error) {
	header := &certificate.Header
	if err := a.checkLink(header); err != nil {
		return nil, err
	}
	verifier, err := a.trust.CheckHeader(header)
	if err != nil {
		return nil, err
	}
	if end := a.trust.GetTerm(verifier).End; end != nil && verifier.IsHandover(header) && end.Certificate.Header.Batch != header.Batch {
		return nil, fmt.Errorf("%w: batch %d retires member set %d, but its handover is at batch %d",
			protocol.ErrConflictingHandover, header.Batch, verifier.MemberSet.Number, end.Certificate.Header.Batch)
	}
	// Only the last certificate may lack its handover: an observer receives that one first.
	if batch := a.omittedHandoverBatch; batch != 0 {
		return nil, newMissingHandoverError(batch)
	}
	if verifier.IsHandover(header) && header.Batch > a.lastHandoverBatch && a.report.containsBatch(header.Batch) {
		if err := a.supplyHandover(verifier.MemberSet.Number, header); err != nil {
			return nil, err
		}
	}
	// The report indexes the member set by these, possibly before the signature is checked.
	leader := verifier.MemberSet.FindMember(header.Leader)
	if leader == nil {
		return nil, fmt.Errorf("leader=%d is not in member set %d", header.Leader, verifier.MemberSet.Number)
	}
	if err := cmp.Or(verifier.CheckHeaderLayout(header), a.trust.CheckSealLagMark(verifier, header)); err != nil {
		return nil, err
	}
	if err := a.checkInstant(header); err != nil {
		return nil, err
	}
	if a.options.Checkpoint != nil && headerHash == *a.options.Checkpoint {
		a.report.CheckpointBatch = header.Batch
	}
	a.addHeader(verifier, header, headerHash, leader)
	a.previous, a.previousHash, a.path = header, headerHash, nil
	return verifier, nil
}

func (a *auditor) checkLink(header *protocol.Header) error {
	parent, expectedBatch := a.previous, a.report.FirstBatch
	if parent != nil {
		expectedBatch = parent.Batch + 1
	}
	switch {
	case a.path != nil:
		return header.VerifyAncestor(parent.Batch, a.previousHash, a.path)
	case header.Batch != expectedBatch:
		return fmt.Errorf("batch %d is dropped or reordered: found batch %d instead", expectedBatch, header.Batch)
	case header.Round <= header.ParentRound:
		return fmt.Errorf("round=%d, expected more than parentRound=%d", header.Round, header.ParentRound)
	case parent == nil:
		return nil
	case header.ParentHash != a.previousHash:
		return fmt.Errorf("batch %d or %d is changed: parentHash=%s, expected %s", parent.Batch, header.Batch, header.ParentHash, a.previousHash)
	case header.ParentRound != parent.Round || header.TimeUnixMillis <= parent.TimeUnixMillis:
		return fmt.Errorf("parentRound=%d time=%d, expected %d and more than %d", header.ParentRound, header.TimeUnixMillis, parent.Round, parent.TimeUnixMillis)
	}
	return header.CheckRepeatedSeals(parent)
}

func (a *auditor) checkEvidence(payload []byte) error {
	evidence := new(protocol.Evidence)
	if err := codec.Decode(payload, evidence); err != nil {
		return err
	}
	verifier, err := a.trust.FindVerifier(evidence.First.MemberSetHash)
	if err != nil && a.isCoveredSet[evidence.First.MemberSetHash] {
		return nil
	}
	if err == nil {
		_, err = verifier.VerifyEvidence(evidence)
	}
	if err != nil {
		return err
	}
	return a.convictions.addEvidence(verifier, evidence)
}

func (a *auditor) checkEnd(payload []byte) error {
	if len(payload) > 0 {
		return errors.New("the end record is not empty")
	}
	// A later handover is in no header's history, so a checkpoint would not authenticate it.
	if a.lastHandoverBatch > a.report.LatestBatch {
		return fmt.Errorf("a handover is at batch %d, expected at most the last certificate's", a.lastHandoverBatch)
	}
	return a.checkInstant(nil)
}
