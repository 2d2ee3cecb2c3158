package rules

import (
	"maps"
	"slices"

	"laketon.example/laketon/internal/gateway/lane"
	"laketon.example/laketon/internal/protocol"
)

// headerFanout is the number of peers that are asked at once for headers. Under attack, little more than a quarter of them answer.
const headerFanout = 4

// repair fetches the headers and chunks that the reader lacks.
type repair struct {
	// headerFetches and downloads have the id of the requested header or chunk as their key.
	headerFetches, downloads map[protocol.Hash]*download
	scheduler
}

// download is the retrieval of one chain of headers, or of one chunk.
type download struct {
	// batch is the latest whose cut needs the result. isFinal is set if a final one does.
	batch   uint64
	isFinal bool
	// tasks has one element for headers, and one for each piece of a chunk.
	tasks []*task
	// holders lists the peers that have supplied a part.
	holders []protocol.MemberID

	// assembly is nil for headers, and once all pieces have arrived.
	assembly     *lane.Assembly
	missingCount int
}

func newRepair() repair {
	return repair{
		headerFetches: map[protocol.Hash]*download{}, downloads: map[protocol.Hash]*download{},
		scheduler: scheduler{window: maxRequestCount},
	}
}

func (d *download) cancelTasks() {
	for _, t := range d.tasks {
		t.isDone = true
	}
}

// enqueueDownload records that wanted needs d, and queues its tasks if they are new or have become urgent.
func (m *Machine) enqueueDownload(d *download, wanted *wantedCut) {
	isQueued := d.batch > 0 && (d.isFinal || !wanted.isFinal)
	d.batch, d.isFinal = max(d.batch, wanted.batch), d.isFinal || wanted.isFinal
	if isQueued {
		return
	}
	for _, t := range d.tasks {
		for range t.fanout {
			m.repair.enqueueTask(t)
		}
	}
}

func (m *Machine) requestHeaders(wanted *wantedCut, request *lane.GetHeaders) {
	d := m.repair.headerFetches[request.ID]
	if d == nil {
		d = new(download)
		d.tasks = []*task{{download: d, key: lane.NotFound{ID: request.ID, Index: lane.HeadersIndex}, request: request, fanout: headerFanout}}
		m.repair.headerFetches[request.ID] = d
	}
	m.enqueueDownload(d, wanted)
}

func (m *Machine) requestChunk(wanted *wantedCut, header *lane.Header) {
	d := m.repair.downloads[header.ID]
	if d == nil && !wanted.isFinal && !m.hasRoom(header) {
		return
	}
	if d == nil {
		pieceCount := header.CountPieces()
		d = &download{assembly: &lane.Assembly{Header: header, Pieces: make([][]byte, pieceCount)}, missingCount: pieceCount}
		d.holders = slices.Clone(m.getPeer(header.Member).headerSources)
		for index := range uint16(pieceCount) {
			request := &lane.GetPiece{ID: header.ID, Index: index}
			d.tasks = append(d.tasks, &task{download: d, key: lane.NotFound(*request), request: request, fanout: 1})
		}
		m.repair.downloads[header.ID] = d
	}
	m.enqueueDownload(d, wanted)
}

func (m *Machine) isFinalDownload(id protocol.Hash) bool {
	d := m.repair.downloads[id]
	return d != nil && d.isFinal
}

// finishDownload follows the arrival of the chunk of header, by any path.
func (m *Machine) finishDownload(header *lane.Header) {
	for _, downloads := range []map[protocol.Hash]*download{m.repair.headerFetches, m.repair.downloads} {
		if d := downloads[header.ID]; d != nil {
			d.cancelTasks()
			delete(downloads, header.ID)
		}
	}
	m.reader.markWants(func(_ *wantedCut, w *want) bool {
		isWanted := w.tip.Member == header.Member && w.tip.Generation == header.Generation && w.tip.Height >= header.Height
		if isWanted {
			m.reader.arrivalTime = m.now
		}
		return isWanted
	})
}

// pruneRepair cancels what only applied batches needed.
func (m *Machine) pruneRepair() {
	for _, downloads := range []map[protocol.Hash]*download{m.repair.headerFetches, m.repair.downloads} {
		maps.DeleteFunc(downloads, func(_ protocol.Hash, d *download) bool {
			if d.batch > m.history.appliedBatch {
				return false
			}
			d.cancelTasks()
			return true
		})
	}
}

func (m *Machine) handleHeaders(sender protocol.MemberID, headers *lane.Headers) {
	first := &headers.Chain[0]
	m.recordAnswer(sender, lane.NotFound{ID: first.ID, Index: lane.HeadersIndex})
	d := m.repair.headerFetches[first.ID]
	if d == nil {
		return
	}
	d.cancelTasks()
	delete(m.repair.headerFetches, first.ID)
	owner := m.getPeer(first.Member)
	owner.headerSources = []protocol.MemberID{sender}
	m.reader.markWants(func(wanted *wantedCut, w *want) bool {
		if w.missingID != first.ID {
			return false
		}
		for index := range headers.Chain {
			wanted.headers[headers.Chain[index].ID] = &headers.Chain[index]
		}
		return true
	})
}

func (m *Machine) handlePiece(sender protocol.MemberID, piece *lane.Piece) {
	index := piece.Path.LeafIndex
	m.recordAnswer(sender, lane.NotFound{ID: piece.Header.ID, Index: uint16(index)})
	d := m.repair.downloads[piece.Header.ID]
	if d == nil || d.tasks[index].isDone {
		return
	}
	d.tasks[index].isDone, d.assembly.Pieces[index] = true, piece.Data
	if !slices.Contains(d.holders, sender) {
		d.holders = append(d.holders, sender)
	}
	d.missingCount--
	if d.missingCount == 0 {
		m.actions.Assemblies, d.assembly = append(m.actions.Assemblies, d.assembly), nil
	}
}

func (m *Machine) handleNotFound(sender protocol.MemberID, answer *lane.NotFound) {
	if t := m.recordAnswer(sender, *answer); t != nil {
		m.retryTask(t, sender)
	}
}
