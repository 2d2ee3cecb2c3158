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
	getDocument func() (*document.Evidence, error)
}

// snapshot is an immutable state of a Table.
type snapshot struct {
	proofs      map[protocol.MemberID]*heldProof
	getListJSON func() ([]byte, error)
}

// Table is safe for concurrent use. Its readers take no lock, so a client that requests the list never delays a peer's frame.
type Table struct {
	trust       *protocol.TrustStore
	events      *feed.Feed
	current     atomic.Pointer[snapshot]
	writerMutex sync.Mutex
	retained    atomic.Pointer[[]*protocol.Evidence]
}

// NewTable returns an empty table that announces each proof in events.
func NewTable(trust *protocol.TrustStore, events *feed.Feed) *Table {
	table := &Table{trust: trust, events: events}
	table.SetRetainedProofs(nil)
	table.current.Store(newSnapshot(map[protocol.MemberID]*heldProof{}))
	return table
}

func newSnapshot(proofs map[protocol.MemberID]*heldProof) *snapshot {
	s := &snapshot{proofs: proofs}
	s.getListJSON = sync.OnceValues(s.encodeList)
	return s
}

// PublishEvidence makes evidence, which is verified, the proof against each of accused, and sends one event. It never blocks.
func (table *Table) PublishEvidence(evidence *protocol.Evidence, accused []protocol.MemberID) {
	proof := &heldProof{sync.OnceValues(func() (*document.Evidence, error) { return document.NewEvidence(table.trust, evidence) })}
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
	table.current.Store(newSnapshot(proofs))
}

// IsAccused reports whether the table holds a proof against id.
func (table *Table) IsAccused(id protocol.MemberID) bool {
	return table.current.Load().proofs[id] != nil
}

// ListAccused returns the members with a published proof, in ascending order. The result is not nil.
func (table *Table) ListAccused() []protocol.MemberID { return table.current.Load().listAccused() }

// FindProof returns the proof against id, or nil.
func (table *Table) FindProof(id protocol.MemberID) (*document.Evidence, error) {
	if proof := table.current.Load().proofs[id]; proof != nil {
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
func (table *Table) GetListJSON() ([]byte, error) { return table.current.Load().getListJSON() }

func (s *snapshot) listAccused() []protocol.MemberID {
	return append([]protocol.MemberID{}, slices.Sorted(maps.Keys(s.proofs))...)
}

func (s *snapshot) listProofs() (proofs []*heldProof) {
	for _, id := range s.listAccused() {
		if !slices.Contains(proofs, s.proofs[id]) {
			proofs = append(proofs, s.proofs[id])
		}
	}
	return proofs
}

func (s *snapshot) encodeList() ([]byte, error) {
	list := document.EvidenceList{Type: document.TypeEvidenceList, Accused: s.listAccused(), Proofs: []*document.Evidence{}}
	for _, held := range s.listProofs() {
		proof, err := held.getDocument()
		if err != nil {
			return nil, err
		}
		list.Proofs = append(list.Proofs, proof)
	}
	return append(document.Encode(list), '\n'), nil
}
