package lanedriver

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/gateway/chain"
	"laketon.example/laketon/internal/gateway/core"
	"laketon.example/laketon/internal/gateway/erasure"
	"laketon.example/laketon/internal/gateway/lane"
	"laketon.example/laketon/internal/gateway/lane/rules"
	"laketon.example/laketon/internal/gateway/mesh"
	"laketon.example/laketon/internal/gateway/stream"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

// maxCutLead is the number of batches by which a cut may overtake its certificate.
const maxCutLead = 2

// handleCutFrame takes a FrameCut, FrameCutShard or FrameCutRelay. It handles at most one of a sender and kind for each batch.
func (driver *Driver) handleCutFrame(sender protocol.MemberID, frameType uint8, body []byte) error {
	if len(body) < 8 {
		return fmt.Errorf("%w: frame has %d bytes, expected a descriptor", protocol.ErrMalformed, len(body))
	}
	number, latest := binary.BigEndian.Uint64(body), driver.Chain.GetLatest()
	if number > latest.Number+maxCutLead || number+retainedCutCount <= latest.Number {
		return nil
	}
	ctx, cancel := context.WithTimeout(driver.Lifetime, latest.Parameters.GetPeriod())
	defer cancel()
	batch, err := driver.Chain.WaitForRecentBatch(ctx, number)
	switch isRelayed := frameType == FrameCutRelay; {
	case err != nil:
		return err
	case !isRelayed && sender != batch.Header.Leader:
		return fmt.Errorf("sender=%d, expected %d, the leader of batch %d", sender, batch.Header.Leader, number)
	case !driver.cuts.admitFrame(number, sender, isRelayed):
		return nil
	case isRelayed:
		_, _, err := driver.addCutShard(batch, sender, body)
		return err
	case frameType == FrameCut:
		return driver.receiveWholeCut(batch, body)
	}
	described, target, err := driver.addCutShard(batch, driver.Member, body)
	if err == nil {
		driver.broadcastFrame(&mesh.Frame{Type: FrameCutRelay, Parts: [][]byte{body}})
		driver.startSignature(batch, described, target)
	}
	return err
}

// decodeCutShard is batch.DecodeShard for the shard of a cut.
func decodeCutShard(batch *chain.Batch, encoded []byte, storer protocol.MemberID) (*erasure.DescribedShard, error) {
	described, err := batch.DecodeShard(encoded, storer)
	if err != nil {
		return nil, err
	}
	descriptor, maxSize := &described.Descriptor, lane.ComputeMaxCutSize(batch.Verifier.GetMemberCount())
	if !descriptor.IsCut || int(descriptor.ContentSize) > maxSize {
		return nil, fmt.Errorf("descriptor has isCut=%t contentSize=%d, expected a cut of at most %d bytes",
			descriptor.IsCut, descriptor.ContentSize, maxSize)
	}
	return described, nil
}

// addCutShard rebuilds the cut at the shard that completes it, and encodes it again, so that every subset of shards gives the same cut.
func (driver *Driver) addCutShard(
	batch *chain.Batch, storer protocol.MemberID, encoded []byte,
) (*erasure.DescribedShard, *candidate, error) {
	described, err := decodeCutShard(batch, encoded, storer)
	if err != nil {
		return nil, nil, err
	}
	target := driver.cuts.getCandidate(batch.Number, described.Descriptor.ComputeDigest())
	if shards := driver.cuts.addShard(target, described.Shard, batch.Code.DataCount); shards != nil {
		driver.cuts.setContent(target, stream.CheckContent(batch.Verifier, batch.Code.BuildBody(&described.Descriptor, shards)))
	}
	return described, target, nil
}

func (driver *Driver) receiveWholeCut(batch *chain.Batch, encoded []byte) error {
	body := new(erasure.Body)
	if err := codec.Decode(encoded, body); err != nil {
		return err
	}
	index, isMember := batch.Verifier.MemberSet.FindIndex(driver.Member)
	if !isMember || len(body.Content) != int(body.Descriptor.ContentSize) {
		return fmt.Errorf("cut has %d bytes, expected contentSize=%d and a member set with this member",
			len(body.Content), body.Descriptor.ContentSize)
	}
	// The shard's path has the descriptor's root only if the content encodes to that.
	own := &erasure.DescribedShard{Descriptor: body.Descriptor, Shard: batch.Code.EncodeContent(body.Content).GetShard(index)}
	described, err := decodeCutShard(batch, own.Encode(), driver.Member)
	if err != nil {
		return err
	}
	target := driver.cuts.getCandidate(batch.Number, body.Descriptor.ComputeDigest())
	driver.cuts.setContent(target, stream.CheckContent(batch.Verifier, &erasure.Body{Descriptor: body.Descriptor, Content: body.Content}))
	driver.startSignature(batch, described, target)
	return nil
}

func (driver *Driver) startSignature(batch *chain.Batch, described *erasure.DescribedShard, target *candidate) {
	if !driver.Chain.IsOpen(batch) {
		return
	}
	driver.Goroutines.Go(func() {
		share, err := driver.signCut(batch, described, target)
		if errors.Is(err, rules.ErrBatchDecided) {
			return
		} else if err != nil {
			driver.ReportFailure(core.OperationStore, fmt.Errorf("batch=%d leader=%d: %w", batch.Number, batch.Header.Leader, err))
			return
		}
		body := append(binary.BigEndian.AppendUint64(nil, batch.Number), share...)
		if batch.Header.Leader == driver.Member {
			driver.handleFrame(driver.Member, FrameCutSignature, body)
		} else {
			driver.sendFrame(batch.Header.Leader, &mesh.Frame{Type: FrameCutSignature, Parts: [][]byte{body}})
		}
	})
}

// signCut returns the storage signature. It states that the member's shard is synced, that the descriptor has this gateway's
// synced state, and that the shards are those of a cut that the rules accept.
func (driver *Driver) signCut(batch *chain.Batch, described *erasure.DescribedShard, target *candidate) ([]byte, error) {
	ctx, cancel := context.WithTimeout(driver.Lifetime, batch.GetRequestTimeout())
	defer cancel()
	// The sync overlaps the relays' trip and the check.
	saved := make(chan error, 1)
	driver.Goroutines.Go(func() { saved <- driver.Shards.SaveShard(batch.Number, described.Encode()) })
	descriptor := &described.Descriptor
	state, err := driver.WaitForState(ctx, batch)
	switch {
	case err != nil:
		return nil, err
	case !state.MatchesDescriptor(descriptor):
		return nil, fmt.Errorf("descriptor has streamHash=%s cursorsHash=%s, expected %s and %s",
			descriptor.StreamHash, descriptor.CursorsHash, state.StreamHash, state.ComputeCursorsHash())
	case !channels.WaitForSignal(ctx, target.isRebuilt):
		return nil, fmt.Errorf("fewer than %d shards of the cut have arrived", batch.Code.DataCount)
	case target.content.Violation != nil:
		return nil, target.content.Violation
	}
	driver.updateMachine(func(now time.Duration) { driver.machine.CheckCut(now, batch.Number, target.content.Cut) })
	for _, result := range []chan error{target.verdict, saved} {
		select {
		case <-ctx.Done():
			return nil, errors.New("the cut's check or the shard's sync has timed out")
		case err := <-result:
			if err != nil {
				return nil, err
			}
		}
	}
	return driver.Chain.Node.SignForGateway(ctx, protocol.GatewayStorage, batch.Number, descriptor.ComputeDigest())
}
