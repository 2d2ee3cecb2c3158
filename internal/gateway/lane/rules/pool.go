package rules

import (
	"slices"
	"time"

	"laketon.example/laketon/internal/gateway/lane"
	"laketon.example/laketon/internal/protocol"
)

const (
	// poolFactor lets a gateway whose applied state trails the owner's store all that the owner may send.
	poolFactor = 2
	// retainedBatchCount is how long a delivered chunk stays, for peers that trail by less and for cuts that repeat its tip.
	retainedBatchCount = 4
)

// pool lists the chunks that the caller keeps outside batch records.
type pool struct {
	chunks map[protocol.Hash]*pooledChunk
	// retained lists the obsolete chunks that an applied batch has needed, in the order of their lastBatch.
	retained []*pooledChunk
}

type pooledChunk struct {
	header   *lane.Header
	isSynced bool
	// lastBatch is the batch that has delivered the chunk or found a fork with it, or 0.
	lastBatch uint64
}

// pooledLane lists a member's chunks that are not obsolete.
type pooledLane struct {
	chunks       []*pooledChunk
	pooledWeight uint64
}

func (p *pool) findHeader(id protocol.Hash) *lane.Header {
	if chunk := p.chunks[id]; chunk != nil {
		return chunk.header
	}
	return nil
}

func (m *Machine) loadChunks(headers []*lane.Header) {
	for _, header := range headers {
		if m.pool.chunks[header.ID] == nil {
			m.addChunk(header).isSynced = true
		}
	}
	m.deleteObsoleteChunks(&lane.Outcome{Batch: m.history.appliedBatch})
}

func (m *Machine) addChunk(header *lane.Header) *pooledChunk {
	chunk, peer := &pooledChunk{header: header}, m.getPeer(header.Member)
	m.pool.chunks[header.ID], peer.chunks = chunk, append(peer.chunks, chunk)
	peer.pooledWeight += uint64(header.Weight)
	m.finishDownload(header)
	return chunk
}

// hasRoom reports whether header stays within the bounds of its lane.
func (m *Machine) hasRoom(header *lane.Header) bool {
	peer := m.getPeer(header.Member)
	return len(peer.chunks) < poolFactor*lane.MaxHeaderCount &&
		peer.pooledWeight+uint64(header.Weight) <= poolFactor*lane.ComputeCutBound(m.latest.parameters)
}

// NeedsChunk reports whether HandleChunk would accept header from its owner.
// The generation after the applied one is accepted with any key, because the owner may apply its Open first.
func (m *Machine) NeedsChunk(header *lane.Header) bool {
	if m.latest == nil || m.pool.chunks[header.ID] != nil || !m.latest.hasMember(header.Member) {
		return false
	}
	state := m.getAppliedLane(header.Member)
	return !isUndeliverable(state, header) && header.Generation <= state.Generation+1 && (m.hasRoom(header) || m.isFinalDownload(header.ID))
}

func isUndeliverable(state *lane.Lane, header *lane.Header) bool {
	return state.IsObsolete(header.Generation, header.Height) || header.Generation == state.Generation && header.ChunkKey != state.ChunkKey
}

// HandleChunk takes a chunk whose content and signature the caller has verified, and whose header came from sender.
// The caller keeps an accepted chunk until Actions.Deletions lists it, and reports its sync with HandleSynced.
func (m *Machine) HandleChunk(now time.Duration, sender protocol.MemberID, header *lane.Header) (isAccepted bool) {
	m.now = now
	if sender != header.Member || !m.NeedsChunk(header) {
		return false
	}
	m.addChunk(header)
	m.recordDemand(header)
	return true
}

// HandleRepairedChunk is HandleChunk for the chunk of an element of Actions.Assemblies.
func (m *Machine) HandleRepairedChunk(now time.Duration, header *lane.Header) (isAccepted bool) {
	m.now = now
	if m.repair.downloads[header.ID] == nil {
		return false
	}
	if !m.hasRoom(header) && !m.isFinalDownload(header.ID) {
		delete(m.repair.downloads, header.ID)
		return false
	}
	m.addChunk(header)
	return true
}

// HandleSynced takes the ids of accepted chunks that a restart would find.
func (m *Machine) HandleSynced(now time.Duration, ids ...protocol.Hash) {
	m.now = now
	for _, id := range ids {
		if chunk := m.pool.chunks[id]; chunk != nil {
			chunk.isSynced = true
			m.signAcks(m.getPeer(chunk.header.Member))
		}
	}
}

