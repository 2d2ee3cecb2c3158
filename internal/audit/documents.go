package audit

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

// ErrNotLinked reports a document that the checkpoint does not authenticate.
var ErrNotLinked = errors.New("not linked to the checkpoint")

// DocumentSet checks that documents, each of which is valid by itself, belong to one history.
type DocumentSet struct {
	// Trust has verified Proofs and Bundle.
	Trust  *protocol.TrustStore
	Proofs []document.Proof
	// Checkpoint, if not nil, is the hash of a header that must authenticate each of Proofs.
	Checkpoint *protocol.Hash
	// Bundle, if not nil, is the report on the bundle in BundleInput, verified against Checkpoint.
	Bundle      *Report
	BundleInput io.Reader
}

// ListRefusals returns, for each of set.Proofs, nil or the reason to refuse it.
// Of two conflicting documents it refuses both, unless the checkpoint authenticates one.
func (set *DocumentSet) ListRefusals(ctx context.Context) ([]error, error) {
	headers := headerIndex{}
	for _, proof := range set.Proofs {
		for _, certificate := range document.ListCertificates(proof) {
			headers.addHeader(&certificate.Header)
		}
	}
	for _, handover := range set.Trust.ListHandovers() {
		headers.addHeader(&handover.Certificate.Header)
	}
	bundleHeaders, err := set.readNeighbors(ctx, headers)
	if err != nil {
		return nil, err
	}
	maps.Copy(headers, bundleHeaders)
	var checkProof func(document.Proof) error
	if set.Checkpoint == nil {
		conflicting := headers.listConflicting()
		checkProof = func(proof document.Proof) error { return set.checkConsistency(proof, conflicting) }
	} else {
		linked := set.selectLinked(headers, bundleHeaders)
		checkProof = func(proof document.Proof) error { return set.checkLink(proof, linked) }
	}
	refusals := make([]error, len(set.Proofs))
	for index, proof := range set.Proofs {
		refusals[index] = checkProof(proof)
	}
	return refusals, nil
}

// headerIndex holds headers by their hashes.
type headerIndex map[protocol.Hash]*protocol.Header

func (headers headerIndex) addHeader(header *protocol.Header) { headers[header.ComputeHash()] = header }

// listSorted returns the headers in ascending order of batch, and then of hash.
func (headers headerIndex) listSorted() (sorted []*protocol.Header) {
	for _, hash := range slices.SortedFunc(maps.Keys(headers), func(a, b protocol.Hash) int {
		return cmp.Or(cmp.Compare(headers[a].Batch, headers[b].Batch), bytes.Compare(a[:], b[:]))
	}) {
		sorted = append(sorted, headers[hash])
	}
	return sorted
}

// listConflicting returns the headers that conflict with a neighbor in sorted order. Because rounds and
// times ascend, two headers that are consistent with all of these are consistent with each other.
func (headers headerIndex) listConflicting() (conflicting []*protocol.Header) {
	sorted := headers.listSorted()
	for index := 1; index < len(sorted); index++ {
		if protocol.CheckSameHistory(sorted[index-1], sorted[index]) != nil {
			conflicting = append(conflicting, sorted[index-1], sorted[index])
		}
	}
	return slices.Compact(conflicting)
}

// readNeighbors returns the headers of the bundle that are nearest to each of headers,
// and those that first show a conviction. Its memory does not grow with the bundle.
func (set *DocumentSet) readNeighbors(ctx context.Context, headers headerIndex) (headerIndex, error) {
	neighbors := headerIndex{}
	if set.Bundle == nil {
		return neighbors, nil
	}
	batches := []uint64{set.Bundle.LatestBatch}
	for _, header := range headers {
		batches = append(batches, header.Batch)
	}
	for _, conviction := range set.Bundle.Convictions {
		batches = append(batches, conviction.Batch)
	}
	slices.Sort(batches)
	var previous *protocol.Header
	builder := newReportBuilder(set.Trust, nil)
	builder.visitHeader = func(header *protocol.Header) {
		// The copies keep a header from retaining its chunk.
		for ; len(batches) > 0 && batches[0] <= header.Batch; batches = batches[1:] {
			neighbors.addHeader(new(*header))
			neighbors.addHeader(new(*cmp.Or(previous, header)))
		}
		previous = header
	}
	_, err := runAudit(ctx, set.BundleInput, Options{Checkpoint: &set.Bundle.LatestHeaderHash}, builder)
	return neighbors, err
}

// selectLinked returns those of headers that the checkpoint authenticates, through the bundle and through parent hashes.
func (set *DocumentSet) selectLinked(headers, bundleHeaders headerIndex) headerIndex {
	linked := headerIndex{}
	addAncestors := func(hash protocol.Hash) {
		for ; headers[hash] != nil && linked[hash] == nil; hash = headers[hash].ParentHash {
			linked[hash] = headers[hash]
		}
	}
	addAncestors(*set.Checkpoint)
	for hash, header := range bundleHeaders {
		if header.Batch <= set.Bundle.CheckpointBatch {
			addAncestors(hash)
		}
	}
	return linked
}

func (set *DocumentSet) checkConsistency(proof document.Proof, conflicting []*protocol.Header) error {
	for _, certificate := range document.ListCertificates(proof) {
		// A handover in a later document may have retired the certificate's keys.
		if _, err := set.Trust.CheckHeader(&certificate.Header); err != nil {
			return err
		}
		for _, header := range conflicting {
			if err := protocol.CheckSameHistory(&certificate.Header, header); err != nil {
				return fmt.Errorf("%w; only a checkpoint can tell which is authentic", err)
			}
		}
	}
	return nil
}

func (set *DocumentSet) checkLink(proof document.Proof, linked headerIndex) error {
	for _, certificate := range document.ListCertificates(proof) {
		if header := &certificate.Header; linked[header.ComputeHash()] == nil {
			return fmt.Errorf("header %s of batch %d is %w: it belongs to another history, or no bundle leads from that batch to the checkpoint",
				header.ComputeHash(), header.Batch, ErrNotLinked)
		}
	}
	switch proof := proof.(type) {
	case *document.Evidence:
		return set.checkConvicted(proof, linked)
	case *document.EvidenceList:
		for _, evidence := range proof.Proofs {
			if err := set.checkConvicted(evidence, linked); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkConvicted returns nil if linked convicts each member that evidence accuses, with no
// reinstatement in between. Evidence is in no history, and leaked keys can sign it at any time.
func (set *DocumentSet) checkConvicted(evidence *document.Evidence, linked headerIndex) error {
	tracker := newConvictionTracker(set.Trust)
	for _, header := range linked.listSorted() {
		verifier, err := set.Trust.FindVerifier(header.MemberSetHash)
		if err != nil {
			return err
		}
		tracker.addHeader(verifier.MemberSet, header)
	}
	for _, id := range evidence.Accused {
		if tracker.convictionByKey[tracker.buildKey(id, evidence.MemberSetNumber)] == nil {
			return fmt.Errorf("the evidence is %w: no header that the checkpoint authenticates convicts member %d", ErrNotLinked, id)
		}
	}
	return nil
}
