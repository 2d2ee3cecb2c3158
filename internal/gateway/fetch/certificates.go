package fetch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sort"
	"sync"

	"golang.org/x/sync/semaphore"

	"laketon.example/laketon/internal/gateway/chain"
	"laketon.example/laketon/internal/gateway/peer"
	"laketon.example/laketon/internal/protocol"
)

// maxCertificateSize exceeds the encoding of a certificate of protocol.MaxMemberCount members.
const maxCertificateSize = 8 << 10

// linkWindowSize is the number of certificates that a backward pass requests concurrently.
const linkWindowSize = 8

// linkedHistory holds header hashes that link by ParentHash to a handover or to a certificate of the member's node.
type linkedHistory struct {
	// lock guards bySetNumber, and is held during requests.
	lock        *semaphore.Weighted
	bySetNumber map[uint32]*linkedHashes
}

// linkedHashes has the header hash of the batch lastBatch-i in hashes[i].
type linkedHashes struct {
	lastBatch uint64
	hashes    []protocol.Hash
}

func newLinkedHistory() linkedHistory {
	return linkedHistory{lock: semaphore.NewWeighted(1), bySetNumber: map[uint32]*linkedHashes{}}
}

func (linked *linkedHashes) getFirstBatch() uint64 {
	return linked.lastBatch + 1 - uint64(len(linked.hashes))
}

// FetchCertificate gets a certificate that the member's node lacks from the gateway's store, or else from any peer.
// If the peers have pruned it too, the error is a *peer.PrunedError with the node's first batch.
func (fetcher *Fetcher) FetchCertificate(ctx context.Context, number uint64) (*protocol.LeaderCertificate, error) {
	if stored, err := fetcher.Certificates.ReadCertificate(number); err == nil {
		return stored, nil
	}
	certificate, err := fetcher.fetchLinkedCertificate(ctx, number)
	if !errors.As(err, new(*peer.PrunedError)) {
		return certificate, err
	}
	firstBatch, _, err := fetcher.findFirstAtNode(ctx, number, fetcher.Chain.GetLatestNumber())
	if err != nil {
		return nil, err
	}
	return nil, &peer.PrunedError{FirstBatch: firstBatch}
}

// fetchLinkedCertificate trusts no signature alone: a member set's keys may have leaked, or the network may have forked.
func (fetcher *Fetcher) fetchLinkedCertificate(ctx context.Context, number uint64) (*protocol.LeaderCertificate, error) {
	setNumber := fetcher.Chain.FindVerifier(number).MemberSet.Number
	certificate, err := fetcher.requestCertificate(ctx, number, nil)
	if err != nil {
		return nil, err
	}
	lastHeader := fetcher.Chain.GetLatest().Header
	if handover := fetcher.Chain.Node.GetTrustStore().GetHandover(setNumber + 1); handover != nil {
		lastHeader = &handover.Certificate.Header
	}
	expected, err := fetcher.findHeaderHash(ctx, number, setNumber, lastHeader)
	if err != nil || certificate.Header.ComputeHash() == expected {
		return certificate, err
	}
	return fetcher.requestCertificate(ctx, number, &expected)
}

// requestCertificate returns a validly signed certificate, whose header has headerHash unless that is nil.
func (fetcher *Fetcher) requestCertificate(ctx context.Context, number uint64, headerHash *protocol.Hash) (*protocol.LeaderCertificate, error) {
	timeout := fetcher.Chain.GetLatest().GetRequestTimeout()
	return fetchFromAny(ctx, fetcher, peer.GetCertificate, number, maxCertificateSize, timeout, func(certificate *protocol.LeaderCertificate) error {
		if certificate.Header.Batch != number {
			return fmt.Errorf("certificate has batch=%d, expected %d", certificate.Header.Batch, number)
		} else if actual := certificate.Header.ComputeHash(); headerHash != nil && actual != *headerHash {
			return fmt.Errorf("certificate of batch=%d has headerHash=%s, expected %s from the node's history", number, actual, *headerHash)
		}
		return fetcher.Chain.FindVerifier(number).VerifyCertificate(certificate)
	})
}

// findFirstAtNode returns the first batch after prunedBatch that the member's node retains, with its header, or else endBatch and nil.
func (fetcher *Fetcher) findFirstAtNode(ctx context.Context, prunedBatch, endBatch uint64) (firstBatch uint64, header *protocol.Header, err error) {
	prunedCount := sort.Search(int(max(endBatch, prunedBatch+1)-prunedBatch-1), func(offset int) bool {
		certificate, nodeErr := fetcher.Chain.Node.GetCertificate(ctx, prunedBatch+1+uint64(offset))
		if nodeErr == nil {
			header = &certificate.Header
		} else if !chain.IsPruned(nodeErr) {
			err = nodeErr
		}
		return !chain.IsPruned(nodeErr)
	})
	return prunedBatch + 1 + uint64(prunedCount), header, err
}

// findHeaderHash returns the header hash of a batch of the member set with setNumber, whose last known header is lastHeader. A failed call keeps its progress.
func (fetcher *Fetcher) findHeaderHash(ctx context.Context, number uint64, setNumber uint32, lastHeader *protocol.Header) (protocol.Hash, error) {
	if err := fetcher.history.lock.Acquire(ctx, 1); err != nil {
		return protocol.Hash{}, err
	}
	defer fetcher.history.lock.Release(1)
	linked := fetcher.history.bySetNumber[setNumber]
	if linked == nil || number > linked.lastBatch || number+linkWindowSize < linked.getFirstBatch() {
		// A certificate from the node only shortens the pass.
		_, anchor, _ := fetcher.findFirstAtNode(ctx, number, lastHeader.Batch)
		if anchor = cmp.Or(anchor, lastHeader); ctx.Err() != nil {
			return protocol.Hash{}, ctx.Err()
		} else if linked == nil || number > linked.lastBatch || anchor.Batch < linked.getFirstBatch() {
			linked = &linkedHashes{lastBatch: anchor.Batch, hashes: []protocol.Hash{anchor.ComputeHash(), anchor.ParentHash}}
			fetcher.history.bySetNumber[setNumber] = linked
			fetcher.Logger.Info("linking the peers' certificates to the node's history", "first_batch", number, "last_batch", anchor.Batch)
		}
	}
	for linked.getFirstBatch() > number {
		if err := fetcher.extendHashes(ctx, linked, min(linkWindowSize, linked.getFirstBatch()-number)); err != nil {
			return protocol.Hash{}, err
		}
	}
	return linked.hashes[linked.lastBatch-number], nil
}

// extendHashes adds the hashes of batchCount earlier batches to linked.
func (fetcher *Fetcher) extendHashes(ctx context.Context, linked *linkedHashes, batchCount uint64) (err error) {
	firstBatch, certificates := linked.getFirstBatch(), make([]*protocol.LeaderCertificate, batchCount)
	var requests sync.WaitGroup
	for offset := range batchCount {
		// The loop below repeats a failed request.
		requests.Go(func() { certificates[offset], _ = fetcher.requestCertificate(ctx, firstBatch-offset, nil) })
	}
	requests.Wait()
	for _, certificate := range certificates {
		if expected := linked.hashes[len(linked.hashes)-1]; certificate == nil || certificate.Header.ComputeHash() != expected {
			if certificate, err = fetcher.requestCertificate(ctx, linked.getFirstBatch(), &expected); err != nil {
				return err
			}
		}
		linked.hashes = append(linked.hashes, certificate.Header.ParentHash)
	}
	return nil
}
