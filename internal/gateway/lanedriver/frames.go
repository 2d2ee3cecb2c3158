package lanedriver

import (
	"context"
	"fmt"
	"time"

	"laketon.example/laketon/internal/gateway/broadcast"
	"laketon.example/laketon/internal/gateway/core"
	"laketon.example/laketon/internal/gateway/erasure"
	"laketon.example/laketon/internal/gateway/lane"
	"laketon.example/laketon/internal/gateway/mesh"
	"laketon.example/laketon/internal/gateway/peer"
	"laketon.example/laketon/internal/protocol"
)

// The types of frames.
const (
	// FrameMessage holds a lane.Message.
	FrameMessage uint8 = iota + 1
	// FrameChunk holds an encoded lane.Chunk from its owner. FrameAnnouncement and FrameRelay carry a coded one, as in package broadcast.
	FrameChunk
	FrameAnnouncement
	FrameRelay
	// FramePause is the reply to a chunk of a gateway that needs its link to catch up. FrameResume ends the pause. Both are empty.
	FramePause
	FrameResume
	// FrameCut holds an erasure.Body from the leader. FrameCutShard holds the receiver's erasure.DescribedShard of a larger cut,
	// and FrameCutRelay the sender's.
	FrameCut
	FrameCutShard
	FrameCutRelay
	// FrameCutSignature is "batch u64 || share", a storer's answer to the leader.
	FrameCutSignature
)

const (
	// maxFramesPerSecond lets one peer supply 64 MB of pieces a second.
	maxFramesPerSecond = 4000
	maxChunkSize       = lane.ChunkOverhead + lane.MaxChunkWeight
	// pauseLag is the number of final batches by which the stream trails when the gateway stops taking chunks.
	pauseLag = 8
	// pausePeriodCount is the duration of a FramePause without a FrameResume, which is sent in each of resumeBatchCount batches.
	pausePeriodCount = 32
	resumeBatchCount = 4
)

var protocolNames = map[mesh.Class]string{mesh.Control: "laketon-lane-control/1", mesh.Bulk: "laketon-lane-bulk/1"}

func (driver *Driver) newMesh() *mesh.Mesh {
	created := mesh.New(mesh.Options{
		DialMember: func(ctx context.Context, member protocol.MemberID, class mesh.Class) (mesh.Connection, error) {
			return driver.Peers.DialChannel(ctx, member, protocolNames[class])
		},
		GetMaxBodySize: driver.getMaxBodySize, HandleFrame: driver.handleFrame, MaxFramesPerSecond: maxFramesPerSecond,
		Pacer: driver.Pacer, Registerer: driver.Metrics.Registry,
	})
	for class, name := range protocolNames {
		driver.Peers.SetChannelHandler(name, func(ctx context.Context, sender protocol.MemberID, channel *peer.Channel) error {
			return created.ReadFrames(ctx, sender, class, channel)
		})
	}
	return created
}

// getMaxBodySize is negative for a frame that class does not carry.
func (driver *Driver) getMaxBodySize(class mesh.Class, frameType uint8) int {
	switch {
	case frameType == FrameMessage:
		return lane.MaxMessageSize
	case class == mesh.Bulk && frameType == FrameChunk:
		return maxChunkSize
	case class == mesh.Bulk && (frameType == FrameAnnouncement || frameType == FrameRelay):
		return broadcast.ComputeMaxFrameSize(maxChunkSize)
	case class == mesh.Bulk && frameType == FramePause, class == mesh.Control && frameType == FrameResume:
		return 0
	case class == mesh.Control && frameType >= FrameCut && frameType <= FrameCutSignature:
		// The sender may already have a larger member set.
		return lane.ComputeMaxCutSize(2*driver.Chain.GetLatest().Verifier.GetMemberCount()) + erasure.MaxShardOverhead
	}
	return -1
}

func (driver *Driver) handleFrame(sender protocol.MemberID, frameType uint8, body []byte) (reply *mesh.Frame) {
	var err error
	switch frameType {
	case FrameMessage:
		reply, err = driver.handleMessage(sender, body)
	case FrameChunk, FrameAnnouncement, FrameRelay:
		if driver.isLagging() {
			return &mesh.Frame{Class: mesh.Bulk, Type: FramePause}
		}
		err = driver.handleChunkFrame(sender, frameType, body)
	case FramePause:
		driver.pauseEnds.Store(sender, time.Now().Add(pausePeriodCount*driver.Chain.GetLatest().Parameters.GetPeriod()))
		driver.mesh.DropFrames(sender, mesh.Bulk)
	case FrameResume:
		driver.pauseEnds.Delete(sender)
	case FrameCutSignature:
		err = driver.cuts.deliverSignature(sender, body)
	default:
		err = driver.handleCutFrame(sender, frameType, body)
	}
	if err != nil {
		driver.ReportFailure(core.OperationReceive, fmt.Errorf("frame of type=%d from member=%d: %w", frameType, sender, err))
	}
	if reply != nil && driver.options.FilterFrame != nil {
		return driver.options.FilterFrame(sender, reply)
	}
	return reply
}

// isLagging reports whether the gateway will fetch the batches of new chunks whole, and can acknowledge none.
func (driver *Driver) isLagging() bool {
	latest := driver.Chain.GetLatest()
	return driver.Batches.GetAppliedBatch()+uint64(latest.Parameters.SealLag)+pauseLag < latest.Number
}

func (driver *Driver) handleMessage(sender protocol.MemberID, body []byte) (*mesh.Frame, error) {
	message, err := lane.DecodeMessage(body)
	if err != nil {
		return nil, err
	}
	var reply lane.Message
	if request, isPieceRequest := message.(*lane.GetPiece); isPieceRequest {
		reply = driver.answerPiece(request)
	} else {
		driver.updateMachine(func(now time.Duration) { reply = driver.machine.HandleMessage(now, sender, message) })
	}
	if reply == nil {
		return nil, nil
	}
	return buildMessageFrame(reply), nil
}

// buildMessageFrame puts a request with a large answer on the bulk connection, on which the answer returns.
func buildMessageFrame(message lane.Message) *mesh.Frame {
	frame := &mesh.Frame{Class: mesh.Control, Type: FrameMessage, Parts: [][]byte{lane.EncodeMessage(message)}}
	switch message.(type) {
	case *lane.GetPiece, *lane.GetHeaders:
		frame.Class = mesh.Bulk
	}
	return frame
}

func (driver *Driver) sendFrame(member protocol.MemberID, frame *mesh.Frame) {
	if frame.Class == mesh.Bulk && frame.Type != FrameMessage {
		if pauseEnd, isPaused := driver.pauseEnds.Load(member); isPaused && time.Now().Before(pauseEnd.(time.Time)) {
			return
		}
	}
	if driver.options.FilterFrame != nil {
		frame = driver.options.FilterFrame(member, frame)
	}
	if frame != nil {
		driver.mesh.SendFrame(member, frame)
	}
}

func (driver *Driver) broadcastFrame(frame *mesh.Frame) {
	for _, member := range *driver.peers.Load() {
		driver.sendFrame(member, frame)
	}
}
