package api

import (
	"maps"
	"math"
	"net/http"
	"slices"
	"sync"

	"laketon.example/laketon/protocol"
	"laketon.example/laketon/protocol/document"
)

// heldProof builds its document on the first request.
type heldProof struct {
	getDocument func() (*document.Evidence, error)
}

// evidenceTable holds one proof for each accused member. Its zero value is empty.
type evidenceTable struct {
	mutex  sync.Mutex
	proofs map[protocol.MemberID]*heldProof
	// listJSON caches the list with its proofs.
	listJSON []byte
}

// PublishEvidence serves evidence, which is verified, as the proof against each
// of accused, and sends one event. It never blocks.
func (server *Server) PublishEvidence(evidence *protocol.Evidence, accused []protocol.MemberID) {
	proof := &heldProof{sync.OnceValues(func() (*document.Evidence, error) { return document.NewEvidence(server.config.Trust, evidence) })}
	server.evidence.updateProofs(accused, proof)
	server.PublishRetainedEvent(document.EventEvidence, func() any {
		built, _ := proof.getDocument() // Verified evidence belongs to a trusted member set.
		return built
	})
}

// WithdrawEvidence ends the accusations of members that a new member set has reinstated.
func (server *Server) WithdrawEvidence(reinstated []protocol.MemberID) {
	server.evidence.updateProofs(reinstated, nil)
}

// ListAccused returns the members with a published proof, in ascending order.
func (server *Server) ListAccused() []protocol.MemberID {
	server.evidence.mutex.Lock()
	defer server.evidence.mutex.Unlock()
	return server.evidence.listAccusedLocked()
}

// IsAccused reports whether the node holds a proof against id.
func (server *Server) IsAccused(id protocol.MemberID) bool {
	server.evidence.mutex.Lock()
	defer server.evidence.mutex.Unlock()
	return server.evidence.proofs[id] != nil
}

func (table *evidenceTable) listAccusedLocked() []protocol.MemberID {
	return append([]protocol.MemberID{}, slices.Sorted(maps.Keys(table.proofs))...)
}

// updateProofs sets the proof of each of ids, or removes it if proof is nil.
func (table *evidenceTable) updateProofs(ids []protocol.MemberID, proof *heldProof) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if table.proofs == nil {
		table.proofs = make(map[protocol.MemberID]*heldProof)
	}
	for _, id := range ids {
		if table.proofs[id], table.listJSON = proof, nil; proof == nil {
			delete(table.proofs, id)
		}
	}
}

func (table *evidenceTable) encodeList() ([]byte, error) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if table.listJSON != nil {
		return table.listJSON, nil
	}
	list := document.EvidenceList{Type: document.TypeEvidenceList, Accused: table.listAccusedLocked(), Proofs: []*document.Evidence{}}
	for _, id := range list.Accused {
		proof, err := table.proofs[id].getDocument()
		if err != nil {
			return nil, err
		}
		if !slices.Contains(list.Proofs, proof) {
			list.Proofs = append(list.Proofs, proof)
		}
	}
	table.listJSON = encodeLine(list)
	return table.listJSON, nil
}

// handleEvidenceList answers also on a node that has detected a fork, as does handleEvidence.
func (server *Server) handleEvidenceList(response http.ResponseWriter, request *http.Request) error {
	query, err := parseQuery(request, "proofs")
	if err != nil {
		return err
	}
	var body []byte
	switch value := query.Get("proofs"); {
	case value == "false":
		body = encodeLine(document.EvidenceList{Type: document.TypeEvidenceList, Accused: server.ListAccused()})
	case value == "true" || !query.Has("proofs"):
		body, err = server.evidence.encodeList()
	default:
		err = newProblem(document.ProblemInvalidParameter, "proofs=%.80q, expected true or false", value)
	}
	if err == nil {
		server.writeJSON(response, body)
	}
	return err
}

func (server *Server) handleEvidence(response http.ResponseWriter, request *http.Request) error {
	if _, err := parseQuery(request); err != nil {
		return err
	}
	id, err := parseNumber("member", request.PathValue("member"), 0)
	if err != nil {
		return err
	}
	server.evidence.mutex.Lock()
	held := server.evidence.proofs[protocol.MemberID(id)]
	server.evidence.mutex.Unlock()
	if held == nil || id > math.MaxUint32 {
		return newProblem(document.ProblemEvidenceNotFound, "this node holds no proof against member=%d", id)
	}
	proof, err := held.getDocument()
	if err == nil {
		server.writeJSON(response, encodeLine(proof))
	}
	return err
}
