package audit

import (
	"cmp"
	"context"
	"fmt"
	"runtime"
	"sort"

	"github.com/transparency-dev/merkle/compact"
	"golang.org/x/sync/errgroup"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/storage/archive"
)

// subtreeLevel is the height of the subtrees of the history tree that are hashed concurrently.
const subtreeLevel = 14

// directoryHistory implements [History]. Each batch is read from the first of files that reports on it, or else from the last.
type directoryHistory struct {
	files       []*bundleFile
	latestBatch uint64
}

func (history *directoryHistory) getLastFile() *bundleFile {
	return history.files[len(history.files)-1]
}
func (history *directoryHistory) GetNetworkID() protocol.Hash { return history.files[0].NetworkID }
func (history *directoryHistory) GetOldestBatch() uint64      { return history.files[0].FirstBatch }
func (history *directoryHistory) GetLatestBatch() uint64      { return history.latestBatch }

func (history *directoryHistory) CheckRange(from, to uint64) error {
	if from < history.GetOldestBatch() || to > history.latestBatch {
		return fmt.Errorf("%w: batches %d to %d are needed, but the bundles have %d to %d", archive.ErrIncomplete, from, to, history.GetOldestBatch(), history.latestBatch)
	}
	return nil
}

func (history *directoryHistory) ReadRange(from, to uint64, visit func(encoded []byte) error) error {
	err := history.CheckRange(from, to)
	for batch := from; batch <= to && err == nil; {
		file, lastBatch := history.files[sort.Search(len(history.files)-1, func(index int) bool { return history.files[index].LastBatch >= batch })], to
		if file != history.getLastFile() {
			lastBatch = min(to, file.LastBatch)
		}
		err = file.readFromBatch(batch, func(current record) error {
			if current.kind != recordCertificate {
				return fmt.Errorf("%w: batch %d is dropped", ErrInvalidBundle, batch)
			}
			if batch++; batch > lastBatch {
				return cmp.Or(visit(current.payload), errStopReading)
			}
			return visit(current.payload)
		})
	}
	return err
}

func (history *directoryHistory) FindByTime(timeUnixMillis int64) (found *protocol.LeaderCertificate, err error) {
	for low, high := history.GetOldestBatch(), history.latestBatch; low <= high && err == nil; {
		middle, certificate := low+(high-low)/2, new(protocol.LeaderCertificate)
		err = history.ReadRange(middle, middle, func(encoded []byte) error { return markInvalid(codec.Decode(encoded, certificate)) })
		if certificate.Header.TimeUnixMillis > timeUnixMillis {
			high = middle - 1
		} else {
			found, low = certificate, middle+1
		}
	}
	if found == nil {
		err = cmp.Or(err, archive.ErrNotFound)
	}
	return found, err
}

// BuildHistoryPath hashes every header up to treeSize, because bundles hold no inner node of the tree.
func (history *directoryHistory) BuildHistoryPath(ctx context.Context, batch, treeSize uint64) (protocol.Path, error) {
	if err := history.CheckRange(1, treeSize); err != nil {
		return protocol.Path{}, err
	}
	return protocol.BuildPath(batch-1, treeSize, func(id compact.NodeID) (protocol.Hash, error) {
		begin, end := id.Coverage()
		leafCount := uint64(1) << min(id.Level, subtreeLevel)
		roots := make([]protocol.Hash, (end-begin)/leafCount)
		workers, workerContext := errgroup.WithContext(ctx)
		workers.SetLimit(runtime.GOMAXPROCS(0))
		for index := 0; index < len(roots) && workerContext.Err() == nil; index++ {
			workers.Go(func() (err error) {
				roots[index], err = history.hashSubtree(begin+uint64(index)*leafCount+1, leafCount)
				return err
			})
		}
		err := cmp.Or(workers.Wait(), ctx.Err())
		return protocol.NewTree(roots).GetRoot(), err
	})
}

func (history *directoryHistory) hashSubtree(firstBatch, leafCount uint64) (protocol.Hash, error) {
	leafHashes := make([]protocol.Hash, 0, leafCount)
	err := history.ReadRange(firstBatch, firstBatch+leafCount-1, func(encoded []byte) error {
		headerHash, err := protocol.DecodeCertificate(encoded, new(protocol.LeaderCertificate))
		leafHashes = append(leafHashes, protocol.HashLeaf(headerHash[:]))
		return markInvalid(err)
	})
	if err != nil {
		return protocol.Hash{}, err
	}
	return protocol.NewTree(leafHashes).GetRoot(), nil
}
