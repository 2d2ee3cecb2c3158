package audit

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"maps"
	"slices"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

// DocumentSet verifies documents, each by itself and then as parts of one history.
type DocumentSet struct {
	// Trust has verified Bundle. No document changes it.
	Trust *protocol.TrustStore
	// Checkpoint, if not nil, is the hash of a header that must authenticate each document.
	Checkpoint *protocol.Hash
	// Bundle, if not nil, is the report on the bundle that RereadBundle passes to consume, verified against Checkpoint.
	Bundle       *Report
	RereadBundle func(ctx context.Context, consume func(io.Reader) error) error
}

// Verdict is the outcome for one document. Both fields are nil for handovers that only supply the member set
// of a linked document in their file: the checkpoint neither authenticates nor contradicts them.
type Verdict struct {
	Result  *document.Result
	Refusal error
}

// VerifyFiles returns the verdict on each document of each file, and the handovers whose signatures it has verified.
// Of two conflicting documents it refuses both, unless the checkpoint authenticates one.
func (set *DocumentSet) VerifyFiles(ctx context.Context, files [][][]byte) ([][]Verdict, *document.Branches, error) {
	branches := document.NewBranches(set.Trust, set.Trust.GetLatestVerifier().MemberSet.Number)
	results, failures := branches.VerifyDocuments(slices.Concat(files...))
	verdicts, headers := make([]Verdict, len(results)), headerIndex{}
	for index, result := range results {
		if verdicts[index] = (Verdict{result, failures[index]}); result != nil {
			for _, certificate := range document.ListCertificates(result.Proof) {
				headers.addHeader(&certificate.Header)
			}
		}
	}
	for _, handover := range set.Trust.ListHandovers() {
		headers.addHeader(&handover.Certificate.Header)
	}
	bundleHeaders, err := set.readNeighbors(ctx, headers)
	if err != nil {
		return nil, nil, err
	}
	maps.Copy(headers, bundleHeaders)
	var links *linkChecker
	if set.Checkpoint == nil {
		checker := &consistencyChecker{branches: branches, conflicting: headers.listConflicting()}
		if set.Bundle != nil {
			checker.bundleEnd = bundleHeaders[set.Bundle.LatestHeaderHash]
		}
		checker.refuseInconsistent(verdicts)
	} else {
		links = newLinkChecker(branches, set.selectLinked(headers, bundleHeaders), *set.Checkpoint)
	}
	fileVerdicts := make([][]Verdict, len(files))
	for index, documents := range files {
		if fileVerdicts[index], verdicts = verdicts[:len(documents)], verdicts[len(documents):]; links != nil {
			links.refuseUnlinked(fileVerdicts[index], documents)
		}
	}
	return fileVerdicts, branches, nil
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
	return neighbors, set.RereadBundle(ctx, func(bundle io.Reader) error {
		_, err := runAudit(ctx, bundle, Options{Checkpoint: &set.Bundle.LatestHeaderHash}, builder)
		return err
	})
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
