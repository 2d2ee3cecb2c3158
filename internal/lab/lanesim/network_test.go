package lanesim

import (
	"encoding/binary"
	"slices"
	"time"

	"laketon.example/laketon/internal/gateway/lane"
	"laketon.example/laketon/internal/gateway/lane/rules"
	"laketon.example/laketon/internal/protocol"
)

// listReceivers returns the processes to which peers route the messages for member: its standbys only if it has no other.
func (w *world) listReceivers(member protocol.MemberID) []*process {
	all := w.listProcesses(member)
	holders := slices.DeleteFunc(slices.Clone(all), func(p *process) bool { return p.role.Phase == rules.Standby })
	if len(holders) > 0 {
		return holders
	}
	return all
}

// transmit calls receive after the trip of bulkSize bytes from sender to receiver, unless a fault loses them. A nil process is a liar.
func (w *world) transmit(sender, receiver *process, bulkSize int, receive func()) {
	if w.isCutOff != nil && w.isCutOff(sender, receiver) || w.hasFaults() && w.drawChance(25) {
		return
	}
	delay := w.roundTrip/8 + w.drawDelay(w.roundTrip*3/8)
	if w.hasFaults() && w.drawChance(25) {
		delay += w.drawDelay(3 * time.Second)
	}
	switch {
	case receiver == nil:
		w.schedule(delay, receive)
	case bulkSize > 0 && w.downlinkBytesPerSecond > 0:
		w.schedule(delay, func() {
			receiver.linkFreeTime = max(receiver.linkFreeTime, w.now) + time.Duration(bulkSize)*time.Second/time.Duration(w.downlinkBytesPerSecond)
			receiver.schedule(receiver.linkFreeTime-w.now, receive)
		})
	case w.frameTime > 0:
		frameCount := 1
		if w.bytesPerFrameTime > 0 {
			frameCount += bulkSize / w.bytesPerFrameTime
		}
		w.schedule(delay, func() { receiver.useProcessor(frameCount, receive) })
	default:
		receiver.schedule(delay, receive)
	}
}

// useProcessor calls handleFrames after the earlier work of p and that for frameCount frames.
func (p *process) useProcessor(frameCount int, handleFrames func()) {
	p.processorFreeTime = max(p.processorFreeTime, p.w.now) + time.Duration(frameCount)*p.w.frameTime
	p.schedule(p.processorFreeTime-p.w.now, handleFrames)
}

// sendMessage sends message from member from, which is a liar if sender is nil.
func (w *world) sendMessage(sender *process, from, to protocol.MemberID, message lane.Message) {
	if w.isLiar(to) && sender != nil {
		w.transmit(sender, nil, 0, func() { w.handleAsLiar(sender, to, message) })
	}
	for _, receiver := range w.listReceivers(to) {
		w.sendToProcess(sender, from, receiver, message)
	}
}

func (w *world) sendToProcess(sender *process, from protocol.MemberID, receiver *process, message lane.Message) {
	encoded, bulkSize := lane.EncodeMessage(message), 0
	switch message.(type) {
	case *lane.Piece, *lane.Headers, *lane.NotFound:
		bulkSize = len(encoded)
	}
	w.transmit(sender, receiver, bulkSize, func() {
		w.digest.Write(binary.BigEndian.AppendUint64(encoded[:len(encoded):len(encoded)], uint64(w.now)))
		decoded, err := lane.DecodeMessage(encoded)
		if err != nil {
			w.reportViolation("encoding", "%v", err)
			return
		}
		if reply := receiver.handleMessage(from, decoded); reply != nil && sender != nil {
			w.sendToProcess(receiver, receiver.member, sender, reply)
		}
	})
}

func (w *world) sendChunk(sender *process, from, to protocol.MemberID, chunk *lane.Chunk) {
	for _, receiver := range w.listReceivers(to) {
		w.transmit(sender, receiver, int(chunk.Header.Weight), func() {
			if receiver.machine.HandleChunk(w.now, from, chunk.Header) {
				receiver.storeChunk(chunk)
			}
		})
	}
}

// listOthers returns the members of the latest set except member.
func (w *world) listOthers(member protocol.MemberID) (others []protocol.MemberID) {
	for _, other := range w.findVerifier(w.getLatestBatch()).MemberSet.Members {
		if other.ID != member {
			others = append(others, other.ID)
		}
	}
	return others
}
