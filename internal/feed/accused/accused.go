// Package accused holds the proof that a replica presents against each accused member. It holds no key.
package accused

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"laketon.example/laketon/internal/feed"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

// heldProof builds its document on first use.
type heldProof struct {
	getDocument   func() (*document.Evidence, error)
	isProvisional bool
}

// Snapshot is an immutable state of a Table.
type Snapshot struct {
	proofs      map[protocol.MemberID]*heldProof
	getListJSON func() ([]byte, error)
}

// Table is safe for concurrent use. Its readers take no lock, so a client that requests the list never delays a peer's frame.
type Table struct {
	trust  *protocol.TrustStore
	events *feed.Feed
	// extended is current with the provisional proofs.
	current, extended atomic.Pointer[Snapshot]
	retained          atomic.Pointer[[]*protocol.Evidence]

	writerMutex sync.Mutex
	provisional map[protocol.MemberID]*heldProof
}

// NewTable returns an empty table that announces each proof in events.
func NewTable(trust *protocol.TrustStore, events *feed.Feed) *Table {
	table := &Table{trust: trust, events: events}
	table.SetRetainedProofs(nil)
	table.storeSnapshots(map[protocol.MemberID]*heldProof{})
	return table
}

func newSnapshot(proofs map[protocol.MemberID]*heldProof) *Snapshot {
	s := &Snapshot{proofs: proofs}
	s.getListJSON = sync.OnceValues(s.encodeList)
	return s
}

func (table *Table) newHeldProof(evidence *protocol.Evidence) *heldProof {
	return &heldProof{getDocument: sync.OnceValues(func() (*document.Evidence, error) { return document.NewEvidence(table.trust, evidence) })}
}

// PublishEvidence makes evidence, which is verified, the proof against each of accused, and sends one event. It never blocks.
func (table *Table) PublishEvidence(evidence *protocol.Evidence, accused []protocol.MemberID) {
	proof := table.newHeldProof(evidence)
	table.updateProofs(accused, proof)
	table.events.PublishRetainedEvent(document.EventEvidence, func() any {
		built, _ := proof.getDocument() // Verified evidence belongs to a trusted member set.
		return built
	})
}

// WithdrawEvidence ends the accusations of members that are reinstated, or whose proof has expired without a conviction.
func (table *Table) WithdrawEvidence(released []protocol.MemberID) {
	table.updateProofs(released, nil)
}

// updateProofs sets the proof of each of ids, or removes it if proof is nil.
func (table *Table) updateProofs(ids []protocol.MemberID, proof *heldProof) {
	if len(ids) == 0 {
		return
	}
	table.writerMutex.Lock()
	defer table.writerMutex.Unlock()
	proofs := maps.Clone(table.current.Load().proofs)
	for _, id := range ids {
		if proofs[id] = proof; proof == nil {
			delete(proofs, id)
		}
	}
	table.storeSnapshots(proofs)
}

// SetProvisionalProofs replaces the verified proofs whose keys may have expired. They accuse nobody, and send no event.
func (table *Table) SetProvisionalProofs(proofs map[*protocol.Evidence][]protocol.MemberID) {
	table.writerMutex.Lock()
	defer table.writerMutex.Unlock()
	table.provisional = make(map[protocol.MemberID]*heldProof)
	for evidence, ids := range proofs {
		proof := table.newHeldProof(evidence)
		proof.isProvisional = true
		for _, id := range ids {
			table.provisional[id] = proof
		}
	}
	table.storeSnapshots(table.current.Load().proofs)
}

func (table *Table) storeSnapshots(proofs map[protocol.MemberID]*heldProof) {
	current := newSnapshot(proofs)
	extended := current
	if len(table.provisional) > 0 {
		extended = newSnapshot(maps.Clone(table.provisional))
		maps.Copy(extended.proofs, proofs)
	}
	table.extended.Store(extended)
	table.current.Store(current)
}

// GetSnapshot returns the published proofs and, with includesProvisional, those of SetProvisionalProofs.
func (table *Table) GetSnapshot(includesProvisional bool) *Snapshot {
	if includesProvisional {
		return table.extended.Load()
	}
	return table.current.Load()
}

// IsAccused reports whether the table holds a proof against id.
func (table *Table) IsAccused(id protocol.MemberID) bool {
	return table.current.Load().proofs[id] != nil
}

// ListAccused returns the members with a published proof, in ascending order. The result is not nil.
func (table *Table) ListAccused() []protocol.MemberID { return table.current.Load().ListAccused() }

// FindProof returns the proof against id, or nil.
func (s *Snapshot) FindProof(id protocol.MemberID) (*document.Evidence, error) {
	if proof := s.proofs[id]; proof != nil {
		return proof.getDocument()
	}
	return nil, nil
}

// SetRetainedProofs replaces the result of ListProofs.
func (table *Table) SetRetainedProofs(proofs []*protocol.Evidence) { table.retained.Store(&proofs) }

// ListProofs returns every proof that the replica keeps. It includes
// withdrawn ones, because an audit matches them to past convictions.
func (table *Table) ListProofs() []*protocol.Evidence { return slices.Clip(*table.retained.Load()) }

// GetListJSON returns a [document.EvidenceList] with its proofs on one line. Callers share the result.
func (s *Snapshot) GetListJSON() ([]byte, error) { return s.getListJSON() }

// IsProvisional reports whether the proof against id is a provisional one.
func (s *Snapshot) IsProvisional(id protocol.MemberID) bool {
	return s.proofs[id] != nil && s.proofs[id].isProvisional
}

// ListAccused is like [Table.ListAccused].
func (s *Snapshot) ListAccused() []protocol.MemberID {
	return append([]protocol.MemberID{}, slices.Sorted(maps.Keys(s.proofs))...)
}

func (s *Snapshot) listProofs() (proofs []*heldProof) {
	for _, id := range s.ListAccused() {
		if !slices.Contains(proofs, s.proofs[id]) {
			proofs = append(proofs, s.proofs[id])
		}
	}
	return proofs
}

func (s *Snapshot) encodeList() ([]byte, error) {
	list := document.EvidenceList{Type: document.TypeEvidenceList, Accused: s.ListAccused(), Proofs: []*document.Evidence{}}
	for _, held := range s.listProofs() {
		proof, err := held.getDocument()
		if err != nil {
			return nil, err
		}
		list.Proofs = append(list.Proofs, proof)
	}
	return append(document.Encode(list), '\n'), nil
}
