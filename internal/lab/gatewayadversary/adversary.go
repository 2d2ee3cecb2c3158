// Package gatewayadversary makes the product's gateway Byzantine, for the lab and for tests.
package gatewayadversary

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"

	"laketon.example/laketon/internal/gateway"
	"laketon.example/laketon/internal/gateway/chain"
	"laketon.example/laketon/internal/gateway/core"
	"laketon.example/laketon/internal/gateway/erasure"
	"laketon.example/laketon/internal/gateway/leader"
	"laketon.example/laketon/internal/gateway/peer"
	"laketon.example/laketon/internal/gateway/stream"
	"laketon.example/laketon/internal/protocol"
)

// floodRequestCount is the number of times that a flood repeats each kind of request in one batch.
const floodRequestCount = 4

// behaviour has a nil field for each role that it plays honestly.
type behaviour struct {
	alterProposal func(*adversary, *leader.Proposal)
	// answerReader replaces the answer to each request for a shard, content, batch or state.
	answerReader    peer.Handler
	corruptsAnswers bool
	floods          bool
	withholdsChunks bool
}

var behaviours = map[string]behaviour{
	"censoring":       {alterProposal: censorEntries},
	"withholding":     {alterProposal: withholdFromMost, answerReader: withholdAnswer, withholdsChunks: true},
	"too_few_storers": {alterProposal: func(a *adversary, p *leader.Proposal) { a.withholdShards(p, 1) }},
	"wrong_parity":    {alterProposal: corruptParity},
	"replayed_runs":   {alterProposal: (*adversary).replayRuns},
	"corrupt_answers": {corruptsAnswers: true},
	"false_pruning":   {answerReader: claimPruning},
	"flood":           {floods: true},

	"repeated_runs":     {alterProposal: func(_ *adversary, p *leader.Proposal) { p.SetContent(slices.Concat(p.Content, p.Content)) }},
	"malformed_content": {alterProposal: func(_ *adversary, p *leader.Proposal) { p.SetContent(append(p.Content, 0)) }},
	"oversized_content": {alterProposal: exceedBatchSize},
	"wrong_stream_hash": {alterProposal: func(_ *adversary, p *leader.Proposal) { p.Descriptor.StreamHash[0] ^= 1 }},
	"wrong_cursors":     {alterProposal: func(_ *adversary, p *leader.Proposal) { p.Descriptor.CursorsHash[0] ^= 1 }},
	"wrong_header":      {alterProposal: func(_ *adversary, p *leader.Proposal) { p.Descriptor.HeaderHash[0] ^= 1 }},
}

// ValidateBehaviours returns an error unless each of names is the name of a behaviour.
func ValidateBehaviours(names []string) error {
	for _, name := range names {
		if _, isKnown := behaviours[name]; !isKnown {
			return fmt.Errorf("gateway behaviour=%q, expected one of %s", name, slices.Sorted(maps.Keys(behaviours)))
		}
	}
	return nil
}

type adversary struct {
	names          []string
	coalition      []protocol.MemberID
	earlierContent atomic.Pointer[[]byte]
	latest         atomic.Pointer[chain.Batch]
}

// InstallBehaviours makes a gateway of coalition take the behaviours in turn, one for each batch. names is valid and not empty.
func InstallBehaviours(options *gateway.TestOptions, coalition []protocol.MemberID, names ...string) {
	a := &adversary{names: names, coalition: coalition}
	options.AlterProposal, options.WrapHandler, options.RunExtraRole = a.alterProposal, a.wrapHandler, a.floodLeaders
	options.FilterFrame = a.filterFrame
}

func (a *adversary) selectBehaviour(batch uint64) behaviour {
	return behaviours[a.names[batch%uint64(len(a.names))]]
}

func (a *adversary) alterProposal(proposal *leader.Proposal) {
	if alter := a.selectBehaviour(proposal.Batch.Number).alterProposal; alter != nil {
		alter(a, proposal)
	}
}

