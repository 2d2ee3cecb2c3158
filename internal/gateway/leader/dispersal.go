package leader

import (
	"context"
	"fmt"

	"laketon.example/laketon/internal/gateway/chain"
	"laketon.example/laketon/internal/gateway/entry"
	"laketon.example/laketon/internal/gateway/erasure"
	"laketon.example/laketon/internal/gateway/peer"
	"laketon.example/laketon/internal/gateway/stream"
	"laketon.example/laketon/internal/protocol"
)

// Proposal is a batch's content as the leader disperses it.
type Proposal struct {
	Batch      *chain.Batch
	Content    []byte
	Descriptor entry.Descriptor
	// Shards[i] is for the member with index i.
	Shards []erasure.Shard
}

// NewProposal returns the proposal of content, whose descriptor has state.
func NewProposal(batch *chain.Batch, state *stream.State, content []byte) *Proposal {
	proposal := &Proposal{Batch: batch, Descriptor: entry.Descriptor{
		Batch: batch.Number, HeaderHash: batch.Header.ComputeHash(), StreamHash: state.StreamHash, CursorsHash: state.ComputeCursorsHash(),
	}}
	proposal.SetContent(content)
	return proposal
}

// SetContent encodes content, and makes the descriptor commit to it.
func (proposal *Proposal) SetContent(content []byte) {
	proposal.Content, proposal.Descriptor.ContentSize = content, uint32(len(content))
	proposal.SetEncoding(proposal.Batch.Code.EncodeContent(content))
}

// SetEncoding replaces the shards and their root.
func (proposal *Proposal) SetEncoding(encoding *erasure.Encoding) {
	proposal.Descriptor.ShardRoot, proposal.Shards = encoding.GetRoot(), make([]erasure.Shard, proposal.Batch.Code.ShardCount)
	for index := range proposal.Shards {
		proposal.Shards[index] = encoding.GetShard(index)
	}
}

// disperseShards returns as soon as enough storers have signed. The other requests continue, because each further shard helps readers.
func (leader *Leader) disperseShards(proposal *Proposal) (*protocol.Availability, error) {
	type reply struct {
		share protocol.MemberShare
		err   error
	}
	replies := make(chan reply, len(proposal.Shards))
	for index := range proposal.Shards {
		leader.Goroutines.Go(func() {
			share, err := leader.sendShard(proposal, index)
			replies <- reply{protocol.MemberShare{SignerIndex: index, Share: share}, err}
		})
	}
	shares := chain.ShareSet{Batch: proposal.Batch, Digest: proposal.Descriptor.ComputeDigest()}
	lastErr := protocol.ErrInvalidSignature
	for range proposal.Shards {
		if reply := <-replies; reply.err != nil {
			lastErr = reply.err
		} else {
			shares.AddShare(reply.share)
		}
		if len(replies) == 0 {
			if availability := shares.AggregateShares(); availability != nil {
				return availability, nil
			}
		}
	}
	return nil, fmt.Errorf("storerCount=%d, expected at least %d; last failure: %w", shares.CountShares(), shares.GetThreshold(), lastErr)
}

func (leader *Leader) sendShard(proposal *Proposal, index int) (share protocol.VoteShare, err error) {
	batch, shard := proposal.Batch, proposal.Shards[index]
	ctx, cancel := context.WithTimeout(leader.Lifetime, batch.GetRequestTimeout())
	defer cancel()
	encoded := (&erasure.DescribedShard{Descriptor: proposal.Descriptor, Shard: shard}).Encode()
	answer, err := leader.Peers.CallMember(ctx, batch.Verifier.MemberSet.Members[index].ID, peer.PutShard, batch.Number, encoded, len(share))
	copy(share[:], answer)
	return share, err
}
