package transport

import (
	"bytes"
	"slices"
	"time"
)

// A proposal with evidence exceeds one packet, and a link would be dialed in the middle of its round. So a frame may
// have a few fragments, in packets with consecutive sequence numbers. Losing one loses the frame.
const (
	maxFragmentSize  = maxPacketSize - packetHeaderSize - packetTagSize
	maxFragmentCount = 4
	// MaxDatagramFrameSize is the largest payload that a DatagramNetwork sends as datagrams.
	MaxDatagramFrameSize = maxFragmentCount * maxFragmentSize
	// maxFragmentedFrameCount bounds the incomplete frames of a session. A further one evicts the oldest.
	maxFragmentedFrameCount = 2
)

// fragmentedFrame is an incomplete frame.
type fragmentedFrame struct {
	firstSequence uint64
	fragments     [maxFragmentCount][]byte
	// expectedCount is 0 until the final fragment has arrived.
	receivedCount, expectedCount int
}

func countFragments(payload []byte) int { return 1 + max(0, len(payload)-1)/maxFragmentSize }

func (d *DatagramNetwork) sealFrameLocked(now time.Time, output *packetBatch, receiver *process, lane Lane, payload []byte) {
	for index := range countFragments(payload) {
		flags, fragment := uint8(lane)|uint8(index)<<fragmentIndexShift, payload[index*maxFragmentSize:]
		if len(fragment) > maxFragmentSize {
			flags, fragment = flags|flagHasNextFragment, fragment[:maxFragmentSize]
		}
		d.sealPacketLocked(now, output, receiver, flags, fragment)
	}
}

// addFragment takes the plaintext of a packet that has passed the replay window. It returns a copy of the frame that it completes.
func (s *session) addFragment(header packetHeader, fragment []byte) (payload []byte, isComplete bool) {
	index, isFinal := int(header.flags>>fragmentIndexShift), header.flags&flagHasNextFragment == 0
	if index == 0 && isFinal {
		return slices.Clone(fragment), true
	}
	firstSequence := header.counter/2 - uint64(index)
	position := slices.IndexFunc(s.fragmented, func(frame *fragmentedFrame) bool { return frame.firstSequence == firstSequence })
	if position < 0 {
		evictedCount := max(0, len(s.fragmented)+1-maxFragmentedFrameCount)
		s.fragmented = append(slices.Delete(s.fragmented, 0, evictedCount), &fragmentedFrame{firstSequence: firstSequence})
		position = len(s.fragmented) - 1
	}
	frame := s.fragmented[position]
	frame.fragments[index] = slices.Clone(fragment)
	if frame.receivedCount++; isFinal {
		frame.expectedCount = index + 1
	}
	if frame.receivedCount != frame.expectedCount {
		return nil, false
	}
	s.fragmented = deleteElement(s.fragmented, frame)
	return bytes.Join(frame.fragments[:], nil), true
}
