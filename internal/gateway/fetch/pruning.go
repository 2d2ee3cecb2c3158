package fetch

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"laketon.example/laketon/internal/gateway/chain"
	"laketon.example/laketon/internal/gateway/peer"
	"laketon.example/laketon/internal/protocol"
)

// skipDelay is the time after the start in which the gateway connects to its peers. SkipsPrunedBatches has no effect before its end.
const skipDelay = 10 * time.Second

type memberFailure struct {
	member protocol.MemberID
	err    error
}

// coversRequest reports whether a peer that retains the batches from firstBatch on cannot answer query.
func (query query[Answer]) coversRequest(firstBatch uint64) bool {
	if query.route == peer.GetState {
		return firstBatch > chain.ComputeStateBatch(query.batch, query.set.Parameters)+1
	}
	return query.route != peer.GetShard && firstBatch > query.batch
}

// summarizeFailures returns a *peer.PrunedError only if every other member of the set reports the batch as pruned: any other may be its only holder.
// With SkipsPrunedBatches, more than f reports suffice, and the error has a batch that an honest member has pruned up to.
func (query query[Answer]) summarizeFailures(fetcher *Fetcher, failures []memberFailure) error {
	firstBatchByMember := map[protocol.MemberID]uint64{}
	for _, failure := range failures {
		if pruned, isPruned := errors.AsType[*peer.PrunedError](failure.err); isPruned && query.coversRequest(pruned.FirstBatch) {
			firstBatchByMember[failure.member] = pruned.FirstBatch
		}
	}
	var firstBatches []uint64
	var possibleHolders []protocol.MemberID
	for index := range query.set.Members {
		member := query.set.Members[index].ID
		if firstBatch, isPruned := firstBatchByMember[member]; isPruned {
			firstBatches = append(firstBatches, firstBatch)
		} else if member != fetcher.Member {
			possibleHolders = append(possibleHolders, member)
		}
	}
	slices.Sort(firstBatches)
	switch honestCount := len(firstBatches) - protocol.ComputeFaultLimit(len(query.set.Members)); {
	case honestCount <= 0:
		// The last failure is not wrapped, because one peer's claim of pruning must not count.
		return fmt.Errorf("fetch batch=%d: %d of %d gateways failed, expected %d answers; last failure: %s",
			query.batch, len(failures), len(query.set.Members), query.answerCount, failures[len(failures)-1].err.Error())
	case fetcher.SkipsPrunedBatches && time.Since(fetcher.startTime) >= skipDelay:
		return &peer.PrunedError{FirstBatch: firstBatches[honestCount-1]}
	case len(possibleHolders) == 0:
		return &peer.PrunedError{FirstBatch: firstBatches[0]}
	}
	return fmt.Errorf("fetch batch=%d: %d gateways have pruned it, and those of members=%v have neither served it nor reported it as pruned; "+
		"if they cannot serve it, start with --skip-pruned-batches", query.batch, len(firstBatches), possibleHolders)
}
