package transport

import (
	"encoding/binary"
	"net/netip"
	"sync"
	"time"
)

// A packet is a big-endian header (kind 1, flags 1, senderIndex 4, receiverIndex 4, counter 8 bytes) and a Noise
// message. The header is authenticated: as associated data in a data packet, and in the prologue in an initiation.
const (
	packetHeaderSize = 18
	packetTagSize    = 16
	// maxPacketSize fits an MTU of 1,500 bytes over IPv6.
	maxPacketSize = 1452

	// packetBufferSize is requested for both socket buffers. Linux doubles it and charges about 1 kB for a vote, so
	// it holds two copies of 1,000 votes.
	packetBufferSize = 2 << 20
	// maxSendBatchSize is the number of receivers in one system call.
	maxSendBatchSize = 64
)

const (
	kindInitiation = iota + 1
	kindResponse
	kindData
)

// The flags of a data packet. A packet of laneControl holds no frame.
const (
	laneMask                    = 3
	flagRequestsAcknowledgement = 1 << 2
	flagRequestsCopies          = 1 << 3
	flagClose                   = 1 << 4
	flagHasNextFragment         = 1 << 5
	fragmentIndexShift          = 6
)

type packetHeader struct {
	kind, flags uint8
	// Each end draws its index of a session at random. An initiation has the sender's member ID as receiverIndex.
	senderIndex, receiverIndex uint32
	// counter is the AEAD nonce: twice the sequence number of the packet, plus 1 in its copy.
	counter uint64
}

func (h packetHeader) appendTo(packet []byte) []byte {
	packet = binary.BigEndian.AppendUint32(append(packet, h.kind, h.flags), h.senderIndex)
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(packet, h.receiverIndex), h.counter)
}

func decodeHeader(packet []byte) (header packetHeader, isValid bool) {
	if len(packet) < packetHeaderSize || len(packet) > maxPacketSize {
		return header, false
	}
	return packetHeader{
		kind: packet[0], flags: packet[1], senderIndex: binary.BigEndian.Uint32(packet[2:]),
		receiverIndex: binary.BigEndian.Uint32(packet[6:]), counter: binary.BigEndian.Uint64(packet[10:]),
	}, true
}

// packetBatch holds outbound packets, concatenated in data.
type packetBatch struct {
	data    []byte
	packets []batchEntry
	vector  sendVector
}

type batchEntry struct {
	destination netip.AddrPort
	start, end  int
}

var batchPool = sync.Pool{New: func() any { return new(packetBatch) }}

// endPacket makes a packet of the bytes that were appended to data from offset start.
func (b *packetBatch) endPacket(start int, destination netip.AddrPort) {
	b.packets = append(b.packets, batchEntry{destination, start, len(b.data)})
}

func (b *packetBatch) appendPacket(packet []byte, destination netip.AddrPort) {
	b.data = append(b.data, packet...)
	b.endPacket(len(b.data)-len(packet), destination)
}

// sealPacketLocked appends a data packet for receiver to output, and a copy while either end observes loss.
func (d *DatagramNetwork) sealPacketLocked(now time.Time, output *packetBatch, receiver *process, flags uint8, payload []byte) {
	current, isLossy := receiver.sessions[0], now.Before(d.loss.lossyUntil)
	if isLossy {
		flags |= flagRequestsCopies
	}
	if receiver.isAwaited && Lane(flags&laneMask) != laneControl {
		flags |= flagRequestsAcknowledgement
	}
	copyCount := uint64(1)
	if isLossy || receiver.requestsCopies {
		copyCount = 2
	}
	for copyIndex := range copyCount {
		header, start := packetHeader{kindData, flags, current.localIndex, current.remoteIndex, 2*current.nextSequence + copyIndex}, len(output.data)
		output.data = header.appendTo(output.data)
		binary.BigEndian.PutUint64(d.nonce[4:], header.counter)
		output.data = current.sealer.Seal(output.data, d.nonce[:], payload, output.data[start:])
		output.endPacket(start, current.address)
	}
	current.nextSequence++
}

// openPacketLocked decrypts a data packet in place, unless it is a copy or a replay of an earlier one.
func (d *DatagramNetwork) openPacketLocked(now time.Time, current *session, header packetHeader, packet []byte) (payload []byte, isAuthentic bool) {
	sequence, ciphertext := header.counter/2, packet[packetHeaderSize:]
	if !current.window.isNew(sequence) {
		return nil, false
	}
	binary.BigEndian.PutUint64(d.nonce[4:], header.counter)
	payload, err := current.opener.Open(ciphertext[:0], d.nonce[:], ciphertext, packet[:packetHeaderSize])
	if err != nil {
		return nil, false
	}
	wasLossy := now.Before(d.loss.lossyUntil)
	d.loss.observePacket(now, current.window.addSequence(sequence), header.counter%2 == 1)
	if !wasLossy && now.Before(d.loss.lossyUntil) {
		d.mesh.config.Logger.Info("datagrams were lost; each is sent twice until the loss ends", "copy_duration", copyDuration)
	}
	return payload, true
}

const replayWindowSize = 64

// replayWindow records which of the latest sequence numbers have arrived.
type replayWindow struct {
	// next is one more than the highest sequence number, and bit i of received stands for next-1-i.
	next, received uint64
}

func (w *replayWindow) isNew(sequence uint64) bool {
	return sequence >= w.next || w.next-sequence <= replayWindowSize && w.received>>(w.next-1-sequence)&1 == 0
}

// addSequence takes a new sequence number, and returns the change in the number of missing ones, up to replayWindowSize.
func (w *replayWindow) addSequence(sequence uint64) (missingChange int) {
	if sequence < w.next {
		w.received |= 1 << (w.next - 1 - sequence)
		return -1
	}
	gap := sequence - w.next
	w.next, w.received = sequence+1, w.received<<(gap+1)|1
	return int(min(gap, replayWindowSize))
}

const (
	// reorderTimeout is how long a missing packet may be late before it counts as lost.
	reorderTimeout = 50 * time.Millisecond
	copyDuration   = 30 * time.Second
)

// lossDetector decides when packets are sent twice. A retransmission would come after the phase that needs the
// packet, and would cost acknowledgements and timers on a lossless network too. Copies turn a rate p of independent
// losses into p*p without delay. The detector covers all sessions, because most carry too few packets for an estimate.
type lossDetector struct {
	// missingCount packets may still be late. lostCount packets have counted as lost since the copies began.
	missingCount, lostCount  int
	missingSince, lossyUntil time.Time
}

// observePacket takes the first arrival of a sequence number. If that is the copy, the original was lost.
func (l *lossDetector) observePacket(now time.Time, missingChange int, isCopy bool) {
	if l.missingCount == 0 {
		l.missingSince = now
	}
	if !now.Before(l.lossyUntil) {
		l.lostCount = 0
	}
	if l.missingCount += missingChange; l.missingCount < 0 {
		// The packet had counted as lost, but its sender was only preempted.
		if l.missingCount, l.lostCount = 0, max(0, l.lostCount-1); l.lostCount == 0 {
			l.lossyUntil = time.Time{}
		}
	}
	if isCopy {
		l.lostCount, l.lossyUntil = l.lostCount+1, now.Add(copyDuration)
	}
	if l.missingCount > 0 && now.Sub(l.missingSince) > reorderTimeout {
		l.missingCount, l.lostCount, l.lossyUntil = 0, l.lostCount+l.missingCount, now.Add(copyDuration)
	}
}