// listExcluded returns so many honest members that, without them, missingCount fewer than the threshold can sign.
func (a *adversary) listExcluded(batch *chain.Batch, missingCount int) (excluded []protocol.MemberID) {
	members := batch.Verifier.MemberSet.Members
	excludedCount := len(members) - protocol.ComputeStorerThreshold(len(members)) + missingCount
	for index := range members {
		if len(excluded) < excludedCount && !slices.Contains(a.coalition, members[index].ID) {
			excluded = append(excluded, members[index].ID)
		}
	}
	return excluded
}

func (a *adversary) withholdShards(proposal *leader.Proposal, missingCount int) {
	for _, member := range a.listExcluded(proposal.Batch, missingCount) {
		index, _ := proposal.Batch.Verifier.MemberSet.FindIndex(member)
		proposal.Shards[index] = erasure.Shard{}
	}
}

func withholdFromMost(a *adversary, proposal *leader.Proposal) { a.withholdShards(proposal, 0) }

func corruptParity(_ *adversary, proposal *leader.Proposal) {
	var shards [][]byte
	for _, shard := range proposal.Shards {
		shards = append(shards, shard.Data)
	}
	shards[len(shards)/2][0] ^= 1
	proposal.SetEncoding(erasure.NewEncoding(shards))
}

func exceedBatchSize(_ *adversary, proposal *leader.Proposal) {
	proposal.SetContent(make([]byte, proposal.Batch.GetMaxContentSize()+1))
}

func (a *adversary) replayRuns(proposal *leader.Proposal) {
	if content := proposal.Content; len(content) > 0 && !a.earlierContent.CompareAndSwap(nil, &content) {
		proposal.SetContent(*a.earlierContent.Load())
	}
}

func withholdAnswer(ctx context.Context, _ *peer.Request) ([]byte, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func claimPruning(context.Context, *peer.Request) ([]byte, error) {
	return nil, &peer.PrunedError{FirstBatch: 1 << 40}
}

func (a *adversary) wrapHandler(route peer.Route, handler peer.Handler) peer.Handler {
	isRead := slices.Contains([]peer.Route{peer.GetShard, peer.GetContent, peer.GetBatch, peer.GetState}, route)
	return func(ctx context.Context, request *peer.Request) ([]byte, error) {
		selected := a.selectBehaviour(request.Batch)
		if isRead && selected.answerReader != nil {
			return selected.answerReader(ctx, request)
		}
		answer, err := handler(ctx, request)
		if selected.corruptsAnswers && len(answer) > 0 {
			answer = bytes.Clone(answer)
			answer[request.Batch*37%uint64(len(answer))] ^= 1
		}
		return answer, err
	}
}

// floodLeaders sends each leader runs of the greatest size, and requests for its stored data, while that builds its batch.
func (a *adversary) floodLeaders(ctx context.Context, services *core.Services) {
	for batch := range services.Chain.IterateLatest(ctx) {
		a.latest.Store(batch)
		if services.HasLanes {
			a.fillLane(ctx, services, batch)
		}
		if !a.selectBehaviour(batch.Number).floods {
			continue
		}
		sendRequest := func(route peer.Route, number uint64, body []byte) {
			services.Goroutines.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, batch.Parameters.GetPeriod())
				defer cancel()
				_, _ = services.Peers.CallMember(ctx, batch.Header.Leader, route, number, body, batch.Parameters.GetMaxBatchBytes())
			})
		}
		run := make([]byte, stream.ComputeMaxRunSize(batch.Parameters.GetMaxBatchBytes()))
		for range floodRequestCount {
			if !services.HasLanes {
				sendRequest(peer.PutRun, batch.Number, run)
			}
			sendRequest(peer.GetShard, batch.GetStateBatch(), nil)
			sendRequest(peer.GetBatch, batch.GetStateBatch(), nil)
		}
	}
}
