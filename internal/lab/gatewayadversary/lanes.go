package gatewayadversary

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"

	"laketon.example/laketon/internal/gateway/chain"
	"laketon.example/laketon/internal/gateway/core"
	"laketon.example/laketon/internal/gateway/entry"
	"laketon.example/laketon/internal/gateway/lane"
	"laketon.example/laketon/internal/gateway/lanedriver"
	"laketon.example/laketon/internal/gateway/leader"
	"laketon.example/laketon/internal/gateway/mesh"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

func censorEntries(_ *adversary, proposal *leader.Proposal) {
	if proposal.Descriptor.IsCut {
		proposal.SetContent(codec.Encode(new(lane.Cut)))
	} else {
		proposal.SetContent(nil)
	}
}

// filterFrame applies the behaviour of the latest batch to a frame of lanes.
func (a *adversary) filterFrame(receiver protocol.MemberID, frame *mesh.Frame) *mesh.Frame {
	latest := a.latest.Load()
	if latest == nil || slices.Contains(a.coalition, receiver) {
		return frame
	}
	selected, body := a.selectBehaviour(latest.Number), slices.Concat(frame.Parts...)
	switch {
	case selected.corruptsAnswers && len(body) > 0:
		body[len(body)-1-int(latest.Number*37%uint64(min(len(body), 96)))] ^= 1
		return &mesh.Frame{Class: frame.Class, Type: frame.Type, Parts: [][]byte{body}, Next: frame.Next}
	case !selected.withholdsChunks:
		return frame
	case frame.Type == lanedriver.FrameChunk || frame.Type == lanedriver.FrameAnnouncement:
		if slices.Contains(a.listExcluded(latest, 0), receiver) {
			return nil
		}
	case frame.Type == lanedriver.FrameRelay || frame.Type == lanedriver.FrameCutRelay:
		return nil
	case frame.Type == lanedriver.FrameMessage:
		if message, _ := lane.DecodeMessage(body); isRepairAnswer(message) {
			return nil
		}
	}
	return frame
}

func isRepairAnswer(message lane.Message) bool {
	switch message.(type) {
	case *lane.Piece, *lane.Headers, *lane.NotFound:
		return true
	}
	return false
}

// fillLane queues an entry in each batch, so that the lane has chunks to withhold or corrupt, and a whole batch of them for a flood.
func (a *adversary) fillLane(ctx context.Context, services *core.Services, batch *chain.Batch) {
	size, entries := entry.MaxDataSize, []entry.Entry(nil)
	if a.selectBehaviour(batch.Number).floods {
		size = batch.Parameters.GetMaxBatchBytes() - services.Queue.GetSnapshot().PendingSize
	}
	for ; size > 0; size -= entry.MaxDataSize {
		salt := [entry.SaltSize]byte([]byte(rand.Text()))
		entries = append(entries, entry.New(salt, fmt.Sprint("faulty-", rand.Text()), make([]byte, entry.MaxDataSize)))
	}
	_, _ = services.Queue.AddEntries(ctx, entries, &batch.Number) // The gateway refuses them until it holds its lane.
}