// HandleLostChunk takes the id of an accepted chunk that the caller can no longer read.
// The caller fetches the record of a batch whose outcome it has already taken.
func (m *Machine) HandleLostChunk(now time.Duration, id protocol.Hash) {
	m.now = now
	chunk := m.pool.chunks[id]
	if chunk == nil {
		return
	}
	delete(m.pool.chunks, id)
	m.getPeer(chunk.header.Member).removeChunks(func(other *pooledChunk) bool { return other == chunk })
	m.resetWants()
	// A chain with a gap would never be certified, so the generation ends, and clients repeat its entries.
	if m.owner != nil && slices.ContainsFunc(m.owner.undelivered, func(own *ownChunk) bool { return own.header.ID == id }) {
		m.startOpening()
	}
}

func (pooled *pooledLane) removeChunks(shouldRemove func(*pooledChunk) bool) (removed []*pooledChunk) {
	pooled.chunks = slices.DeleteFunc(pooled.chunks, func(chunk *pooledChunk) bool {
		if !shouldRemove(chunk) {
			return false
		}
		removed = append(removed, chunk)
		pooled.pooledWeight -= uint64(chunk.header.Weight)
		return true
	})
	return removed
}

// holdsChain reports whether a synced chain leads from the applied lane of its member to tip.
func (m *Machine) holdsChain(tip lane.Tip) bool {
	state := m.getAppliedLane(tip.Member)
	if tip.Generation != state.Generation || state.IsObsolete(tip.Generation, tip.Height) {
		return false
	}
	for tip.Height > state.Height {
		chunk := m.pool.chunks[tip.ID]
		if chunk == nil || !chunk.isSynced || !tip.MatchesHeader(chunk.header) {
			return false
		}
		tip = chunk.header.BuildParentTip()
	}
	return tip.ID == state.ID && tip.EndOffset == state.EndOffset
}

// hasApplied reports whether tip is that of a chunk that a recent batch has needed. No later cut can deliver it.
func (m *Machine) hasApplied(tip *lane.Tip) bool {
	chunk := m.pool.chunks[tip.ID]
	return chunk != nil && chunk.lastBatch > 0 && tip.MatchesHeader(chunk.header)
}

// deleteObsoleteChunks follows the change of the applied state by outcome. A chunk never expires:
// its owner may withhold a certificate, and a leader cut it in the last batch that allows it.
func (m *Machine) deleteObsoleteChunks(outcome *lane.Outcome) {
	for _, header := range slices.Concat(outcome.Delivered, outcome.ForkHeaders) {
		if chunk := m.pool.chunks[header.ID]; chunk != nil {
			chunk.lastBatch = outcome.Batch
		}
	}
	set := m.config.FindVerifier(outcome.Batch).MemberSet
	for _, peer := range m.peerList {
		state, hasLeft := m.getAppliedLane(peer.member), peer.member < set.NextMemberID && set.FindMember(peer.member) == nil
		for _, chunk := range peer.removeChunks(func(chunk *pooledChunk) bool { return hasLeft || isUndeliverable(state, chunk.header) }) {
			if chunk.lastBatch > 0 {
				m.pool.retained = append(m.pool.retained, chunk)
			} else {
				m.deleteChunk(chunk)
			}
		}
	}
	for len(m.pool.retained) > 0 && m.pool.retained[0].lastBatch+retainedBatchCount <= outcome.Batch {
		m.deleteChunk(m.pool.retained[0])
		m.pool.retained = m.pool.retained[1:]
	}
}

func (m *Machine) deleteChunk(chunk *pooledChunk) {
	delete(m.pool.chunks, chunk.header.ID)
	m.actions.Deletions = append(m.actions.Deletions, chunk.header.ID)
}

// listHeaders answers request with the headers that the pool has, up to the first gap.
func (m *Machine) listHeaders(request *lane.GetHeaders) lane.Message {
	var chain []lane.Header
	header := m.pool.findHeader(request.ID)
	for header != nil && header.Height > request.BaseHeight && len(chain) < lane.MaxHeaderCount {
		chain, header = append(chain, *header), m.pool.findHeader(header.Previous)
	}
	if len(chain) == 0 {
		return &lane.NotFound{ID: request.ID, Index: lane.HeadersIndex}
	}
	return &lane.Headers{Chain: chain}
}
