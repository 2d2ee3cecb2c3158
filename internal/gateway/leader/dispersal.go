package leader

import (
	"context"
	"fmt"
	"slices"
	"sync"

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

func newProposal(batch *chain.Batch, state *stream.State, content []byte) *Proposal {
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
	shares := shareSet{batch: proposal.Batch, digest: proposal.Descriptor.ComputeDigest()}
	threshold, lastErr := protocol.ComputeStorerThreshold(proposal.Batch.Verifier.GetMemberCount()), protocol.ErrInvalidSignature
	for range proposal.Shards {
		if reply := <-replies; reply.err != nil {
			lastErr = reply.err
		} else {
			shares.unverified = append(shares.unverified, reply.share)
		}
		if len(replies) == 0 {
			if availability := shares.aggregateShares(threshold); availability != nil {
				return availability, nil
			}
		}
	}
	return nil, fmt.Errorf("storerCount=%d, expected at least %d; last failure: %w", len(shares.valid)+len(shares.unverified), threshold, lastErr)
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

// shareSet holds the storage signatures of one digest.
type shareSet struct {
	batch             *chain.Batch
	digest            protocol.Hash
	valid, unverified []protocol.MemberShare
}

// aggregateShares returns the certificate of at least threshold shares, or nil. It verifies single shares, in parallel, only if their sum is invalid.
func (set *shareSet) aggregateShares(threshold int) *protocol.Availability {
	addShares := func(shares ...protocol.MemberShare) (*protocol.Availability, bool) {
		return set.batch.Verifier.AggregateAvailability(set.batch.Number, set.digest, shares)
	}
	if len(set.valid)+len(set.unverified) < threshold {
		return nil
	}
	if availability, isValid := addShares(slices.Concat(set.valid, set.unverified)...); isValid {
		return availability
	} else if len(set.unverified) == 0 {
		return nil
	}
	isValid := make([]bool, len(set.unverified))
	var workers sync.WaitGroup
	for index, share := range set.unverified {
		workers.Go(func() { _, isValid[index] = addShares(share) })
	}
	workers.Wait()
	for index, share := range set.unverified {
		if isValid[index] {
			set.valid = append(set.valid, share)
		}
	}
	set.unverified = nil
	return set.aggregateShares(threshold)
}
