package audit

import (
	"io"
	"math/bits"

	"github.com/transparency-dev/merkle/compact"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

// FrontierRequestDistance is the distance from the first batch of a request of BuildFrontierRequest to its last.
const FrontierRequestDistance = protocol.MaxSealLag + 1 + recentBatchCount

// FrontierBatchCount is the number of last batches of such a request before which ReadFrontier can return the frontier.
const FrontierBatchCount = recentBatchCount

// BuildFrontierRequest returns the request for the shortest bundle up to lastBatch that has a history proof, which then skips one batch.
func BuildFrontierRequest(lastBatch uint64) (request document.ExportRequest, exists bool) {
	return document.ExportRequest{FromBatch: lastBatch - FrontierRequestDistance, ToBatch: lastBatch - FrontierRequestDistance, CheckpointBatch: lastBatch}, lastBatch > FrontierRequestDistance
}

// ReadFrontier returns the frontier before nextBatch, one of the last recentBatchCount batches of such a bundle.
// The caller must compare it with the history root of an authentic header.
func ReadFrontier(input io.Reader, nextBatch uint64) (frontier protocol.Frontier, err error) {
	err = Visitor{
		visitHistoryProof: func(path *protocol.Path, headerHash protocol.Hash) {
			frontier = extractFrontier(path).AppendHeader(headerHash)
		},
		VisitCertificate: func(certificate *protocol.LeaderCertificate) error {
			if header := &certificate.Header; header.Batch == frontier.GetSize()+2 && header.Batch <= nextBatch {
				frontier = frontier.AppendHeader(header.ParentHash)
			}
			return nil
		},
	}.ReadBundle(input)
	return frontier, err
}

// extractFrontier returns the frontier before the leaf of path, which is verified. It consists of the path's left siblings.
func extractFrontier(path *protocol.Path) protocol.Frontier {
	// Above the level at which it meets the path of the last leaf, a path has only left siblings.
	meetingLevel, index := bits.Len64(path.LeafIndex^(path.TreeSize-1)), len(path.Hashes)
	frontier, _ := protocol.Frontier{}.AppendSubtrees(path.LeafIndex, func(id compact.NodeID) (protocol.Hash, error) {
		if index--; int(id.Level) < meetingLevel {
			index = int(id.Level)
		}
		return path.Hashes[index], nil
	})
	return frontier
}
