package lanedriver

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"laketon.example/laketon/internal/gateway/chain"
	"laketon.example/laketon/internal/gateway/erasure"
	"laketon.example/laketon/internal/gateway/lane"
	"laketon.example/laketon/internal/gateway/lane/rules"
	"laketon.example/laketon/internal/gateway/leader"
	"laketon.example/laketon/internal/gateway/mesh"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

// maxWholeCutSize is the size in bytes up to which a cut goes to every storer whole, which saves the relays' trip.
// It fits the congestion window of a connection that has been idle.
const maxWholeCutSize = 12 << 10

func (driver *Driver) describeBatch(batch *chain.Batch) rules.Batch {
	delay := rules.ComputeCutDelay(batch.Parameters)
	// A certificate that arrives after its slot has started leaves less time until the seal's deadline.
	lateness := batch.ReceivedAt.Sub(time.UnixMilli(batch.Verifier.ComputeSlotStart(batch.Header.TimeUnixMillis)))
	delay -= max(0, min(lateness, delay))
	return rules.Batch{Number: batch.Number, Leader: batch.Header.Leader, CutTime: batch.ReceivedAt.Sub(driver.startTime) + delay}
}

// leadBatch disperses cut, and seals it on enough storage signatures.
func (driver *Driver) leadBatch(number uint64, cut *lane.Cut) error {
	ctx, cancel := context.WithTimeout(driver.Lifetime, driver.Chain.GetLatest().GetRequestTimeout())
	defer cancel()
	batch, err := driver.Chain.WaitForOpenBatch(ctx, number)
	if err != nil {
		return err
	}
	state, err := driver.WaitForState(ctx, batch)
	if err != nil {
		return err
	}
	startTime, proposal := time.Now(), leader.NewProposal(batch, state, codec.Encode(cut))
	proposal.Descriptor.IsCut = true
	isSharded := len(proposal.Content) > maxWholeCutSize || driver.options.AlwaysShardsCuts
	if driver.options.AlterProposal != nil {
		driver.options.AlterProposal(proposal)
		isSharded = true
	}
	body := &erasure.Body{Descriptor: proposal.Descriptor, Content: proposal.Content}
	signatures := driver.cuts.expectSignatures(number, batch.Verifier.GetMemberCount())
	whole := &mesh.Frame{Type: FrameCut, Parts: [][]byte{body.Encode()}}
	for index := range batch.Verifier.MemberSet.Members {
		member, frame := batch.Verifier.MemberSet.Members[index].ID, whole
		if isSharded {
			described := &erasure.DescribedShard{Descriptor: body.Descriptor, Shard: proposal.Shards[index]}
			frame = &mesh.Frame{Type: FrameCutShard, Parts: [][]byte{described.Encode()}}
		}
		if member != driver.Member {
			driver.sendFrame(member, frame)
		} else {
			driver.Goroutines.Go(func() { driver.handleFrame(member, frame.Type, frame.Parts[0]) })
		}
	}
	// The leader's copy lets the stream continue if the storers lose their shards.
	saveErr := driver.Proposals.SaveShard(number, whole.Parts[0])
	availability, err := collectSignatures(ctx, &chain.ShareSet{Batch: batch, Digest: body.Descriptor.ComputeDigest()}, signatures)
	driver.Logger.Debug("dispersed cut", "batch", number, "tip_count", len(cut.Tips), "open_count", len(cut.Opens), "is_available", err == nil,
		"cut_ms", startTime.Sub(batch.ReceivedAt).Milliseconds(), "signed_ms", time.Since(batch.ReceivedAt).Milliseconds())
	if err := cmp.Or(err, saveErr); err != nil {
		return err
	}
	driver.metrics.dispersalDuration.Observe(time.Since(startTime).Seconds())
	return driver.SealBatch(ctx, batch, body.Descriptor.ComputeDigest(), availability)
}

func collectSignatures(ctx context.Context, shares *chain.ShareSet, signatures <-chan memberSignature) (*protocol.Availability, error) {
	for {
		select {
		case <-ctx.Done():
			return nil, fmt.Errorf("storerCount=%d, expected at least %d", shares.CountShares(), shares.GetThreshold())
		case signature := <-signatures:
			if index, isMember := shares.Batch.Verifier.MemberSet.FindIndex(signature.member); isMember {
				shares.AddShare(protocol.MemberShare{SignerIndex: index, Share: signature.share})
			}
		}
		if len(signatures) == 0 {
			if availability := shares.AggregateShares(); availability != nil {
				return availability, nil
			}
		}
	}
}
