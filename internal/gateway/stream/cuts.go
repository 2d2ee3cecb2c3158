package stream

import (
	"laketon.example/laketon/internal/gateway/entry"
	"laketon.example/laketon/internal/gateway/lane"
	"laketon.example/laketon/internal/protocol"
)

// ListDeliveries returns the entries of the chunks that a cut delivers, numbered from the cursors before its batch.
func ListDeliveries(cursors entry.Cursors, chunks []*lane.Chunk) []entry.Delivery {
	entryCount := 0
	for _, chunk := range chunks {
		entryCount += len(chunk.Entries)
	}
	deliveries := make([]entry.Delivery, 0, entryCount)
	var cursor entry.Cursor
	for index, chunk := range chunks {
		// The chunks of one member are adjacent.
		if index == 0 || chunk.Header.Member != cursor.Member {
			cursor = cursors.GetCursor(chunk.Header.Member)
		}
		for _, delivered := range chunk.Entries {
			deliveries = append(deliveries, entry.Delivery{Member: cursor.Member, Sequence: cursor.NextSequence, Entry: delivered})
			cursor.NextSequence++
		}
	}
	return deliveries
}

// ApplyCut is ApplyBatch for a batch whose sealed descriptor has IsCut. chunks[i] is the chunk of applied.Delivered[i].
func (state *State) ApplyCut(
	set *protocol.MemberSet, header *protocol.Header, descriptor *entry.Descriptor, applied *lane.Outcome, chunks []*lane.Chunk,
) (*Outcome, []entry.Delivery) {
	outcome, deliveries := state.newOutcome(set, header, applied.Lanes), ListDeliveries(state.Cursors, chunks)
	outcome.Descriptor = new(*descriptor)
	outcome.appendDeliveries(set, deliveries)
	return outcome, deliveries
}
