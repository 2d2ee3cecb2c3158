package gateway_test

import (
	"bytes"
	"context"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/gateway/erasure"
	"laketon.example/laketon/internal/gateway/leader"
	"laketon.example/laketon/internal/gateway/peer"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

func censorRuns(proposal *leader.Proposal) { proposal.SetContent(nil) }

func corruptParity(proposal *leader.Proposal) {
	var shards [][]byte
	for _, shard := range proposal.Shards {
		shards = append(shards, bytes.Clone(shard.Data))
	}
	shards[len(shards)/2][0] ^= 1
	proposal.SetEncoding(erasure.NewEncoding(shards))
}

// withholdShards gives no valid shard to the first members. The faulty members are the last ones, and sign.
func withholdShards(extraCount int) func(*leader.Proposal) {
	return func(proposal *leader.Proposal) {
		memberCount := len(proposal.Shards)
		clear(proposal.Shards[:memberCount-protocol.ComputeStorerThreshold(memberCount)+extraCount])
	}
}

func newReplayingLeader() func(*leader.Proposal) {
	var earlier atomic.Pointer[[]byte]
	return func(proposal *leader.Proposal) {
		if content := proposal.Content; len(content) > 0 && !earlier.CompareAndSwap(nil, &content) {
			proposal.SetContent(*earlier.Load())
		}
	}
}

// withholdAnswers signs for each shard, and never answers a reader.
func withholdAnswers(route peer.Route, handler peer.Handler) peer.Handler {
	if route != peer.GetShard && route != peer.GetBatch && route != peer.GetState {
		return handler
	}
	return func(ctx context.Context, _ *peer.Request) ([]byte, error) {
		<-ctx.Done()
		return nil, ctx.Err()
	}
}

// corruptAnswers alters one byte of each signature, shard, batch and state.
func corruptAnswers(_ peer.Route, handler peer.Handler) peer.Handler {
	return func(ctx context.Context, request *peer.Request) ([]byte, error) {
		answer, err := handler(ctx, request)
		if answer = bytes.Clone(answer); len(answer) > 0 {
			answer[int(request.Batch)*37%len(answer)] ^= 1
		}
		return answer, err
	}
}

func claimPruning(route peer.Route, handler peer.Handler) peer.Handler {
	if route != peer.GetShard && route != peer.GetBatch && route != peer.GetState {
		return handler
	}
	return func(context.Context, *peer.Request) ([]byte, error) {
		return nil, &peer.PrunedError{FirstBatch: 1 << 40}
	}
}

func TestFaultyGatewaysLoseAndRepeatNoEntry(t *testing.T) {
	for name, test := range map[string]struct {
		memberCount   int
		alterProposal func(*leader.Proposal)
		wrapHandler   func(peer.Route, peer.Handler) peer.Handler
		// expected is the status of a faulty leader's batch.
		expected document.SealStatus
	}{
		"censoring":         {4, censorRuns, nil, document.SealSealed},
		"withholding":       {10, withholdShards(0), withholdAnswers, document.SealSealed},
		"too few storers":   {4, withholdShards(1), nil, document.SealVoid},
		"wrong parity":      {10, corruptParity, nil, document.SealInvalid},
		"corrupt answers":   {7, nil, corruptAnswers, document.SealSealed},
		"replayed runs":     {4, newReplayingLeader(), nil, document.SealInvalid},
		"repeated runs":     {4, func(p *leader.Proposal) { p.SetContent(slices.Concat(p.Content, p.Content)) }, nil, document.SealInvalid},
		"malformed content": {4, func(p *leader.Proposal) { p.SetContent(append(p.Content, 0)) }, nil, document.SealInvalid},
		"oversized content": {4, func(p *leader.Proposal) { p.SetContent(make([]byte, 1<<20+1)) }, nil, document.SealVoid},
		"wrong stream hash": {4, func(p *leader.Proposal) { p.Descriptor.StreamHash[0] ^= 1 }, nil, document.SealVoid},
		"wrong cursors":     {4, func(p *leader.Proposal) { p.Descriptor.CursorsHash[0] ^= 1 }, nil, document.SealVoid},
		"wrong header":      {4, func(p *leader.Proposal) { p.Descriptor.HeaderHash[0] ^= 1 }, nil, document.SealVoid},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, clusterOptions{memberCount: test.memberCount}, func(c *cluster) {
				honestCount := test.memberCount - protocol.ComputeFaultLimit(test.memberCount)
				for _, faulty := range c.firms[honestCount:] {
					faulty.config.Testing.AlterProposal, faulty.config.Testing.WrapHandler = test.alterProposal, test.wrapHandler
				}
				c.startAndWait(c.firms...)
				c.postForPeriods(12)
				late := c.firms[1]
				c.waitUntil("the late reader's entries are final", func() bool { return late.getStatus().PendingCount == 0 })
				late.replaceDisk(c.TempDir())
				batches := c.checkStreams()
				late.checkProofs(batches)
				var faultyStatuses []document.SealStatus
				for _, batch := range batches[2:] {
					if batchLeader := c.chain.getLeader(batch.Batch); int(batchLeader) >= honestCount {
						faultyStatuses = append(faultyStatuses, batch.Status)
					} else if batchLeader != late.member {
						require.NotEqual(c, document.SealInvalid, batch.Status)
					}
				}
				require.Contains(c, faultyStatuses, test.expected)
			})
		})
	}
}
